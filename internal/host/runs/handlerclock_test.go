package runs_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

type fakeCaller struct {
	http.Handler
	loss runclock.CallLoss
	// openLoss is added to loss.Abandoned by the end of the handler.
	openLoss                                 time.Duration
	maySendRetry, hasCompensated, hasWritten bool
	unanswered                               []*wire.AwaitedCall
	finalFailure                             *wire.JournalFailure
	next                                     calls.Caller
}

func (c *fakeCaller) Restart() calls.Caller { return c.next }

func (*fakeCaller) LoadJournal(context.Context) (bool, error) { return false, nil }
func (c *fakeCaller) GetFinalFailure() *wire.JournalFailure   { return c.finalFailure }
func (*fakeCaller) BeforeNetworkWrite(journal.Write) error    { return nil }
func (*fakeCaller) StartClock(func() time.Duration, func())   {}
func (c *fakeCaller) MayHaveCompensated() bool                { return c.hasCompensated }
func (c *fakeCaller) EndsWithWrite() bool                     { return c.hasWritten }

func (*fakeCaller) CheckResult(context.Context, *wire.JournalFailure) (*calls.Divergence, error) {
	return nil, nil
}

func (c *fakeCaller) ListUnansweredCalls() []*wire.AwaitedCall { return c.unanswered }

func (c *fakeCaller) MaySendRetry() bool { return c.maySendRetry }
func (*fakeCaller) Close()               {}

func (c *fakeCaller) GetLoss() runclock.CallLoss { return c.loss }

func (c *fakeCaller) MeasureFinalLoss() runclock.CallLoss {
	return runclock.CallLoss{Total: c.loss.Total, Abandoned: c.loss.Abandoned + c.openLoss}
}

func TestSandboxThatMayHoldCallsIsNotReused(t *testing.T) {
	for _, test := range []struct {
		functionError          string
		maySendRetry, isReused bool
	}{{"", false, true}, {"", true, false}, {"KeyError", false, false}} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller, f.functionError = &fakeCaller{maySendRetry: test.maySendRetry}, test.functionError
			for _, id := range []string{"a", "b"} {
				request := newRequest(id)
				request.Version.Config.TimeoutMs = uint32(2 * handlerTime.Milliseconds())
				f.release(request)
				finishRuns()
			}
			require.Equal(t, test.isReused, f.outcomes[1].Result.Reused, "%+v", test)
		})
	}
}

func TestProvisionalFailureReportsItsUnansweredCalls(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		f.caller = &fakeCaller{openLoss: time.Second, unanswered: []*wire.AwaitedCall{{Function: "payment", InvocationId: "call-1"}}}
		f.functionError = "TimeoutError"
		f.release(newRequest("a"))
		finishRuns()
		require.Zero(t, f.pool.GetCounts().Running)
		require.NotEmpty(t, f.outcomes[0].PlatformError)
		require.Equal(t, "call-1", f.outcomes[0].AwaitedCalls[0].InvocationId)
	})
}

// The fake sandbox's answer is no valid response of a function URL.
func TestServerErrorOfAURLCountsAsTheCallersFailure(t *testing.T) {
	for hasAbandonedCall, loss := range map[bool]time.Duration{false: 0, true: time.Second} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller = &fakeCaller{loss: runclock.CallLoss{Abandoned: loss}}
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

// A caller can join a replay or a client's invocation, whose depth is zero.
func TestHandlerTimeOfAJoinedRunExcludesTheStallsOfItsCalls(t *testing.T) {
	for callDepth := range uint32(2) {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller = &fakeCaller{loss: runclock.CallLoss{Total: 3 * time.Second, Unknown: time.Second}}
			request := newRequest("a")
			request.CallDepth = callDepth
			f.release(request)
			time.Sleep(10 * time.Second)
			require.Zero(t, f.GetHandlerTime(&wire.HandlerTimeRequest{Function: "f", InvocationId: "b"}).ElapsedNs)
			report := f.GetHandlerTime(&wire.HandlerTimeRequest{Function: "f", InvocationId: "a"})
			require.Equal(t, []int64{10e9, 7e9, 1e9}, []int64{report.ElapsedNs, report.DurationNs, report.UnknownNs})
			finishRuns()
			require.EqualValues(t, handlerTime-3*time.Second, f.outcomes[0].Result.HandlerTimeNs)
			require.Equal(t, request.ReservationId, f.outcomes[0].ReservationId)
		})
	}
}

func TestBlockedCallerEndsAMinuteAfterItsTimeout(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		f.caller, f.extraHandlerTime = &fakeCaller{loss: runclock.CallLoss{Total: time.Minute, Blocked: time.Minute}}, time.Hour
		request := newRequest("a")
		request.Version.Config.TimeoutMs = 1000
		f.release(request)
		for _, expectedRunningCount := range []int{1, 0} {
			time.Sleep(time.Minute)
			require.Equal(t, time.Minute, f.invocations[0].CallLoss())
			synctest.Wait()
			require.Equal(t, expectedRunningCount, f.pool.GetCounts().Running)
		}
		require.Contains(t, f.outcomes[0].PlatformError, runs.ErrBlocked.Error())
		require.True(t, f.outcomes[0].HasWaitedForOrigin, "the run must use no attempt")
	})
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
