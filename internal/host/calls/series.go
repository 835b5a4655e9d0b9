package calls

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
)

// fingerprint is the hash of a caller's invocation, a callee, an invocation type and a payload.
type fingerprint [sha256.Size]byte

// series numbers the calls of one run that have the same fingerprint. Calls that differ are in different series,
// so their order does not matter; identical ones are interchangeable, so only their count does.
//
// A position is in one of three states:
//
//	open --answer written--> answered
//	open --last try ends without one--> abandoned --another try, or a new call--> open
//
// Invariants:
//   - The tries of one call have one position, unless another call has taken it while it was abandoned.
//   - A new call takes the lowest abandoned position before a new one. A handler that gives up and calls again
//     thus joins its first call, and the positions in use depend only on the answers that the handler has seen.
type series struct {
	fingerprint fingerprint

	mu        sync.Mutex
	positions []position
	// indexes has the position of each call, by the ID that its SDK sends with every try.
	indexes map[string]int
	// abandoned is sorted.
	abandoned []int

	// earlierMu guards earlierIDs, which is nil until the earlier rounds have been read.
	earlierMu  sync.Mutex
	earlierIDs []string
}

type position struct {
	callID       string
	openTryCount int
	isAnswered   bool
}

func newSeries(key fingerprint) *series { return &series{fingerprint: key, indexes: map[string]int{}} }

// takePosition begins a try. endTry must follow.
func (s *series) takePosition(callID string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	index, isRetry := s.indexes[callID]
	switch {
	case isRetry:
	case len(s.abandoned) > 0:
		index = s.abandoned[0]
		delete(s.indexes, s.positions[index].callID)
	default:
		index, s.positions = len(s.positions), append(s.positions, position{})
	}
	s.abandoned = slices.DeleteFunc(s.abandoned, func(other int) bool { return other == index })
	s.indexes[callID], s.positions[index].callID = index, callID
	s.positions[index].openTryCount++
	return index
}

func (s *series) endTry(index int, isAnswered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ended := &s.positions[index]
	ended.openTryCount--
	if ended.isAnswered = ended.isAnswered || isAnswered; !ended.isAnswered && ended.openTryCount == 0 {
		s.abandoned = append(s.abandoned, index)
		slices.Sort(s.abandoned)
	}
}

type outcome int

const (
	outcomeUnknown outcome = iota + 1
	outcomeFailed
	outcomeSucceeded
)

// findID returns the invocation ID of a position.
//
// round counts the retries of an asynchronous caller whose handler has failed. If a retry got the saved failure of
// its callee, it could never succeed. So the calls that succeeded in earlier rounds fill the first positions, and
// the others have IDs of this round.
func (s *series) findID(index int, round uint32, readOutcome func(id string) (outcome, error)) (string, error) {
	s.earlierMu.Lock()
	defer s.earlierMu.Unlock()
	if s.earlierIDs == nil {
		succeeded, err := s.listSuccesses(round, readOutcome)
		if err != nil {
			return "", err
		}
		s.earlierIDs = succeeded
	}
	if index < len(s.earlierIDs) {
		return s.earlierIDs[index], nil
	}
	return s.formatID(round, index), nil
}

func (s *series) listSuccesses(roundCount uint32, readOutcome func(id string) (outcome, error)) ([]string, error) {
	succeeded := []string{}
	for round := range roundCount {
		for index := len(succeeded); ; index++ {
			id := s.formatID(round, index)
			found, err := readOutcome(id)
			if err != nil {
				return nil, err
			} else if found == outcomeUnknown {
				break
			} else if found == outcomeSucceeded {
				succeeded = append(succeeded, id)
			}
		}
	}
	return succeeded, nil
}

// formatID is part of the stored state: a caller that runs again after an upgrade must derive the same IDs.
func (s *series) formatID(round uint32, index int) string {
	return fmt.Sprintf("call-%x-%d-%d", s.fingerprint[:16], round, index)
}
