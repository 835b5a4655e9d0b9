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
			c.Observe(now.Add(outbound+inbound), Sample{now, now.Add(outbound + trueOffset), now.Add(outbound + inbound)})
			require.LessOrEqual(t, (c.Offset() - trueOffset).Abs(), min(previousError, max(outbound, inbound)))
		}
	})
}

func sampleClock(now time.Time, offset time.Duration) Sample {
	return Sample{Sent: now, Reference: now.Add(offset), Received: now}
}

func TestOneWrongReferenceMovesNoClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxSkew = time.Millisecond
		now := time.Unix(1_800_000_000, 0)
		samples := []Sample{sampleClock(now, time.Duration(rapid.Int64Range(-1e15, 1e15).Draw(t, "error")))}
		for _, skew := range rapid.SliceOfN(rapid.Int64Range(-int64(maxSkew), int64(maxSkew)), 1, 8).Draw(t, "skews") {
			samples = append(samples, sampleClock(now, time.Duration(skew)))
		}
		var c Clock
		c.Observe(now, rapid.Permutation(samples).Draw(t, "samples")...)
		require.LessOrEqual(t, c.Offset().Abs(), maxSkew)
	})
}

func TestStepOfTheWallClockCountsOnlyOnceTheReferencesHaveIt(t *testing.T) {
	for _, step := range []time.Duration{7 * time.Hour, -7 * time.Hour} {
		var c Clock
		c.Observe(time.Now())
		c.correction.Load().wallUnixNs -= int64(step) // The wall clock was that much earlier at the observation.
		require.InDelta(t, -step, c.Offset(), float64(time.Minute))
		<-c.Stepped()

		now := time.Now()
		c.Observe(now, sampleClock(now, 0), sampleClock(now, -step), sampleClock(now, -step))
		require.InDelta(t, -step, c.Offset(), float64(time.Minute))
		c.Observe(now, sampleClock(now, 0), sampleClock(now, 0), sampleClock(now, -step))
		require.InDelta(t, 0, c.Offset(), float64(time.Minute))
	}
}

func TestSmallStepOfTheWallClockMovesNoReading(t *testing.T) {
	for _, step := range []time.Duration{500 * time.Millisecond, -5 * time.Millisecond} {
		var c Clock
		now := time.Now()
		c.Observe(now)
		c.correction.Load().wallUnixNs -= int64(step)
		require.Equal(t, -step, c.getOffsetAt(now))
	}
}
