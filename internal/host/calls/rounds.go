package calls

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/lambdaapi"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file derives IDs as the releases before cluster version 5 did, for the chains of calls that they have begun.
//
// A round is a retry of an asynchronous caller whose handler has failed. If it got the saved failure of its callee,
// it could never succeed. So the calls that have not failed in earlier rounds fill the first indexes of a series, and
// the others have IDs of this round.

// maxUsedIDCount bounds the entries of each kind in a caller's record: IDs, and marks of failures, of successes and of lost runs.
// A retry finds further calls only by their saved results.
const maxUsedIDCount = 1000

// These precede the IDs in usedIDs that a run has seen fail or succeed.
const (
	failedMark    = "failed-"
	succeededMark = "succeeded-"
)

type outcome int

const (
	outcomeUnknown outcome = iota + 1
	outcomeFailed
	outcomeSucceeded
)

// usedIDs holds the IDs of an invocation's calls that may have been accepted and are not known to have failed. A
// shard that knows nothing about such an ID has let its result expire, or may still accept it.
type usedIDs struct {
	mu  sync.Mutex
	ids map[string]struct{}
	// counts is keyed by getEntryKind.
	counts map[string]int
}

func getEntryKind(id string) string {
	kind, _, _ := strings.Cut(id, "-")
	return kind
}

func newUsedIDs(earlierIDs []string) *usedIDs {
	u := &usedIDs{ids: map[string]struct{}{}, counts: map[string]int{}}
	for _, id := range earlierIDs {
		u.add(id)
	}
	return u
}

func (u *usedIDs) add(id string) (isNew bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	_, isKnown := u.ids[id]
	if kind := getEntryKind(id); !isKnown && u.counts[kind] < maxUsedIDCount {
		u.ids[id] = struct{}{}
		u.counts[kind]++
	}
	return !isKnown
}

func (u *usedIDs) has(id string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	_, isKnown := u.ids[id]
	return isKnown
}

func (u *usedIDs) remove(id string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, isKnown := u.ids[id]; isKnown {
		delete(u.ids, id)
		u.counts[getEntryKind(id)]--
	}
}

// markFailed keeps a later round from taking id for a call that a lost run may have made, once the failure has expired.
func (u *usedIDs) markFailed(id string) {
	if !u.has(succeededMark + id) {
		u.remove(id)
		u.add(failedMark + id)
	}
}

// markSucceeded keeps id in every later round, even if its call fails when it is repeated after its result has expired.
func (u *usedIDs) markSucceeded(id string) { u.add(succeededMark + id) }

func (u *usedIDs) list() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(maps.Keys(u.ids))
}

// findIndexes returns the set of indexes whose IDs have prefix.
func (u *usedIDs) findIndexes(prefix string) (indexes map[int]bool, maxIndex int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	indexes, maxIndex = map[int]bool{}, -1
	for id := range u.ids {
		if suffix, hasPrefix := strings.CutPrefix(id, prefix); hasPrefix {
			index, _ := strconv.Atoi(suffix) // formatID has written it
			indexes[index], maxIndex = true, max(maxIndex, index)
		}
	}
	return indexes, maxIndex
}

func (c *caller) completeLegacyCall(ctx context.Context, w http.ResponseWriter, call *lambdaapi.NestedCall, try *try, onAnswer func()) error {
	id, err := try.series.findID(try.index, c.retryCount, c.usedIDs, func(id string) (outcome, error) { return c.readOutcome(ctx, call, id) })
	if err != nil {
		return err
	}
	isNewID := false
	return c.completeCall(ctx, w, call, submission{
		id: id, onAnswer: onAnswer, onSubmit: func() { isNewID = c.usedIDs.add(id) },
		checkOutcome: func(state *wire.InvocationState, err error) bool {
			if isNewID && err != nil && state != nil {
				c.usedIDs.remove(id)
			} else if !call.IsAsync && state.GetResult().GetFunctionError() != "" {
				c.usedIDs.markFailed(id)
			} else if !call.IsAsync && state.GetResult() != nil {
				c.usedIDs.markSucceeded(id)
			}
			return false
		},
	})
}

// readOutcome waits for a call that an earlier round has left running.
func (c *caller) readOutcome(ctx context.Context, call *lambdaapi.NestedCall, id string) (outcome, error) {
	timeout := api.MaxWait
	if call.IsAsync {
		timeout = 0
	}
	wait := c.stalls.beginWait(call.Function, id, call.IsAsync)
	defer func() { c.endWait(wait, ctx.Err() != nil) }()
	var state *wire.InvocationState
	err := repeatUntilFinal(ctx, func() (_ *wire.InvocationState, err error) {
		state, err = c.invoker.Get(ctx, call.Function, id, timeout)
		if !call.IsAsync && state.GetStatus() == wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED {
			err = problem.New(http.StatusServiceUnavailable, "call %s of an earlier run has not finished", id)
		}
		return state, err
	})
	if err != nil {
		return 0, err
	}
	wait.settle(state.Result)
	switch {
	case state.Status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION:
		return outcomeUnknown, nil
	case !call.IsAsync && state.Result.GetFunctionError() != "": // an asynchronous call has retries of its own
		return outcomeFailed, nil
	default:
		return outcomeSucceeded, nil
	}
}

// findID returns the invocation ID of an index.
func (s *series) findID(index int, round uint32, used *usedIDs, readOutcome func(id string) (outcome, error)) (string, error) {
	s.earlierMu.Lock()
	defer s.earlierMu.Unlock()
	if s.plan == nil {
		plan, err := s.planIDs(round, used, readOutcome)
		if err != nil {
			return "", err
		}
		s.plan = plan
	}
	if index < len(s.plan.reusedIDs) {
		return s.plan.reusedIDs[index], nil
	}
	return formatID(s.plan.nextPrefix, s.plan.nextIndex+index-len(s.plan.reusedIDs)), nil
}

// idPlan holds the IDs of a series in one run: reusedIDs, and then those of nextPrefix from nextIndex on.
type idPlan struct {
	reusedIDs  []string
	nextPrefix string
	nextIndex  int
}

// formatLostRunMark returns the entry of usedIDs that shows that a round may have had a run which did not report.
func formatLostRunMark(round uint32) string { return fmt.Sprint("lost-", round) }

// planIDs reads the IDs of each earlier round, from the first that it did not reuse itself, until one is unknown
// to the shards and none of used is left. A lost run may have made further calls whose results have expired, so
// all rounds after its own continue that one's IDs.
func (s *series) planIDs(roundCount uint32, used *usedIDs, readOutcome func(id string) (outcome, error)) (*idPlan, error) {
	var reusedIDs []string
	skippedCount := 0
	for round := range roundCount {
		// A failure that no earlier round has reported may be this round's, whose rerun must get it again.
		prefix, nextIndex, isContinued := s.formatPrefix(round), len(reusedIDs), used.has(formatLostRunMark(round))
		isUsed, lastIndex := used.findIndexes(prefix)
		if isContinued { // The lost run may have begun after IDs that have failed since.
			lastIndex = max(lastIndex, nextIndex+skippedCount-1)
		}
		for index := nextIndex; ; index++ {
			id := formatID(prefix, index)
			found, err := readOutcome(id)
			isSkipped := used.has(failedMark + id)
			if err == nil && !isSkipped && !isContinued && !used.has(succeededMark+id) && (found == outcomeFailed || found == outcomeUnknown && isUsed[index]) {
				isSkipped, err = s.isReplaced(found, len(reusedIDs), round+1, roundCount, used, readOutcome)
			}
			if err != nil {
				return nil, err
			} else if isSkipped {
				used.markFailed(id)
				skippedCount, nextIndex = skippedCount+1, index+1
			} else if found != outcomeUnknown || isUsed[index] {
				reusedIDs, nextIndex = append(reusedIDs, id), index+1
			} else if index > lastIndex {
				break
			}
		}
		if isContinued {
			return &idPlan{reusedIDs, prefix, nextIndex}, nil
		}
	}
	return &idPlan{reusedIDs, s.formatPrefix(roundCount), len(reusedIDs)}, nil
}

// isReplaced decides about an ID at index of the plan that no run has reported an answer to. A lost run of a round from firstRound to
// lastRound has decided already, and may have changed what is found since. It replaced the ID if its own IDs begin at index.
func (s *series) isReplaced(found outcome, index int, firstRound, lastRound uint32, used *usedIDs, readOutcome func(id string) (outcome, error)) (bool, error) {
	for round := firstRound; round <= lastRound; round++ {
		if used.has(formatLostRunMark(round)) {
			replacement, err := readOutcome(formatID(s.formatPrefix(round), index))
			return replacement != outcomeUnknown, err
		}
	}
	return found == outcomeFailed, nil
}

// formatPrefix and formatID are part of the stored state: a caller that runs again after an upgrade must derive the same IDs.
func (s *series) formatPrefix(round uint32) string {
	return fmt.Sprintf("call-%x-%d-", s.fingerprint[:16], round)
}

func formatID(prefix string, index int) string { return prefix + strconv.Itoa(index) }
