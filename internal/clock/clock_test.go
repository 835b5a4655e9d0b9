package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestErrorNeverGrowsAndIsBoundedByOneWayDelay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string, lowest, highest time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(lowest), int64(highest)).Draw(t, label))
		}
		trueOffset := drawDuration("offset", -time.Hour, time.Hour)
		var c Clock
		now := time.Unix(1_800_000_000, 0)
		for range 20 {
			previousError := (c.Offset() - trueOffset).Abs()
			outbound, inbound := drawDuration("outbound", 0, time.Second), drawDuration("inbound", 0, time.Second)
			c.Observe(now, now.Add(outbound+trueOffset), now.Add(outbound+inbound))
			require.LessOrEqual(t, (c.Offset() - trueOffset).Abs(), min(previousError, max(outbound, inbound)))
		}
	})
}
