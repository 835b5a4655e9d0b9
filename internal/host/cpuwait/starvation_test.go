package cpuwait_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/cpuwait"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestOnlyAnOverdueRunThatHardlyGetsACPUIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector, totalWait := cpuwait.NewStarvationDetector(3*time.Second), time.Duration(0)
		for index, step := range []struct {
			waitMs    int
			isStarved bool
		}{{1000, false}, {1000, false}, {990, true}, {750, false}, {0, false}, {990, true}} {
			time.Sleep(time.Second)
			totalWait += time.Duration(step.waitMs) * time.Millisecond
			require.Equal(t, step.isStarved, detector.IsStarved(totalWait), "second %d", index+1)
			require.False(t, detector.IsStarved(totalWait))
		}
	})
}

// The kernel reports a wait for another thread of the sandbox as it reports one for another process.
func TestThreadsThatWakeTogetherOnAnIdleHostHaveNoWait(t *testing.T) {
	var waitShare float64
	synctest.Test(t, func(t *testing.T) { waitShare = measureWaitShare(t, []phase{{7, 1, 50, false}, {7, 0, 0, false}}) })
	knownfailure.Expect(t, "a hung handler whose threads wake together times out late", func(t require.TestingT) { require.Less(t, waitShare, 0.05) })
}
