package calls

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// The first refusals after a fault still have WAIT_CAUSE_SETTINGS.
func TestFirstWaitAtAStalledCapIsThePlatforms(t *testing.T) {
	const stalledTime = time.Second
	for _, capTime := range []time.Duration{350 * time.Millisecond, 10 * time.Second} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_SETTINGS)
			run := f.startRun(t, 0, nil)
			go invoke(t.Context(), run)
			time.Sleep(capTime)
			require.Equal(t, Stall{HasCallAtCap: true}, run.MeasureStall(t.Context()))
			f.update(func() { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_STALLED_CAP) })
			time.Sleep(stalledTime)
			stall := run.MeasureStall(t.Context())
			require.False(t, stall.HasCallAtCap)
			require.InDelta(t, stalledTime+min(capTime, CapVerdictDelay), stall.Duration, float64(3*callOverhead))
		})
	}
}

func TestAcceptedCallIsNoLongerAtItsCap(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_SETTINGS)
		run := f.startRun(t, 0, nil)
		go invoke(t.Context(), run)
		time.Sleep(time.Second)
		f.update(func() { f.refusal = nil })
		time.Sleep(calleeTime / 2)
		require.Zero(t, run.MeasureStall(t.Context()))
	})
}
