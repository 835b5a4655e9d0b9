package calls

import (
	"context"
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

// The handler gets only refusals with WAIT_CAUSE_SETTINGS, and the shard names the stall after the run has ended.
func TestCallThatIsAbandonedAfterItsFirstRefusalsGetsTheVerdict(t *testing.T) {
	for _, test := range []struct {
		callTimeout time.Duration
		verdict     wire.WaitCause
		isStalled   bool
	}{
		{150 * time.Millisecond, wire.WaitCause_WAIT_CAUSE_STALLED_CAP, true},
		{150 * time.Millisecond, wire.WaitCause_WAIT_CAUSE_SETTINGS, false},
		{150 * time.Millisecond, wire.WaitCause_WAIT_CAUSE_NONE, false},
		{10 * time.Second, wire.WaitCause_WAIT_CAUSE_STALLED_CAP, false},
	} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_SETTINGS)
			run := f.startRun(t, 0, nil)
			ctx, cancel := context.WithTimeout(t.Context(), test.callTimeout)
			defer cancel()
			invoke(ctx, run)
			require.False(t, run.MeasureStall(t.Context()).HasAbandonedCall)
			run.Close()
			closedAt := time.Now()
			time.AfterFunc(CapVerdictDelay*2/3, func() { f.update(func() { f.refusal = buildRefusal(test.verdict) }) })
			require.Equal(t, test.isStalled, run.HasCallAtStalledCap(t.Context()), "%+v", test)
			require.LessOrEqual(t, time.Since(closedAt), CapVerdictDelay)
		})
	}
}

func TestCallThatIsAbandonedWithinItsOverheadGetsTheVerdict(t *testing.T) {
	for _, refusal := range []*wire.InvocationState{nil, buildRefusal(wire.WaitCause_WAIT_CAUSE_STALLED_CAP)} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			f.refusal = refusal
			run := f.startRun(t, 0, nil)
			ctx, cancel := context.WithTimeout(t.Context(), callOverhead)
			defer cancel()
			invoke(ctx, run)
			run.Close()
			closedAt := time.Now()
			require.Equal(t, refusal != nil, run.HasCallAtStalledCap(t.Context()))
			require.Zero(t, time.Since(closedAt))
		})
	}
}

func TestStallBeyondItsLimitIsReportedAsExcess(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.startDelay = outageTime
		run := f.startRun(t, 0, nil)
		go invoke(t.Context(), run)
		time.Sleep(maxStall + callOverhead + time.Second)
		require.Equal(t, Stall{Duration: maxStall, Excess: time.Second, IsAtLimit: true, HasStalledOpenCall: true}, run.MeasureStall(t.Context()))
	})
}
