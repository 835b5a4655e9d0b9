package runs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/threadstate"
)

func TestWaitForACPURepeatsNoRunThatMayHaveUndoneACall(t *testing.T) {
	// The first error comes at its deadline, and the second long before it.
	for functionError, timeout := range map[string]time.Duration{"PaymentFailed": handlerTime, "TimeoutError": time.Hour} {
		for _, hasCalled := range []bool{false, true} {
			runWithTable(t, func(t *testing.T, f *fixture) {
				go f.Run(t.Context())
				f.caller, f.functionError = &fakeCaller{hasCalled: hasCalled}, functionError
				request := newRequest("a")
				request.Version.Config.TimeoutMs = uint32(timeout.Milliseconds())
				f.release(request)
				time.Sleep(handlerTime / 2)
				f.update(func() {
					waiting := threadstate.Sample{IsRunnable: true, Times: threadstate.Times{RunTime: time.Second}}
					meter := f.invocations[0].CPUWait
					meter.Start(0, func() threadstate.Sample { return waiting }, func() time.Duration { return 0 })
					meter.GetTotal()
				})
				finishRuns()
				require.Equal(t, hasCalled, f.outcomes[0].Result != nil, "%s, hasCalled=%t", functionError, hasCalled)
			})
		}
	}
}
