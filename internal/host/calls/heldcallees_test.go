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
			require.WithinRange(t, time.Now(), startedAt.Add(expectedDelay), startedAt.Add(expectedDelay+heldCalleePollInterval+reportTimeout))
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
	checkRerunDelay(t, "", callerTimeout+capVerdictDelay, func(f *fakeCluster) { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_SETTINGS) })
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

func TestAcceptedEventCallDoesNotDelayTheRerun(t *testing.T) {
	checkRerunDelay(t, "Event", 0, func(f *fakeCluster) { f.startDelay = outageTime })
	// The run ends before the answer that accepts its call arrives.
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.startDelay, f.silentFunction = outageTime, "payment"
		run := f.startRun(t, 0, nil).(*caller)
		go sendCall(t.Context(), run, "Event")
		time.Sleep(time.Second)
		run.Close()
		require.Len(t, run.unanswered, 1)
		closedAt := time.Now()
		f.update(func() { f.silentFunction, f.acceptedAt[run.unanswered[0].id] = "", closedAt })
		run.WaitForCallees(t.Context())
		require.Zero(t, time.Since(closedAt))
	})
}

// closeWithAcceptedCalls returns a failed run whose calls with ids have no host for outageTime.
func (f *fakeCluster) closeWithAcceptedCalls(t *testing.T, ids ...string) Caller {
	f.startDelay, f.isUnassigned, f.calleeDepth = outageTime, true, 1
	run := f.startRun(t, 0, nil).(*caller)
	run.Close()
	for _, id := range ids {
		f.acceptedAt[id] = time.Now()
		run.unanswered = append(run.unanswered, unansweredCall{waitKey: waitKey{"payment", id}})
	}
	return run
}

func TestFanOutThatWaitsAtItsCallersCapDoesNotDelayTheRerun(t *testing.T) {
	for isInCappedCycle, expectedDelay := range map[bool]time.Duration{true: heldCalleePollInterval, false: outageTime + calleeTime} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			callback := &wire.RerunDelay{Function: "shop", InvocationId: "notification", IsRefused: true}
			f.isInCappedCycle, f.cyclicDelays = isInCappedCycle, map[string]*wire.RerunDelay{"a": callback, "b": callback, "c": callback}
			startedAt := time.Now()
			f.closeWithAcceptedCalls(t, "a", "b", "c").WaitForCallees(t.Context())
			require.WithinDuration(t, startedAt.Add(expectedDelay), time.Now(), heldCalleePollInterval)
		})
	}
}

func TestRerunDoesNotWaitForARerunThatWaitsForIt(t *testing.T) {
	for joinedID, expectedDelay := range map[string]time.Duration{"order-1": cycleDetectionTime, "order-2": outageTime} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			startedAt := time.Now()
			f.acceptedAt["b"] = startedAt
			f.cyclicDelays = map[string]*wire.RerunDelay{"a": {Function: "payment", InvocationId: "b"}, "b": {Function: "shop", InvocationId: joinedID}}
			f.closeWithAcceptedCalls(t, "a").WaitForCallees(t.Context())
			require.WithinRange(t, time.Now(), startedAt.Add(expectedDelay), startedAt.Add(expectedDelay+2*heldCalleePollInterval))
			f.update(func() {
				// The wait begins and ends at the instant of a report, which may name either state. All others must name the wait.
				var reportCount int
				for _, report := range f.reports {
					if delay := report.RerunDelay; report.sentAt.After(startedAt.Add(heldCalleePollInterval)) && report.sentAt.Before(time.Now()) {
						require.Equal(t, []any{"shop", "order-1", "payment", "a", false}, []any{report.Function, report.InvocationId, delay.Function, delay.InvocationId, delay.IsRefused})
						reportCount++
					}
				}
				require.GreaterOrEqual(t, reportCount, int(expectedDelay/heldCalleePollInterval)-1)
			})
		})
	}
}

func TestRerunWaitsForAReservedToken(t *testing.T) {
	for tokenDelay, expectedCount := range map[time.Duration]int{0: 1, time.Minute: 1, time.Hour: 0} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_STALLED_CAP)
			run := f.startRun(t, 0, nil)
			go invoke(t.Context(), run)
			time.Sleep(time.Second + 50*time.Millisecond)
			run.Close()
			closedAt := time.Now()
			f.update(func() { f.refusal, f.reservationTime = nil, closedAt.Add(tokenDelay) })
			run.WaitForCallees(t.Context())
			require.WithinDuration(t, closedAt.Add(min(tokenDelay, maxReservationWait)), time.Now(), probeInterval)
			f.lostRunCount++
			rerunID := invoke(t.Context(), f.startRun(t, 0, nil))
			require.ElementsMatch(t, []string{rerunID}[:expectedCount], f.reservedIDs)
		})
	}
}
