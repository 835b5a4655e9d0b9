package calls

import (
	"fmt"
	"strconv"
	"strings"
)

// This file has the rules by which the last release before cluster version 6 chose the IDs of a chain that began before version 5.
// They wrote stored state, so they never change.

type outcome int

const (
	outcomeUnknown outcome = iota
	outcomeFailed
	outcomeSucceeded
)

// earlierRun is one run of that release. entries is what it reports as wire.LedgerRecord.CallIds.
type earlierRun struct {
	round   uint32
	entries map[string]bool
	saved   map[string]outcome
}

func formatStoredID(round uint32, index int) string {
	return fmt.Sprintf("%s%d-%d", storedIDPrefix, round, index)
}

func (r earlierRun) hasLostRun(round uint32) bool { return r.entries[fmt.Sprint("lost-", round)] }

func (r earlierRun) markFailed(id string) {
	if !r.entries["succeeded-"+id] {
		delete(r.entries, id)
		r.entries["failed-"+id] = true
	}
}

// planIDs returns the function from a call's index to its ID.
func (r earlierRun) planIDs() func(index int) string {
	var reusedIDs []string
	continueAt := func(round uint32, nextIndex int) func(int) string {
		return func(index int) string {
			if index < len(reusedIDs) {
				return reusedIDs[index]
			}
			return formatStoredID(round, nextIndex+index-len(reusedIDs))
		}
	}
	skippedCount := 0
	for round := range r.round {
		nextIndex, lastIndex := len(reusedIDs), -1
		for entry := range r.entries {
			if suffix, hasPrefix := strings.CutPrefix(entry, fmt.Sprint(storedIDPrefix, round, "-")); hasPrefix {
				index, _ := strconv.Atoi(suffix) // formatStoredID has written it.
				lastIndex = max(lastIndex, index)
			}
		}
		if r.hasLostRun(round) {
			lastIndex = max(lastIndex, nextIndex+skippedCount-1)
		}
		for index := nextIndex; ; index++ {
			id := formatStoredID(round, index)
			found, isSkipped := r.saved[id], r.entries["failed-"+id]
			if !isSkipped && !r.hasLostRun(round) && !r.entries["succeeded-"+id] && (found == outcomeFailed || found == outcomeUnknown && r.entries[id]) {
				isSkipped = r.isReplaced(found, len(reusedIDs), round+1)
			}
			if isSkipped {
				r.markFailed(id)
				skippedCount, nextIndex = skippedCount+1, index+1
			} else if found != outcomeUnknown || r.entries[id] {
				reusedIDs, nextIndex = append(reusedIDs, id), index+1
			} else if index > lastIndex {
				break
			}
		}
		if r.hasLostRun(round) {
			return continueAt(round, nextIndex)
		}
	}
	return continueAt(r.round, len(reusedIDs))
}

func (r earlierRun) isReplaced(found outcome, index int, firstRound uint32) bool {
	for round := firstRound; round <= r.round; round++ {
		if r.hasLostRun(round) {
			return r.saved[formatStoredID(round, index)] != outcomeUnknown
		}
	}
	return found == outcomeFailed
}
