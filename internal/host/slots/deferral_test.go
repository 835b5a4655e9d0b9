package slots_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// runWithShortCPU starts with one sandbox of versionA in its first run, which takes coldTime.
func runWithShortCPU(t *testing.T, coldTime time.Duration, test func(f *fixture, first *slots.Claim[*fakeSandbox], isCPUShort *atomic.Bool)) {
	synctest.Test(t, func(*testing.T) {
		var isCPUShort atomic.Bool
		isCPUShort.Store(true)
		f := newFixture(10, func(config *slots.Config[*fakeSandbox]) {
			config.CountFreeCPUs = func() int {
				if isCPUShort.Load() {
					return 0
				}
				return 1
			}
		})
		defer f.Close()
		first := f.claimRestored(1, versionA)
		f.SetColdTime(versionA, coldTime)
		test(f, first, &isCPUShort)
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
	for coldTime, expectedDelay := range map[time.Duration]time.Duration{10 * time.Millisecond: 0, 30 * time.Millisecond: 600 * time.Millisecond, time.Minute: time.Second} {
		runWithShortCPU(t, coldTime, func(f *fixture, _ *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
			startedAt := time.Now()
			require.False(t, isUsed(f.claimRestored(2, versionA)))
			require.InDelta(t, expectedDelay, time.Since(startedAt), float64(2*time.Millisecond))
		})
	}
}

func TestRootInvocationStartsWithinThePromise(t *testing.T) {
	runWithShortCPU(t, time.Minute, func(f *fixture, _ *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
		startedAt, root := time.Now(), f.Claim(2, versionA)
		root.SetCallDepth(0)
		require.False(t, isUsed(root))
		require.Equal(t, 210*time.Millisecond, time.Since(startedAt))
	})
}

func TestNoRestoreWaitsWithoutAProspectOfAWarmSandboxOrWithAFreeCPU(t *testing.T) {
	runWithShortCPU(t, time.Second, func(f *fixture, _ *slots.Claim[*fakeSandbox], isCPUShort *atomic.Bool) {
		f.claimRestored(2, versionB)
		require.Equal(t, 2, f.countAlive(), "another version")
		f.claimRestored(5, versionB)
		require.Equal(t, 3, f.countAlive(), "a version without short runs")
		f.claimRestored(3, versionA)
		isCPUShort.Store(false)
		time.Sleep(20 * time.Millisecond)
		require.Equal(t, 4, f.countAlive(), "a free CPU")
		isCPUShort.Store(true)
		time.Sleep(3 * time.Second)
		f.claimRestored(4, versionA)
		require.Equal(t, 5, f.countAlive(), "long runs")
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

func TestOneFreeCPUStartsOneRestoreAtATimeWithTheDeepestCallFirst(t *testing.T) {
	runWithShortCPU(t, time.Second, func(f *fixture, _ *slots.Claim[*fakeSandbox], isCPUShort *atomic.Bool) {
		f.claimRestored(2, versionB)
		f.SetColdTime(versionB, time.Second)
		f.Reserve(3, versionA, 0)
		f.Claim(4, versionA).SetCallDepth(0)
		call := f.Claim(5, versionB)
		call.SetCallDepth(1)
		synctest.Wait()
		isCPUShort.Store(false)
		require.False(t, isUsed(call))
		require.Equal(t, 3, f.countAlive())
		queues := f.ListStartQueues()
		require.Len(t, queues, 1)
		require.EqualValues(t, 2, queues[0].Length)
	})
}

func TestQueueLimitFollowsTheRateAtWhichSandboxesBecomeFree(t *testing.T) {
	runWithShortCPU(t, time.Second, func(f *fixture, running *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
		running.Free(true)
		running = f.claimRestored(2, versionA)
		f.claimRestored(3, versionA) // This first run never ends.
		for id := range uint64(1000) {
			next := f.Claim(4+id, versionA)
			time.Sleep(time.Millisecond)
			running.Free(true)
			running = next
		}
		f.Claim(2000, versionA)
		require.InDelta(t, 150, f.ListStartQueues()[0].Limit, 5)
		require.Equal(t, 2, f.countAlive())
	})
}

func TestWarmSandboxGoesBeforeAFreshOne(t *testing.T) {
	runWithShortCPU(t, 0, func(f *fixture, first *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
		f.Reserve(2, versionA, 0)
		synctest.Wait()
		first.Free(true)
		second := f.claimRestored(2, versionA)
		require.True(t, isUsed(second), "although a fresh one is reserved")
		f.Reserve(3, versionA, 0)
		second.Free(true)
		f.Cancel(3)
		require.True(t, isUsed(f.claimRestored(4, versionA)), "although a fresh one has become idle later")
		require.Equal(t, slots.Counts{Running: 1, Idle: 1}, f.GetCounts())
	})
}

func TestExchangedSandboxStaysWarm(t *testing.T) {
	runWithShortCPU(t, 0, func(f *fixture, first *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
		first.Free(true)
		replay := f.claimRestored(2, versionA)
		require.True(t, replay.ExchangeSandbox())
		require.False(t, isUsed(replay))
		require.True(t, isUsed(f.claimRestored(3, versionA)))
	})
}

// Only a start queue lets the scheduler refuse the arrivals behind it, and the host knows no cost while the first runs wait for pages.
// See journal/cpu-overload.md.
func TestSurgeOfAFunctionWithoutAFinishedRunIsReportedWhileTheCPUsAreShort(t *testing.T) {
	var queues []*wire.StartQueue
	runWithShortCPU(t, 0, func(f *fixture, _ *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
		for id := range uint64(9) {
			require.NotNil(t, f.Claim(id+2, versionA))
		}
		synctest.Wait()
		queues = f.ListStartQueues()
	})
	knownfailure.Expect(t, "a function without a finished run starts late under overload", func(t require.TestingT) { require.NotEmpty(t, queues) })
}

// The calls of an overloaded checkout wait like this, most of all when a host's loss has taken their warm sandboxes.
func TestCallStartsWithinThePromisedTimeWhileTheCPUsAreShort(t *testing.T) {
	var waitTime time.Duration
	runWithShortCPU(t, 40*time.Millisecond, func(f *fixture, _ *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
		call, claimedAt := f.Claim(2, versionA), time.Now()
		call.SetCallDepth(1)
		isUsed(call)
		waitTime = time.Since(claimedAt)
	})
	require.Less(t, waitTime, 300*time.Millisecond)
}

func TestSlowRestoreAfterAWaitForAWarmSandboxStartsWithinThePromise(t *testing.T) {
	const restoreTime = 120 * time.Millisecond // On saturated CPUs.
	var startTime time.Duration
	runWithShortCPU(t, 40*time.Millisecond, func(f *fixture, _ *slots.Claim[*fakeSandbox], _ *atomic.Bool) {
		f.restoreTime = restoreTime
		root, claimedAt := f.Claim(2, versionA), time.Now()
		root.SetCallDepth(0)
		isUsed(root)
		startTime = time.Since(claimedAt)
	})
	require.GreaterOrEqual(t, startTime, restoreTime)
	knownfailure.Expect(t, "an overloaded checkout starts late", func(t require.TestingT) { require.Less(t, startTime, 300*time.Millisecond) })
}
