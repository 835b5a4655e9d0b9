package slots_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/slots"
)

// runWithShortCPU starts with one sandbox of versionA in its first run, which has taken coldTime.
func runWithShortCPU(t *testing.T, coldTime time.Duration, test func(f *fixture, first *slots.Claim[*fakeSandbox], isCPUShort *atomic.Bool)) {
	synctest.Test(t, func(*testing.T) {
		var isCPUShort atomic.Bool
		isCPUShort.Store(true)
		f := newFixture(10, func(config *slots.Config[*fakeSandbox]) {
			config.IsCPUShort, config.MaxColdCount = isCPUShort.Load, 1
			config.GetCPUTime = func(*fakeSandbox) time.Duration { return coldTime }
		})
		defer f.Close()
		test(f, f.claimRestored(1, versionA), &isCPUShort)
	})
}

func TestRunWaitsForAWarmSandboxWhileTheCPUsAreShort(t *testing.T) {
	runWithShortCPU(t, 50*time.Millisecond, func(f *fixture, first *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
		second := f.claimRestored(2, versionA)
		time.Sleep(400 * time.Millisecond)
		first.Free(true)
		require.True(t, isUsed(second))
		time.Sleep(time.Minute)
		require.Equal(t, 1, f.countAlive())
		require.Equal(t, slots.Counts{Running: 1}, f.GetCounts())
	})
}

func TestDeferralIsBoundedByTheCostOfAFirstRun(t *testing.T) {
	for coldTime, expectedDelay := range map[time.Duration]time.Duration{10 * time.Millisecond: 0, 50 * time.Millisecond: 500 * time.Millisecond, time.Minute: time.Second} {
		runWithShortCPU(t, coldTime, func(f *fixture, _ *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
			startedAt := time.Now()
			require.False(t, isUsed(f.claimRestored(2, versionA)))
			require.Equal(t, expectedDelay, time.Since(startedAt))
		})
	}
}

func TestNoRestoreWaitsWithoutAProspectOfAWarmSandboxOrWithAFreeCPU(t *testing.T) {
	runWithShortCPU(t, time.Second, func(f *fixture, _ *slots.Claim[*fakeSandbox], isCPUShort *atomic.Bool) {
		f.claimRestored(2, versionB)
		require.Equal(t, 2, f.countAlive(), "another version")
		f.claimRestored(3, versionA)
		isCPUShort.Store(false)
		time.Sleep(20 * time.Millisecond)
		require.Equal(t, 3, f.countAlive(), "a free CPU")
		isCPUShort.Store(true)
		time.Sleep(3 * time.Second)
		f.claimRestored(4, versionA)
		require.Equal(t, 4, f.countAlive(), "long runs")
	})
}

func TestCancelledDeferredReservationRestoresNothing(t *testing.T) {
	runWithShortCPU(t, time.Second, func(f *fixture, _ *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
		f.Reserve(2, versionA, 0)
		synctest.Wait()
		f.Cancel(2)
		time.Sleep(time.Minute)
		require.Equal(t, 1, f.countAlive())
		require.Equal(t, slots.Counts{Running: 1}, f.GetCounts())
	})
}
