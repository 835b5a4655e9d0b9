package runs_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/threadstate"
	"github.com/burst-runtime/burst/internal/wire"
)

// failingRun describes a run that loses time at its start, and ends handlerTime later.
type failingRun struct {
	functionError                           string
	networkSetup                            time.Duration
	timeout, pause, pageStall, threadDelay  time.Duration
	caller                                  *fakeCaller
	writesBeforeLoss, writesAfterLoss       bool
	attempt, retryCount, exemptAttemptCount uint32
}

func (r failingRun) getOutcome(t *testing.T) (outcome *wire.CompleteRequest) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		if f.functionError = r.functionError; r.caller != nil {
			f.caller = r.caller
		}
		request := newRequest("a")
		request.Attempt, request.RetryCount, request.ExemptAttemptCount = max(r.attempt, 1), r.retryCount, r.exemptAttemptCount
		request.Version.Config.TimeoutMs = uint32(cmp.Or(r.timeout, time.Hour).Milliseconds())
		f.release(request)
		if r.writesBeforeLoss {
			require.NoError(t, f.invocations[0].BeforeNetworkWrite("database:5432", 1, 0))
		}
		f.update(func() {
			f.pageStall, f.networkSetup = r.pageStall, r.networkSetup
			meter, threads := f.invocations[0].CPUWait, threadstate.Sample{Times: threadstate.Times{RunTime: time.Second}}
			meter.Start(0, func() threadstate.Sample { return threads }, func() time.Duration { return 0 })
			meter.GetTotal()
			if threads.QueueTime = r.threadDelay; r.caller != nil {
				f.invocations[0].CallLoss()
			}
		})
		time.Sleep(r.pause)
		f.Tick()
		if r.writesAfterLoss {
			require.NoError(t, f.invocations[0].BeforeNetworkWrite("database:5432", 1, 0))
		}
		go f.Run(t.Context())
		finishRuns()
		outcome = f.outcomes[0]
	})
	return outcome
}

func (r failingRun) isSaved(t *testing.T) bool { return r.getOutcome(t).Result != nil }

// runsThatLostTime have the least loss that makes an error provisional.
var runsThatLostTime = map[string]failingRun{
	"pause":            {pause: 20 * time.Millisecond},
	"pages":            {pageStall: 100 * time.Millisecond},
	"network setup":    {networkSetup: 100 * time.Millisecond},
	"pages and a call": {pageStall: 100 * time.Millisecond, caller: &fakeCaller{}},
	"CPU":              {threadDelay: 100 * time.Millisecond},
	"CPU and a call":   {threadDelay: 100 * time.Millisecond, caller: &fakeCaller{}},
	"answered call":    {caller: &fakeCaller{loss: runclock.CallLoss{Total: 100 * time.Millisecond}}},
	"sum of causes":    {pageStall: 50 * time.Millisecond, threadDelay: 50 * time.Millisecond},
	"short timeout":    {pageStall: 30 * time.Millisecond, timeout: 300 * time.Millisecond},
}

func TestErrorAfterLostTimeIsSavedOnlyFromTheFifthAttempt(t *testing.T) {
	t.Parallel()
	for name, run := range runsThatLostTime {
		for _, run.functionError = range []string{"PaymentFailed", runtimeapi.ErrorTypeExit} {
			for _, run.attempt = range []uint32{1, 4, 5, 6} {
				outcome := run.getOutcome(t)
				require.Equal(t, run.attempt >= 5, outcome.Result != nil, "%s: %+v", name, run)
				require.Equal(t, run.attempt < 5, outcome.IsProvisional, "%s: %+v", name, run)
			}
		}
	}
}

func TestSuccessAndTimeoutAfterLostTimeAreSaved(t *testing.T) {
	t.Parallel()
	for name, run := range runsThatLostTime {
		for _, run.functionError = range []string{"", runtimeapi.ErrorTypeTimeout} {
			require.True(t, run.isSaved(t), "%s: %+v", name, run)
		}
	}
}

func TestOwnErrorAfterRoutineWaitsIsSavedAtOnce(t *testing.T) {
	t.Parallel()
	const wait = 33 * time.Millisecond
	run := failingRun{pause: 19 * time.Millisecond, pageStall: wait, threadDelay: wait, caller: &fakeCaller{loss: runclock.CallLoss{Total: wait}}}
	for _, run.functionError = range []string{"CardDeclined", "TimeoutError"} {
		require.True(t, run.isSaved(t), run.functionError)
	}
}

// A write after the loss may have released a seat, and a rerun would confirm it.
func TestOnlyALossAfterTheLastWriteRepeatsARun(t *testing.T) {
	t.Parallel()
	for _, run := range []failingRun{{pause: 20 * time.Millisecond}, {pageStall: 250 * time.Millisecond}, {networkSetup: 250 * time.Millisecond}} {
		run.functionError, run.writesBeforeLoss = "PaymentFailed", true
		for _, run.caller = range []*fakeCaller{nil, {hasWritten: true}} {
			for _, run.writesAfterLoss = range []bool{false, true} {
				require.Equal(t, run.writesAfterLoss, run.isSaved(t), "%+v", run)
			}
		}
	}
}

func TestOnlyARaisedErrorAfterACompensationIsFinal(t *testing.T) {
	t.Parallel()
	for functionError, isFinal := range map[string]bool{"PaymentFailed": true, runtimeapi.ErrorTypeExit: false, runtimeapi.ErrorTypeTimeout: false} {
		outcome := failingRun{functionError: functionError, pause: time.Second, caller: &fakeCaller{hasCompensated: true}}.getOutcome(t)
		require.Equal(t, isFinal, outcome.IsFinal && outcome.Result != nil, functionError)
	}
}

func TestRetriesAndExemptRunsAreNotAmongTheFiveAttempts(t *testing.T) {
	t.Parallel()
	run := failingRun{functionError: "TimeoutError", pause: time.Second, retryCount: 4, exemptAttemptCount: 2}
	for _, run.attempt = range []uint32{7, 10, 11} {
		require.Equal(t, run.attempt == 11, run.isSaved(t), run.attempt)
	}
}

func TestErrorAfterAnUnansweredStalledCallIsSavedOnlyOnTheLastAttempt(t *testing.T) {
	t.Parallel()
	run := failingRun{functionError: "ReadTimeoutError", caller: &fakeCaller{openLoss: 20 * time.Millisecond}}
	for _, run.attempt = range []uint32{1, 5, 6} {
		require.Equal(t, run.attempt == 6, run.isSaved(t), run.attempt)
	}
}

func TestTimeoutIsProvisionalOnlyIfLostTimeMayHaveCounted(t *testing.T) {
	t.Parallel()
	for run, isSaved := range map[failingRun]bool{
		{pageStall: 59 * time.Second}: true,
		{pageStall: time.Minute}:      false,
		{caller: &fakeCaller{loss: runclock.CallLoss{Total: time.Hour}, openLoss: time.Second}}: true,
		{caller: &fakeCaller{loss: runclock.CallLoss{Abandoned: time.Second}}}:                  false,
	} {
		run.functionError = runtimeapi.ErrorTypeTimeout
		require.Equal(t, isSaved, run.isSaved(t), "%+v", run)
	}
}

func TestFinalFailureOfAnEarlierRunIsSavedWithoutARun(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.caller = &fakeCaller{finalFailure: &wire.JournalFailure{FunctionError: "PaymentFailed", Body: []byte("status 503"), IsFinal: true}}
		f.release(newRequest("a"))
		finishRuns()
		require.Empty(t, f.invocations)
		require.True(t, f.outcomes[0].IsFinal)
		require.Equal(t, []string{"PaymentFailed", "status 503"}, []string{f.outcomes[0].Result.FunctionError, string(f.outcomes[0].Result.Body)})
		require.Zero(t, f.pool.GetCounts().Busy())
	})
}

func TestRestartRunsTheHandlerAgainWithinItsAttempt(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		next := &fakeCaller{}
		f.caller = &fakeCaller{next: next}
		f.release(newRequest("a"))
		finishRuns()
		finishRuns()
		require.Len(t, f.invocations, 2)
		require.Same(t, next, f.invocations[1].Calls)
		require.Len(t, f.outcomes, 1)
		require.False(t, f.outcomes[0].Result.Reused)
	})
}
