package peerhealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutGrowsOnlyAfterRepeatedGaps(t *testing.T) {
	detector, now := Detector{MinTimeout: 100 * time.Millisecond, MaxTimeout: 1500 * time.Millisecond}, time.Unix(0, 0)
	observeGap := func(quietTime, gap time.Duration) time.Duration {
		detector.ExpectMessage(now.Add(quietTime))
		now = now.Add(quietTime + gap)
		detector.ObserveMessage(now)
		return detector.GetTimeout(now)
	}
	require.Equal(t, detector.MinTimeout, observeGap(0, 800*time.Millisecond), "one gap")
	require.Equal(t, detector.MinTimeout, observeGap(7*time.Second, 800*time.Millisecond), "two gaps far apart")
	require.Equal(t, detector.MinTimeout, observeGap(0, 5*time.Second), "an outage")
	require.Equal(t, detector.MinTimeout, observeGap(0, 600*time.Millisecond), "a gap after an outage")
	require.Equal(t, 600*time.Millisecond, observeGap(time.Second, 400*time.Millisecond), "two gaps in close succession")
	require.Equal(t, detector.MinTimeout, detector.GetTimeout(now.Add(4*time.Second)), "after the decay")
}

func TestSilenceCountsFromTheFirstUnansweredRequest(t *testing.T) {
	detector, start := Detector{MinTimeout: time.Second, MaxTimeout: time.Second}, time.Unix(0, 0)
	require.False(t, detector.IsSuspected(start.Add(time.Hour)))
	detector.ExpectMessage(start)
	detector.ExpectMessage(start.Add(900 * time.Millisecond))
	require.False(t, detector.IsSuspected(start.Add(999*time.Millisecond)))
	require.True(t, detector.IsSuspected(start.Add(time.Second)))
	detector.ObserveMessage(start.Add(time.Minute))
	require.False(t, detector.IsSuspected(start.Add(time.Hour)))
}
