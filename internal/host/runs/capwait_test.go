package runs_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/calls"
)

// cappedCaller has a call at a cap, whose wait proves to be a stall at verdictTime.
type cappedCaller struct {
	fakeCaller
	verdictTime time.Time
}

func (c *cappedCaller) GetStall() calls.Stall {
	if time.Now().Before(c.verdictTime) {
		return calls.Stall{HasCallAtCap: true}
	}
	return calls.Stall{Duration: time.Second}
}

func (c *cappedCaller) MeasureStall(context.Context) calls.Stall { return c.GetStall() }

func TestTimeoutWaitsForTheVerdictOnACap(t *testing.T) {
	for verdictDelay, expectedStall := range map[time.Duration]time.Duration{400 * time.Millisecond: time.Second, time.Hour: 0} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller = &cappedCaller{verdictTime: time.Now().Add(verdictDelay)}
			f.release(newRequest("a"))
			dueTime := time.Now()
			f.invocations[0].MeasureStall()
			require.Equal(t, expectedStall, f.invocations[0].StallTime())
			require.LessOrEqual(t, time.Since(dueTime), min(verdictDelay, calls.CapVerdictDelay))
			finishRuns()
		})
	}
}

func TestErrorAfterACallAtAStalledCapIsDoubted(t *testing.T) {
	for _, test := range []struct {
		functionError               string
		attempt, exemptAttemptCount uint32
		isSaved                     bool
	}{{"TimeoutError", 1, 0, false}, {"TimeoutError", 5, 0, true}, {"TimeoutError", 5, 1, false}, {"", 1, 0, true}} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller, f.functionError = &fakeCaller{hasCallAtStalledCap: true}, test.functionError
			request := newRequest("a")
			request.Attempt, request.ExemptAttemptCount = test.attempt, test.exemptAttemptCount
			request.Version.Config.TimeoutMs = uint32(2 * handlerTime.Milliseconds())
			f.release(request)
			finishRuns()
			require.Equal(t, test.isSaved, f.outcomes[0].Result != nil, "%+v", test)
		})
	}
}
