package invoker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/clock"
)

func TestRecentCountCoversTheLastMinute(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var recent recentCount
		var times []time.Duration
		var now time.Duration
		countSince := func(start time.Duration) int64 {
			index, _ := slices.BinarySearch(times, start)
			return int64(len(times) - index)
		}
		for _, pauseMs := range rapid.SliceOf(rapid.IntRange(0, 70_000)).Draw(t, "pauses") {
			recent.addEvent(now)
			times, now = append(times, now), now+time.Duration(pauseMs)*time.Millisecond
			require.LessOrEqual(t, recent.countEvents(now), countSince(now-time.Minute))
			require.GreaterOrEqual(t, recent.countEvents(now), countSince(now-time.Minute+clock.WindowSlotDuration))
		}
	})
}
