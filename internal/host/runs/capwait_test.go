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
