package versions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartQueueIsFullOnlyWhenItStandsOnASaturatedCPU(t *testing.T) {
	const slow, fast = 2 * slowStartTime, slowStartTime / 2
	for name, test := range map[string]struct {
		durations      []time.Duration
		isCPUSaturated bool
		expected       bool
	}{
		"standing queue": {[]time.Duration{slow}, true, true},
		"spikes":         {[]time.Duration{slow, slow, slow, fast}, true, false},
		"slow hook":      {[]time.Duration{slow}, false, false},
	} {
		queue := &startQueue{isCPUSaturated: func() bool { return test.isCPUSaturated }, congestedLimit: 4, count: 100}
		now := time.Unix(1000, 0)
		for index := range 100 {
			now = now.Add(10 * time.Millisecond)
			queue.recordStart(test.durations[index%len(test.durations)], now)
		}
		require.Equal(t, test.expected, queue.isFull(now), name)
		require.False(t, queue.isFull(now.Add(congestionPeriod)), name)
		queue.addCount(-97)
		require.False(t, queue.isFull(now), name)
	}
}
