package runs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestErrorAfterAPauseOfTheHostIsNotSaved(t *testing.T) {
	for _, test := range []struct {
		functionError string
		pause         time.Duration
		pauseCount    int
		attempt       uint32
		isSaved       bool
	}{
		{"TimeoutError", time.Second, 1, 1, false},
		{"TimeoutError", 50 * time.Millisecond, 100, 1, true},
		{"TimeoutError", time.Second, 1, 5, true},
		{runtimeapi.ErrorTypeTimeout, time.Second, 1, 1, true},
		{"", time.Second, 1, 1, true},
	} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			f.functionError = test.functionError
			request := newRequest("a")
			request.Attempt, request.Version.Config.TimeoutMs = test.attempt, uint32(2*handlerTime.Milliseconds())
			f.release(request)
			for range test.pauseCount {
				time.Sleep(test.pause)
				f.Tick()
				time.Sleep(runs.TickInterval)
				f.Tick()
			}
			go f.Run(t.Context())
			finishRuns()
			require.Equal(t, test.isSaved, f.outcomes[0].Result != nil, "%+v", test)
		})
	}
}

func TestOwnErrorLongAfterAPauseIsSavedAtOnce(t *testing.T) {
	var outcome *wire.CompleteRequest
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.functionError = "CardDeclined"
		request := newRequest("a")
		request.Version.Config.TimeoutMs = uint32(2 * handlerTime.Milliseconds())
		f.release(request)
		time.Sleep(time.Second)
		go f.Run(t.Context())
		finishRuns()
		outcome = f.outcomes[0]
	})
	knownfailure.Expect(t, "A function's own error runs again after a pause that has not caused it", func(t require.TestingT) {
		require.NotNil(t, outcome.Result, outcome.PlatformError)
	})
}

// abandonedConnectionError is the error of a fakeSandbox that has given up on a delayed connection.
const abandonedConnectionError = "ReadTimeout"

func (s *fakeSandbox) HasAbandonedDelayedBytes(time.Time) bool {
	return s.fixture.functionError == abandonedConnectionError
}

// A handler that closes a late reply unread looks the same on every attempt, so its own error is saved in the end.
func TestErrorAfterADelayedConnectionIsSavedOnlyIfItRecurs(t *testing.T) {
	for attempt, isSaved := range map[uint32]bool{1: false, 4: false, 5: true, 6: true} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			f.functionError = abandonedConnectionError
			request := newRequest("a")
			request.Attempt, request.Version.Config.TimeoutMs = attempt, uint32(2*handlerTime.Milliseconds())
			f.release(request)
			go f.Run(t.Context())
			finishRuns()
			require.Equal(t, isSaved, f.outcomes[0].Result != nil, "attempt %d", attempt)
			if !isSaved {
				require.Contains(t, f.outcomes[0].PlatformError, "the host had delayed")
			}
		})
	}
}

func TestAsynchronousRetriesDoNotMakeAPauseTheFunctionsError(t *testing.T) {
	for attempt, isSaved := range map[uint32]bool{5: false, 8: false, 9: true} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			f.functionError = "TimeoutError"
			request := newRequest("a")
			request.Attempt, request.RetryCount, request.Version.Config.TimeoutMs = attempt, 4, uint32(2*handlerTime.Milliseconds())
			f.release(request)
			time.Sleep(time.Second)
			f.Tick()
			go f.Run(t.Context())
			finishRuns()
			require.Equal(t, isSaved, f.outcomes[0].Result != nil, "attempt %d", attempt)
		})
	}
}

func TestEarlyResultIsReportedWhileItsSandboxKeepsTheSlot(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		becameIdle := make(chan bool, 1)
		f.becameIdle = becameIdle
		f.release(newRequest("a"))
		finishRuns()
		require.True(t, f.invocations[0].MayReturnEarly)
		require.NotNil(t, f.outcomes[0].Result)
		require.Equal(t, 1, f.pool.GetCounts().Running)
		becameIdle <- true
		finishRuns()
		require.Equal(t, 1, f.pool.GetCounts().Idle)
	})
}
