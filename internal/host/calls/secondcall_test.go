package calls

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestSecondCallDoesNotDelayARerunWhoseTokenACalleeNeeds(t *testing.T) {
	var delay time.Duration
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.isInCappedCycle, f.startDelay, f.silentFunction = true, outageTime, "export"
		run := f.startRun(t, 0, nil).(*caller)
		go invoke(t.Context(), run)
		time.Sleep(time.Second)
		run.Close()
		run.unanswered = append(run.unanswered, unansweredCall{waitKey: waitKey{function: "export", id: "export-1"}})
		require.Len(t, run.unanswered, 2)
		closedAt := time.Now()
		run.WaitForCallees(t.Context())
		delay = time.Since(closedAt)
	})
	knownfailure.Expect(t, "a second unanswered call keeps the token that a callee needs", func(t require.TestingT) {
		require.LessOrEqual(t, delay, heldCalleePollInterval+maxMeasureTime)
	})
}
