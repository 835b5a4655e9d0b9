package calls

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A handler needs a number of successes of one call. Its tries are lost, its callee fails, its host dies and it fails
// itself, and results expire before a retry. However it repeats the call, the callee succeeds under that number of IDs.
func TestCalleeSucceedsOncePerNeededCall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		neededCount, outcomes, saved := rapid.IntRange(1, 4).Draw(t, "needed count"), map[string]outcome{}, map[string]outcome{}
		readOutcome := func(id string) (outcome, error) { return max(saved[id], outcomeUnknown), nil }
		choices := []string{"", "refusal", "lost answer", "SDK retry", "callee fails", "handler fails", "host dies", "handler fails and results expire"}
		faults := rapid.SliceOf(rapid.SampledFrom(choices)).Draw(t, "faults")
		var round uint32
		var recordedIDs []string
		hasLostRun := false
		run, used, received := newSeries(fingerprint{}), newUsedIDs(nil), map[string]bool{}
		for callCount := 0; len(received) < neededCount; {
			fault := ""
			if len(faults) > 0 {
				fault, faults = faults[0], faults[1:]
			}
			try, isParallel := run.beginTry(t.Context(), fmt.Sprint(callCount), false)
			require.False(t, isParallel)
			id, err := run.findID(try.index, round, used, readOutcome)
			require.NoError(t, err)
			if outcomes[id] == 0 && fault == "callee fails" {
				outcomes[id] = outcomeFailed
			} else if outcomes[id] == 0 && fault != "refusal" {
				outcomes[id] = outcomeSucceeded
			}
			if saved[id] = outcomes[id]; saved[id] == outcomeSucceeded {
				used.add(id)
			} else if saved[id] == outcomeFailed {
				used.markFailed(id)
			}
			isAnswered := fault == "" || fault == "callee fails"
			if isAnswered {
				try.markAnswered()
			}
			try.end(false)
			if isAnswered && saved[id] == outcomeSucceeded {
				require.NotContains(t, received, id, "two calls got one result")
				received[id] = true
			}
			switch fault {
			case "SDK retry":
				continue
			case "handler fails and results expire":
				clear(saved)
				fallthrough
			case "handler fails":
				round, recordedIDs = round+1, used.list()
				fallthrough
			case "host dies":
				run, used, received = newSeries(fingerprint{}), newUsedIDs(recordedIDs), map[string]bool{}
				if hasLostRun = hasLostRun || fault == "host dies"; hasLostRun {
					used.add(formatLostRunMark(round))
				}
			}
			callCount++
		}
		maps.DeleteFunc(outcomes, func(_ string, found outcome) bool { return found != outcomeSucceeded })
		require.Len(t, outcomes, neededCount)
		for id := range outcomes {
			require.True(t, received[id], id)
		}
	})
}

func TestRetryAfterALostRunSkipsAFailureThatHasExpired(t *testing.T) {
	run, used := newSeries(fingerprint{}), newUsedIDs([]string{formatLostRunMark(0)})
	used.markFailed(formatID(run.formatPrefix(0), 0))
	id, err := run.findID(0, 2, used, func(string) (outcome, error) { return outcomeUnknown, nil })
	require.NoError(t, err)
	require.Equal(t, formatID(run.formatPrefix(0), 1), id)
}

func TestRerunOfARetryAfterALostRunGetsItsSavedFailure(t *testing.T) {
	saved := map[string]outcome{}
	findFirstID := func() string {
		used := newUsedIDs([]string{formatLostRunMark(0)})
		id, err := newSeries(fingerprint{}).findID(0, 1, used, func(id string) (outcome, error) { return max(saved[id], outcomeUnknown), nil })
		require.NoError(t, err)
		return id
	}
	expectedID := findFirstID()
	saved[expectedID] = outcomeFailed
	require.Equal(t, expectedID, findFirstID())
}

func TestTriesOfOneCallKeepItsIndex(t *testing.T) {
	run := newSeries(fingerprint{})
	begin := func(callID string, expectedIndex int) *try {
		try, _ := run.beginTry(t.Context(), callID, false)
		require.Equal(t, expectedIndex, try.index, callID)
		return try
	}
	first, second := begin("a", 0), begin("a", 0)
	first.end(false)
	second.markAnswered()
	begin("b", 1).end(false)
	second.end(false)
	begin("a", 0).end(false)

	aborted := begin("c", 1)
	aborted.markAnswered()
	aborted.end(true)
	begin("d", 1)
}

func TestFailedCallsLeaveTheRecordToSuccessfulOnes(t *testing.T) {
	run, used := newSeries(fingerprint{}), newUsedIDs(nil)
	for index := range 2 * maxUsedIDCount {
		used.markFailed(fmt.Sprint("call-other-0-", index))
	}
	expectedID := formatID(run.formatPrefix(0), 0)
	used.add(expectedID)
	require.Len(t, used.list(), maxUsedIDCount+1)
	id, err := run.findID(0, 1, newUsedIDs(used.list()), func(string) (outcome, error) { return outcomeUnknown, nil })
	require.NoError(t, err)
	require.Equal(t, expectedID, id)
}

func TestFullRecordTakesMarks(t *testing.T) {
	used := newUsedIDs(nil)
	for index := range 2 * maxUsedIDCount {
		used.add(fmt.Sprint("call-other-0-", index))
	}
	used.add(formatLostRunMark(1))
	used.markFailed("call-late-0-0")
	used = newUsedIDs(used.list())
	require.Len(t, used.list(), maxUsedIDCount+2)
	require.True(t, used.has(formatLostRunMark(1)))
	require.True(t, used.has(failedMark+"call-late-0-0"))
}
