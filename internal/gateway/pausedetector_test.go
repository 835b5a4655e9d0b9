package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestsAfterAPauseMayHaveArrivedAtItsStart(t *testing.T) {
	var detector pauseDetector
	start := time.Now()
	for _, step := range []struct{ now, expected time.Duration }{
		{0, 0}, {200, 200}, {1200, 200}, {1400, 200}, {2400, 200}, {2600, 200}, {2800, 200}, {3000, 3000}, {4000, 3000},
	} {
		actual := detector.getEarliestArrival(start.Add(step.now * time.Millisecond))
		require.Equal(t, step.expected*time.Millisecond, actual.Sub(start), "at %d ms", step.now)
	}
}
