package parallelism

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

func TestChooseProcessorCount(t *testing.T) {
	for _, test := range []struct {
		currentCount int
		busyCores    float64
		expected     int
	}{{8, 0, 1}, {1, 0.45, 1}, {2, 0.45, 2}, {2, 0.35, 1}, {1, 1, 2}, {2, 2, 4}, {6, 6, 8}} {
		require.Equal(t, test.expected, chooseProcessorCount(test.currentCount, 8, test.busyCores), "%+v", test)
	}
}

func readMonitorSlack(t *testing.T) time.Duration {
	threadIDs, err := procfile.ListNumbers("/proc/self/task")
	require.NoError(t, err)
	text, err := procfile.Read(procfile.Path(threadIDs[1], "timerslack_ns"))
	require.NoError(t, err)
	slack, err := time.ParseDuration(strings.TrimSpace(text) + "ns")
	require.NoError(t, err)
	return slack
}

func TestBoostOutlastsAdjust(t *testing.T) {
	initialCount := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(initialCount)
	controller := New()
	isShrunk := func() bool {
		controller.Adjust()
		return runtime.GOMAXPROCS(0) == 1
	}
	require.Eventually(t, isShrunk, 30*time.Second, 10*time.Millisecond)
	require.EqualValues(t, ShortMonitorSlack, readMonitorSlack(t))
	end := controller.Boost()
	controller.Adjust()
	require.EqualValues(t, LongMonitorSlack, readMonitorSlack(t))
	require.Equal(t, max(initialCount, minBoostCount), runtime.GOMAXPROCS(0))
	end()
	require.Eventually(t, isShrunk, 30*time.Second, 10*time.Millisecond)
}
