package calls

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A handler needs a number of successes of one call. Its tries are lost, its callee fails, its host dies and it fails
// itself. However it repeats the call, the callee succeeds that number of times.
func TestCalleeSucceedsOncePerNeededCall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		neededCount, saved := rapid.IntRange(1, 4).Draw(t, "needed count"), map[string]outcome{}
		readOutcome := func(id string) (outcome, error) { return max(saved[id], outcomeUnknown), nil }
		faults := rapid.SliceOf(rapid.SampledFrom([]string{"", "refusal", "lost answer", "SDK retry", "callee fails", "host dies", "handler fails"})).Draw(t, "faults")
		var round uint32
		run, received := newSeries(fingerprint{}), map[string]bool{}
		for callCount := 0; len(received) < neededCount; {
			fault := ""
			if len(faults) > 0 {
				fault, faults = faults[0], faults[1:]
			}
			index := run.takePosition(fmt.Sprint(callCount))
			id, err := run.findID(index, round, readOutcome)
			require.NoError(t, err)
			if saved[id] == 0 && fault == "callee fails" {
				saved[id] = outcomeFailed
			} else if saved[id] == 0 && fault != "refusal" {
				saved[id] = outcomeSucceeded
			}
			isAnswered := fault == "" || fault == "callee fails"
			run.endTry(index, isAnswered)
			if isAnswered && saved[id] == outcomeSucceeded {
				require.NotContains(t, received, id, "two calls got one result")
				received[id] = true
			}
			switch fault {
			case "SDK retry":
				continue
			case "handler fails":
				round++
				fallthrough
			case "host dies":
				run, received = newSeries(fingerprint{}), map[string]bool{}
			}
			callCount++
		}
		for id, found := range saved {
			require.Equal(t, found == outcomeSucceeded, received[id], id)
		}
	})
}

func TestParallelCallsKeepTheirPositionsThroughRetries(t *testing.T) {
	run := newSeries(fingerprint{})
	require.Equal(t, []int{0, 1, 1}, []int{run.takePosition("a"), run.takePosition("b"), run.takePosition("b")})
	run.endTry(1, false)
	require.Equal(t, 2, run.takePosition("c"), "b has another try open")
	run.endTry(0, false)
	require.Equal(t, []int{0, 3}, []int{run.takePosition("d"), run.takePosition("a")})
}
