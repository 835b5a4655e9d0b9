package checkout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalsContainEachOrderOfTheStepOnce(t *testing.T) {
	for duration, expectedCount := range map[time.Duration]int{100 * time.Millisecond: 1, time.Second: 4, 2 * time.Second: 8, 10 * time.Second: 9} {
		settings := Settings{Seed: 1, Rate: 400, Duration: duration, LeadIn: time.Second, Recovery: time.Second}
		run := &trial{Options: Options{Settings: settings}, orders: scheduleOrders(settings, 0)}
		intervals, sentCount := summarizeIntervals(run, make([]float64, len(listIntervalEnds(duration)))), 0
		for _, interval := range intervals {
			sentCount += interval.SentCount
		}
		require.Len(t, intervals, expectedCount)
		require.Equal(t, int(400*duration.Seconds()), sentCount)
	}
}
