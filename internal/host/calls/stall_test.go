package calls

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/wire"
)

const stallTime = 10 * time.Second

// stalls delay the first call by stallTime.
var stalls = map[string]func(*fakeCluster){
	"refusals": func(f *fakeCluster) {
		f.refusal = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_REFUSED, RetryAfterMs: 100}
		time.AfterFunc(stallTime, func() { f.update(func() { f.refusal = nil }) })
	},
	"queue": func(f *fakeCluster) {
		f.startDelay, f.isUnassigned = stallTime, true
		time.AfterFunc(stallTime, func() { f.update(func() { f.isUnassigned = false }) })
	},
	"late start": func(f *fakeCluster) { f.startDelay = stallTime },
	"paused host": func(f *fakeCluster) {
		f.startDelay, f.isHostPaused = stallTime, true
		time.AfterFunc(stallTime/2, func() { f.update(func() { f.isHostPaused = false }) })
	},
}

func invokeWithTimeout(ctx context.Context, run Caller, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	invoke(ctx, run)
}

func TestOnlyAWaitForThePlatformIsAStall(t *testing.T) {
	for name, addStall := range stalls {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			addStall(f)
			run, answer := f.startRun(t, 0, nil), make(chan string)
			go func() { answer <- invoke(t.Context(), run) }()
			time.Sleep(stallTime / 2)
			require.Equal(t, stallTime/2-runclock.CallOverhead, run.GetLoss().Total, name)
			require.Equal(t, stallTime/2, run.GetLoss().Blocked, name)
			require.Equal(t, []string{<-answer}, f.listAcceptedIDs(), name)
			require.InDelta(t, stallTime, run.GetLoss().Total, float64(200*time.Millisecond), name)
			require.Zero(t, run.MeasureFinalLoss().Blocked, name)
		})
	}
}

func TestRunningCalleeIsNoStall(t *testing.T) {
	for _, callTimeout := range []time.Duration{calleeTime / 20, calleeTime * 3 / 4, time.Hour} {
		for _, runTime := range []time.Duration{calleeTime * 4 / 5, 2 * calleeTime} {
			runWithCluster(t, func(t *testing.T, f *fakeCluster) {
				run := f.startRun(t, 0, nil)
				go invokeWithTimeout(t.Context(), run, callTimeout)
				time.Sleep(runTime)
				require.Zero(t, run.MeasureFinalLoss(), "callTimeout=%s, runTime=%s", callTimeout, runTime)
			})
		}
	}
}

// The stall has ended and the callee has run when the handler fails.
func TestAbandonedCallStaysStalledWhenItsCalleeRunsLater(t *testing.T) {
	for name, addStall := range stalls {
		for _, callTimeout := range []time.Duration{30 * time.Millisecond, 150 * time.Millisecond, time.Second} {
			runWithCluster(t, func(t *testing.T, f *fakeCluster) {
				addStall(f)
				run := f.startRun(t, 0, nil)
				invokeWithTimeout(t.Context(), run, callTimeout)
				time.Sleep(2 * stallTime)
				require.Equal(t, callTimeout, run.MeasureFinalLoss().Abandoned, name)
			})
		}
	}
}

func TestEndOfTheHandlerAbandonsItsOpenCalls(t *testing.T) {
	for name, addStall := range stalls {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			addStall(f)
			run := f.startRun(t, 0, nil)
			go invoke(t.Context(), run)
			time.Sleep(time.Second)
			require.Equal(t, time.Second, run.MeasureFinalLoss().Abandoned, name)
		})
	}
}

func TestCalleeTimeBeforeAJoinDoesNotReduceTheStall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.resultDelay = time.Second
		lostRun := f.startRun(t, 0, nil)
		invokeWithTimeout(t.Context(), lostRun, calleeTime*9/10)
		lostRun.Close()
		run := f.startRun(t, 0, nil)
		invoke(t.Context(), run)
		require.Equal(t, time.Second-runclock.CallOverhead, run.GetLoss().Total)
	})
}

func TestShortCallCostsNoReport(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		var reportCount atomic.Int32
		f.startDelay = 99*time.Millisecond - calleeTime
		f.server.getHandlerTime = func(context.Context, string, *wire.HandlerTimeRequest) (*wire.HandlerTime, error) {
			reportCount.Add(1)
			return &wire.HandlerTime{}, nil
		}
		invoke(t.Context(), f.startRun(t, 0, nil))
		time.Sleep(time.Minute)
		require.Zero(t, reportCount.Load())
	})
}

func TestWaitForThePayloadBudgetIsNotTheCallersTime(t *testing.T) {
	const callCount = 2 * maxPayloadBytes / api.MaxEventBytes
	for paddingBytes, expectedStall := range map[int]time.Duration{0: 0, api.MaxEventBytes - 1: calleeTime} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			run, startedAt := f.startRun(t, 0, nil), time.Now()
			var group sync.WaitGroup
			for index := range callCount {
				group.Go(func() {
					payload, response := strconv.Itoa(index)+strings.Repeat(" ", paddingBytes), httptest.NewRecorder()
					request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/2015-03-31/functions/payment/invocations", strings.NewReader(payload))
					request.ContentLength = -1
					run.ServeHTTP(response, request)
				})
			}
			group.Wait()
			require.Len(t, f.listAcceptedIDs(), callCount)
			require.Equal(t, calleeTime+expectedStall, time.Since(startedAt))
			require.InDelta(t, expectedStall, run.GetLoss().Total, float64(200*time.Millisecond))
		})
	}
}

func TestWaitBehindCallsThatDoNotEndIsTheCallersTime(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 0, nil)
		var group sync.WaitGroup
		defer group.Wait()
		defer run.Close()
		send := func(ctx context.Context, index int) {
			payload := strconv.Itoa(index) + strings.Repeat(" ", api.MaxEventBytes-1)
			run.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/2015-03-31/functions/payment/invocations", strings.NewReader(payload)))
		}
		for index := range maxPayloadBytes/api.MaxEventBytes + 1 {
			group.Go(func() { send(t.Context(), index) })
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), calleeTime/2)
		defer cancel()
		send(ctx, 9) // This client gives up in the queue.
		require.Zero(t, run.MeasureFinalLoss())
	})
}
