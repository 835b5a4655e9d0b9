package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestModeratorPausesOnlyAtHighRates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := Moderator{Interval: time.Millisecond, MinEventCount: 1}
		runBatches := func(gap time.Duration, eventCount int) (lastPause time.Duration) {
			for range 100 {
				time.Sleep(gap)
				startTime := time.Now()
				m.Pause(startTime, eventCount)
				lastPause = time.Since(startTime)
			}
			return lastPause
		}
		require.Zero(t, runBatches(5*time.Millisecond, 2))
		require.Equal(t, time.Millisecond, runBatches(0, 3))
		require.Zero(t, runBatches(5*time.Millisecond, 2))
	})
}
