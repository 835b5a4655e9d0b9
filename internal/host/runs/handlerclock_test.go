package runs_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

// fakeCaller knows its stall once it has been measured.
type fakeCaller struct {
	http.Handler
	stall                            calls.Stall
	hasCalled                        bool
	hasOpenCall, hasCallAtStalledCap bool
	isMeasured                       atomic.Bool
	// waitForRelease is nil unless a callee is held.
	waitForRelease func()
}

func (c *fakeCaller) HasCalled() bool { return c.hasCalled }

func (c *fakeCaller) WaitForCallees(context.Context) {
	if c.waitForRelease != nil {
		c.waitForRelease()
	}
}

func (c *fakeCaller) HasCallAtStalledCap(context.Context) bool { return c.hasCallAtStalledCap }

func (c *fakeCaller) HasOpenCall() bool { return c.hasOpenCall }
func (*fakeCaller) Close() []string     { return []string{"call-1"} }

func (c *fakeCaller) GetStall() (stall calls.Stall) {
	if c.isMeasured.Load() {
		return c.stall
	}
	return stall
}

func (c *fakeCaller) MeasureStall(context.Context) calls.Stall {
	c.isMeasured.Store(true)
	return c.stall
}

func TestSandboxThatMayHoldCallsIsNotReused(t *testing.T) {
	for _, test := range []struct {
		functionError         string
		hasOpenCall, isReused bool
	}{{"", false, true}, {"", true, false}, {"KeyError", false, false}} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller, f.functionError = &fakeCaller{hasOpenCall: test.hasOpenCall}, test.functionError
			for _, id := range []string{"a", "b"} {
				request := newRequest(id)
				request.Version.Config.TimeoutMs = uint32(2 * handlerTime.Milliseconds())
				f.release(request)
				finishRuns()
			}
			require.Equal(t, test.isReused, f.outcomes[1].Result.Reused, "%+v", test)
			require.Equal(t, test.functionError != "", len(f.outcomes[0].CallIds) > 0, "%+v", test)
		})
	}
}

func TestRerunAtTheStallLimitWaitsForAHeldCallee(t *testing.T) {
	checkRerunWaitsForCallee(t, calls.Stall{IsAtLimit: true}, runtimeapi.ErrorTypeTimeout)
}

func TestRerunBelowTheStallLimitWaitsForAHeldCallee(t *testing.T) {
	checkRerunWaitsForCallee(t, calls.Stall{HasAbandonedCall: true}, "TimeoutError")
	checkRerunWaitsForCallee(t, calls.Stall{HasStalledOpenCall: true}, "TimeoutError")
}

func checkRerunWaitsForCallee(t *testing.T, stall calls.Stall, functionError string) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		held, releaseCallee := context.WithCancel(t.Context())
		defer releaseCallee()
		caller := &fakeCaller{stall: stall, waitForRelease: func() { <-held.Done() }}
		caller.isMeasured.Store(true)
		f.caller, f.functionError = caller, functionError
		f.release(newRequest("a"))
		finishRuns()
		require.Empty(t, f.outcomes)
		require.Zero(t, f.pool.GetCounts().Running)
		releaseCallee()
		finishRuns()
		require.NotEmpty(t, f.outcomes[0].PlatformError)
	})
}

// The fake sandbox's answer is no valid response of a function URL.
func TestServerErrorOfAURLCountsAsTheCallersFailure(t *testing.T) {
	for _, hasAbandonedCall := range []bool{false, true} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller = &fakeCaller{stall: calls.Stall{HasAbandonedCall: hasAbandonedCall}}
			for index, id := range []string{"a", "b"} {
				request := newRequest(urlresponse.IDPrefix + id)
				request.Event = []byte(`{"requestContext": {"requestId": "` + request.Run.InvocationId + `"}}`)
				request.ReservationId, request.Version.Config.TimeoutMs = uint64(index+1), uint32(2*handlerTime.Milliseconds())
				f.release(request)
				finishRuns()
			}
			require.Equal(t, hasAbandonedCall, f.outcomes[1].Result == nil)
			require.Equal(t, hasAbandonedCall, f.outcomes[1].Result.GetHttpError() == "")
			require.False(t, f.outcomes[1].Result.GetReused())
		})
	}
}

func TestNativeInvocationWithTheIDPrefixOfAURLHasNoHTTPError(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		request := newRequest(urlresponse.IDPrefix + "a")
		request.Version.Config.TimeoutMs = uint32(2 * handlerTime.Milliseconds())
		f.release(request)
		finishRuns()
		require.NotNil(t, f.outcomes[0].Result)
		require.Empty(t, f.outcomes[0].Result.HttpError)
	})
}

func TestFailureThatAStalledCallHasCausedIsAPlatformError(t *testing.T) {
	for _, test := range []struct {
		functionError string
		timeout       time.Duration
		stall         calls.Stall
		isSaved       bool
	}{
		{runtimeapi.ErrorTypeTimeout, time.Second, calls.Stall{Duration: 59 * time.Second}, true},
		{runtimeapi.ErrorTypeTimeout, time.Second, calls.Stall{Duration: time.Minute, IsAtLimit: true}, false},
		{runtimeapi.ErrorTypeTimeout, time.Second, calls.Stall{Duration: time.Second, HasAbandonedCall: true}, false},
		{"DeadlineExceeded", handlerTime, calls.Stall{Duration: 10 * time.Second}, false},
		{"ReadTimeoutError", time.Hour, calls.Stall{Duration: time.Second, HasAbandonedCall: true}, false},
		{"KeyError", time.Hour, calls.Stall{Duration: time.Second}, true},
	} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller, f.functionError = &fakeCaller{stall: test.stall}, test.functionError
			request := newRequest("a")
			request.Version.Config.TimeoutMs = uint32(test.timeout.Milliseconds())
			f.release(request)
			require.Zero(t, f.invocations[0].StallTime(), "no call is measured before the timeout")
			if test.timeout < handlerTime {
				time.Sleep(test.timeout)
				f.invocations[0].MeasureStall()
				require.Equal(t, test.stall.Duration, f.invocations[0].StallTime())
			}
			finishRuns()
			require.Equal(t, test.isSaved, f.outcomes[0].Result != nil, "%+v", test)
		})
	}
}

func TestHandlerTimeExcludesTheStallsOfDeeperCalls(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		f.caller = &fakeCaller{stall: calls.Stall{Duration: 3 * time.Second}}
		request := newRequest("a")
		request.CallDepth = 1
		f.release(request)
		time.Sleep(10 * time.Second)
		getHandlerTime := func(id string, callerDepth uint32) time.Duration {
			return f.GetHandlerTime(t.Context(), &wire.HandlerTimeRequest{Function: "f", InvocationId: id, CallerDepth: callerDepth})
		}
		require.Zero(t, getHandlerTime("b", 0))
		require.Equal(t, 10*time.Second, getHandlerTime("a", 1))
		require.Equal(t, 7*time.Second, getHandlerTime("a", 0))
		finishRuns()
		require.EqualValues(t, handlerTime-3*time.Second, f.outcomes[0].Result.HandlerTimeNs)
		require.Equal(t, request.ReservationId, f.outcomes[0].ReservationId)
	})
}

func TestHandlerTimeOfATokenHolderExcludesTheStallsOfItsCalls(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		f.caller = &fakeCaller{stall: calls.Stall{Duration: 3 * time.Second}}
		f.release(newRequest("a"))
		time.Sleep(10 * time.Second)
		require.Equal(t, 7*time.Second, f.GetHandlerTime(t.Context(), &wire.HandlerTimeRequest{Function: "f", InvocationId: "a", IsTokenHolder: true}))
		finishRuns()
	})
}

func TestErrorOfAHandlerThatMayHaveStoppedWaitingIsDoubted(t *testing.T) {
	for _, test := range []struct {
		timeout time.Duration
		stall   calls.Stall
		attempt uint32
		isSaved bool
	}{
		{time.Hour, calls.Stall{Duration: time.Second, HasStalledOpenCall: true}, 1, false},
		{time.Hour, calls.Stall{Duration: time.Second, HasStalledOpenCall: true}, 5, true},
		{handlerTime + 5*time.Second, calls.Stall{Duration: 10 * time.Second}, 1, false},
		{handlerTime + 5*time.Second, calls.Stall{Duration: 10 * time.Second}, 5, true},
		{handlerTime, calls.Stall{Duration: 10 * time.Second}, 4, false},
		{handlerTime, calls.Stall{Duration: 10 * time.Second}, 5, true},
		{handlerTime + 15*time.Second, calls.Stall{Duration: 10 * time.Second}, 1, true},
		{handlerTime + time.Second, calls.Stall{Duration: 2 * time.Second}, 1, true},
	} {
		for _, functionError := range []string{"PaymentFailed", "TimeoutError"} {
			runWithTable(t, func(t *testing.T, f *fixture) {
				go f.Run(t.Context())
				f.caller, f.functionError = &fakeCaller{stall: test.stall}, functionError
				request := newRequest("a")
				request.Attempt, request.Version.Config.TimeoutMs = test.attempt, uint32(test.timeout.Milliseconds())
				f.release(request)
				finishRuns()
				require.Equal(t, test.isSaved, f.outcomes[0].Result != nil, "%s: %+v", functionError, test)
			})
		}
	}
}

// isTimeoutErrorSaved runs a handler that fails long before its deadline.
func isTimeoutErrorSaved(t *testing.T, caller *fakeCaller, pageStall time.Duration) (isSaved bool) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		f.caller, f.functionError = caller, "TimeoutError"
		request := newRequest("a")
		request.Version.Config.TimeoutMs = uint32(time.Hour.Milliseconds())
		f.release(request)
		f.update(func() { f.pageStall = pageStall })
		finishRuns()
		isSaved = f.outcomes[0].Result != nil
	})
	return isSaved
}

// The handler has timed out on a slow callee, and has undone its earlier call.
func TestStallOfAnotherCallDoesNotRepeatATimeoutError(t *testing.T) {
	for _, stall := range []time.Duration{200 * time.Millisecond, 800 * time.Millisecond} {
		require.True(t, isTimeoutErrorSaved(t, &fakeCaller{stall: calls.Stall{Duration: stall}}, 0), stall)
	}
}

func TestWaitForPagesRepeatsNoRunThatMayHaveUndoneACall(t *testing.T) {
	require.False(t, isTimeoutErrorSaved(t, &fakeCaller{}, time.Second/2))
	require.True(t, isTimeoutErrorSaved(t, &fakeCaller{hasCalled: true}, time.Second/2))
}

func TestTimeoutErrorAfterACallAndALongWaitForPagesIsNotSaved(t *testing.T) {
	isSaved := isTimeoutErrorSaved(t, &fakeCaller{hasCalled: true}, 10*time.Second)
	knownfailure.Expect(t, "a handler that has made a call saves a timeout that a wait for pages has caused", func(t require.TestingT) {
		require.False(t, isSaved)
	})
}

func TestTimeoutErrorAfterAnAnsweredStalledCallIsNotSaved(t *testing.T) {
	isSaved := isTimeoutErrorSaved(t, &fakeCaller{stall: calls.Stall{Duration: 3 * time.Second}}, 0)
	knownfailure.Expect(t, "a caller saves its timeout if the stalled call is answered before it fails", func(t require.TestingT) {
		require.False(t, isSaved)
	})
}

// The calls of this callee wait for the platform throughout.
func TestHandlerTimeExcludesAStallBeyondItsLimit(t *testing.T) {
	const stallLimit, excessStall = 7 * time.Second, 3 * time.Second
	var calleeTime time.Duration
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		f.caller = &fakeCaller{stall: calls.Stall{Duration: stallLimit, Excess: excessStall, IsAtLimit: true, HasStalledOpenCall: true}}
		request := newRequest("a")
		request.CallDepth = 1
		f.release(request)
		time.Sleep(stallLimit + excessStall)
		calleeTime = f.GetHandlerTime(t.Context(), &wire.HandlerTimeRequest{Function: "f", InvocationId: "a"})
		require.Positive(t, calleeTime)
		finishRuns()
	})
	require.Less(t, calleeTime, excessStall)
}

func TestHandlerTimeExcludesAPageStallBeyondItsLimit(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		request := newRequest("a")
		request.CallDepth, f.extraHandlerTime = 1, handlerTime
		f.release(request)
		f.update(func() { f.pageStall = 2*handlerTime - time.Second })
		finishRuns()
		finishRuns()
		require.EqualValues(t, time.Second, f.outcomes[0].Result.HandlerTimeNs)
	})
}
