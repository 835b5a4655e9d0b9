package calls

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An earlier rerun would fail at the second call again, and keep its token until it had no attempt left. The callee that
// needs the token waits for it instead.
func TestOnlyTheSecondCallDelaysARerunWhoseTokenACalleeNeeds(t *testing.T) {
	const silentTime = maxStall / 2
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.isInCappedCycle, f.startDelay, f.silentFunction = true, outageTime, "export"
		run := f.startRun(t, 0, nil).(*caller)
		go invoke(t.Context(), run)
		time.Sleep(time.Second)
		run.Close()
		run.unanswered = append(run.unanswered, unansweredCall{waitKey: waitKey{function: "export", id: "export-1"}})
		require.Len(t, run.unanswered, 2)
		closedAt := time.Now()
		defer time.AfterFunc(silentTime, func() { f.update(func() { f.silentFunction = "" }) }).Stop()
		run.WaitForCallees(t.Context())
		require.WithinRange(t, time.Now(), closedAt.Add(silentTime), closedAt.Add(silentTime+heldCalleePollInterval+reportTimeout))
	})
}
