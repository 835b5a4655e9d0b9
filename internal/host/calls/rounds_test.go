package calls

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A handler repeats one call until it has a number of successes. Its run can end at any call, before or after the answer,
// and the call may not have been accepted.
func TestRerunsOfRetriesSucceedOncePerNeededCall(t *testing.T) {
	type step struct {
		outcome    outcome
		isAnswered bool
		end        string
	}
	drawStep := rapid.Custom(func(t *rapid.T) step {
		s := step{rapid.SampledFrom([]outcome{outcomeUnknown, outcomeFailed, outcomeSucceeded}).Draw(t, "outcome"), rapid.Bool().Draw(t, "is answered"), ""}
		ends := []string{"handler fails", "host dies", "rerun fails before its calls"}
		if s.isAnswered = s.isAnswered && s.outcome != outcomeUnknown; s.isAnswered {
			ends = append(ends, "", "")
		}
		s.end = rapid.SampledFrom(ends).Draw(t, "end")
		return s
	})
	rapid.Check(t, func(t *rapid.T) {
		neededCount, steps, saved := rapid.IntRange(1, 3).Draw(t, "needed count"), rapid.SliceOf(drawStep).Draw(t, "steps"), map[string]outcome{}
		readOutcome := func(id string) (outcome, error) { return max(saved[id], outcomeUnknown), nil }
		var round uint32
		var recordedIDs []string
		hasLostRun := false
		startRun := func() (*series, *usedIDs, int, map[string]bool) {
			used := newUsedIDs(recordedIDs)
			if hasLostRun {
				used.add(formatLostRunMark(round))
			}
			return newSeries(fingerprint{}), used, 0, map[string]bool{}
		}
		run, used, index, received := startRun()
		for len(received) < neededCount {
			next := step{outcomeSucceeded, true, ""}
			if len(steps) > 0 {
				next, steps = steps[0], steps[1:]
			}
			id, err := run.findID(index, round, used, readOutcome)
			require.NoError(t, err)
			if used.add(id); saved[id] <= outcomeUnknown {
				saved[id] = next.outcome
			}
			if index++; next.isAnswered && saved[id] == outcomeFailed {
				used.markFailed(id)
			} else if next.isAnswered {
				require.NotContains(t, received, id, "two calls got one result")
				used.markSucceeded(id)
				received[id] = true
			}
			if hasLostRun = hasLostRun || next.end != "" && next.end != "handler fails"; next.end == "rerun fails before its calls" {
				_, used, _, _ = startRun()
			}
			if next.end != "" && next.end != "host dies" {
				round, recordedIDs = round+1, used.list()
			}
			if next.end != "" {
				run, used, index, received = startRun()
			}
		}
		for id, found := range saved {
			require.Equal(t, found == outcomeSucceeded, received[id], id)
		}
	})
}

func TestCallThatHasSucceededKeepsItsIDAfterALaterFailure(t *testing.T) {
	id, used := formatID(newSeries(fingerprint{}).formatPrefix(0), 0), newUsedIDs(nil)
	used.add(id)
	used.markSucceeded(id)
	used.markFailed(id)
	for _, found := range []outcome{outcomeFailed, outcomeUnknown} {
		saved := map[string]outcome{id: found}
		actualID, err := newSeries(fingerprint{}).findID(0, 2, newUsedIDs(used.list()), func(id string) (outcome, error) { return max(saved[id], outcomeUnknown), nil })
		require.NoError(t, err)
		require.Equal(t, id, actualID)
	}
}

func TestRerunSkipsTheFailureThatItsLostRunSkipped(t *testing.T) {
	run := newSeries(fingerprint{})
	failedID, expectedID := formatID(run.formatPrefix(0), 0), formatID(run.formatPrefix(1), 0)
	for _, found := range []outcome{outcomeFailed, outcomeUnknown} {
		saved, used := map[string]outcome{failedID: found, expectedID: outcomeSucceeded}, newUsedIDs([]string{failedID, formatLostRunMark(1)})
		id, err := newSeries(fingerprint{}).findID(0, 1, used, func(id string) (outcome, error) { return max(saved[id], outcomeUnknown), nil })
		require.NoError(t, err)
		require.Equal(t, expectedID, id)
	}
}

// The first round has left an ID that no shard accepted. It fails in the retry, whose second call succeeds.
func TestRerunGetsTheFailureOfAnIDThatItsLostRunReused(t *testing.T) {
	saved, recordedID := map[string]outcome{}, formatID(newSeries(fingerprint{}).formatPrefix(0), 0)
	findIDs := func(recordedIDs ...string) (ids []string) {
		run, used := newSeries(fingerprint{}), newUsedIDs(recordedIDs)
		for index, found := range []outcome{outcomeFailed, outcomeSucceeded} {
			id, err := run.findID(index, 1, used, func(id string) (outcome, error) { return max(saved[id], outcomeUnknown), nil })
			require.NoError(t, err)
			saved[id], ids = found, append(ids, id)
		}
		return ids
	}
	require.Equal(t, findIDs(recordedID), findIDs(recordedID, formatLostRunMark(1)))
}
