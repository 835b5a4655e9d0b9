package calls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// A chain of calls that a release before cluster version 5 has begun keeps that release's IDs. The assertions inside
// each bubble hold for those IDs too. knownfailure.Expect follows the bubble, in which a skip is reported as a pass.

func TestChainOfAnEarlierReleaseKeepsTheIDOfAnUnseenSuccess(t *testing.T) {
	const expectedID = storedIDPrefix + "0-0"
	var actualID string
	runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
		f.callContext = nil
		actualID = f.retryAfterUnseenSuccess(t, expectedID)
		require.Contains(t, actualID, storedIDPrefix)
	})
	knownfailure.Expect(t, "A chain of calls that an earlier release began repeats a failed call under a new ID", func(t require.TestingT) {
		require.Equal(t, expectedID, actualID)
	})
}

// Round 0 times out during a call that then fails.
func TestChainOfAnEarlierReleaseRepeatsACallThatFailedAfterItsCallerTimedOut(t *testing.T) {
	runWithCallContext(t, nil, func(t *testing.T, f *fakeCluster) {
		first := f.startRun(t, 0, nil)
		require.Equal(t, storedIDPrefix+"1-0", f.retryAfterUnseenFailure(t, first, failedCallLedger{fakeCluster: f, failedID: storedIDPrefix + "0-0"}, 0))
	})
}
