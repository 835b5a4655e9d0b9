package calls

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

const outageTime = 10 * time.Minute

// checkRerunDelay ends a run with an open call, and one with an abandoned call. Each rerun must be due at expectedDelay after
// the call. Refusals end after outageTime unless expectedDelay is longer.
func checkRerunDelay(t *testing.T, invocationType string, expectedDelay time.Duration, configure func(*fakeCluster)) {
	t.Helper()
	const runTime = 500 * time.Millisecond
	for _, callTimeout := range []time.Duration{runTime / 2, time.Hour} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			configure(f)
			run, startedAt, isRefused := f.startRun(t, 0, nil), time.Now(), f.refusal != nil
			if expectedDelay <= outageTime {
				defer time.AfterFunc(outageTime, func() { f.update(func() { f.refusal = nil }) }).Stop()
			}
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			go sendCall(ctx, run, invocationType)
			time.Sleep(runTime)
			run.Close()
			run.WaitForCallees(t.Context())
			require.WithinRange(t, time.Now(), startedAt.Add(expectedDelay), startedAt.Add(expectedDelay+heldCalleePollInterval+maxMeasureTime))
			require.Equal(t, isRefused, len(f.listAcceptedIDs()) == 0, "only a handler may submit a call")
		})
	}
}

func TestCalleeThatItsHostHoldsDelaysTheRerun(t *testing.T) {
	for _, isHostPaused := range []bool{false, true} {
		checkRerunDelay(t, "", outageTime+calleeTime, func(f *fakeCluster) { f.startDelay, f.isHostPaused = outageTime, isHostPaused })
	}
}

// A callee that cannot start during an outage returns to its queue, so no host holds it.
func TestCalleeThatCannotStartDelaysTheRerun(t *testing.T) {
	const startDelay = maxCyclicWait + outageTime
	checkRerunDelay(t, "", startDelay+calleeTime, func(f *fakeCluster) { f.startDelay, f.isUnassigned, f.calleeDepth = startDelay, true, 1 })
}

func TestCallAtAStalledCapDelaysTheRerun(t *testing.T) {
	for _, invocationType := range []string{"", "Event"} {
		checkRerunDelay(t, invocationType, outageTime, func(f *fakeCluster) { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_STALLED_CAP) })
	}
}

func TestCallThatWaitsForSpaceDelaysTheRerun(t *testing.T) {
	checkRerunDelay(t, "", outageTime, func(f *fakeCluster) { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_SPACE) })
}

func TestRerunDelayIsLimitedIfItCanBeADeadlock(t *testing.T) {
	checkRerunDelay(t, "", maxCyclicWait, func(f *fakeCluster) { f.startDelay = 2 * maxCyclicWait })
	checkRerunDelay(t, "", maxCyclicWait, func(f *fakeCluster) { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_STALLED_CAP) })
}

func TestRerunDelayIsLimitedIfItsCauseIsUnknown(t *testing.T) {
	checkRerunDelay(t, "", maxStall, func(f *fakeCluster) { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_UNSPECIFIED) })
}

func TestCallersTimeoutLimitsTheFunctionsOwnPartOfARerunDelay(t *testing.T) {
	const callerTimeout = 3 * time.Second
	checkRerunDelay(t, "", callerTimeout+CapVerdictDelay, func(f *fakeCluster) { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_SETTINGS) })
	checkRerunDelay(t, "", callerTimeout, func(f *fakeCluster) {
		startedAt := time.Now()
		f.startDelay, f.server.getHandlerTime = outageTime, func(context.Context, string, *wire.HandlerTimeRequest) (*wire.HandlerTime, error) {
			return &wire.HandlerTime{DurationNs: int64(time.Since(startedAt))}, nil
		}
	})
}

func TestCalleeThatMayNeedItsCallersTokenDelaysTheRerunOnlyUntilItStarts(t *testing.T) {
	checkRerunDelay(t, "", outageTime, func(f *fakeCluster) {
		startedAt := time.Now()
		f.isInCappedCycle, f.calleeDepth, f.startDelay = true, 1, 2*outageTime
		f.server.getHandlerTime = func(context.Context, string, *wire.HandlerTimeRequest) (*wire.HandlerTime, error) {
			return &wire.HandlerTime{DurationNs: int64(min(max(time.Since(startedAt)-outageTime, 0), time.Millisecond))}, nil
		}
	})
	// A joined invocation may need the token in order to start.
	checkRerunDelay(t, "", 0, func(f *fakeCluster) { f.isInCappedCycle, f.isUnassigned, f.startDelay = true, true, outageTime })
}

func TestCallThatIsRefusedForASlotDelaysTheRerun(t *testing.T) {
	for _, expectedDelay := range []time.Duration{outageTime, maxCyclicWait} {
		checkRerunDelay(t, "", expectedDelay, func(f *fakeCluster) { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_SLOT) })
	}
}

func TestUnansweredStateReadDelaysTheRerun(t *testing.T) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		const silentTime = maxStall / 2
		f.silentFunction = "payment"
		defer time.AfterFunc(silentTime, func() { f.update(func() { f.silentFunction = "" }) }).Stop()
		run, startedAt := f.startRun(t, 1, nil), time.Now()
		go sendCall(t.Context(), run, "")
		time.Sleep(time.Second)
		run.Close()
		run.WaitForCallees(t.Context())
		require.WithinRange(t, time.Now(), startedAt.Add(silentTime), startedAt.Add(silentTime+10*time.Second))
	})
}
