package cpuwait_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/cpuwait"
	"github.com/burst-runtime/burst/internal/host/threadstate"
)

// phase is a constant state of a simulated sandbox.
type phase struct {
	milliseconds               int
	runningCount, waitingCount time.Duration
	isOtherStall               bool
}

const simulatedMilliseconds = 10_000

// measureWaitShare repeats phases, with a sample every 10 ms. As in the kernel, queue time appears when a thread runs.
func measureWaitShare(t *testing.T, phases []phase) float64 {
	threads := threadstate.Sample{Times: threadstate.Times{RunTime: time.Hour, QueueTime: time.Hour}}
	var meter cpuwait.Meter
	var otherStall, unreportedQueueTime, total time.Duration
	meter.Start(0, func() threadstate.Sample { return threads }, func() time.Duration { return otherStall })
	for elapsed, index := 0, 0; elapsed < simulatedMilliseconds; index++ {
		current := phases[index%len(phases)]
		for range current.milliseconds {
			threads.IsRunnable = current.runningCount+current.waitingCount > 0
			if elapsed%10 == 0 {
				require.GreaterOrEqual(t, meter.GetTotal(), total)
				total = meter.GetTotal()
			}
			time.Sleep(time.Millisecond)
			elapsed++
			threads.RunTime += current.runningCount * time.Millisecond
			if unreportedQueueTime += current.waitingCount * time.Millisecond; current.runningCount > 0 {
				threads.QueueTime, unreportedQueueTime = threads.QueueTime+unreportedQueueTime, 0
			}
			if current.isOtherStall {
				otherStall += time.Millisecond
			}
		}
	}
	return float64(meter.GetTotal().Milliseconds()) / simulatedMilliseconds
}

func TestOnlyWaitsForOtherProcessesAreMeasured(t *testing.T) {
	for name, test := range map[string]struct {
		phases        []phase
		expectedShare float64
	}{
		"spins":                              {[]phase{{1, 1, 0, false}}, 0},
		"sleeps":                             {[]phase{{1, 0, 0, false}}, 0},
		"competes with itself":               {[]phase{{1, 1, 50, false}}, 0},
		"competes with itself, then sleeps":  {[]phase{{1000, 1, 50, false}, {9000, 0, 0, false}}, 0},
		"sleeps, then competes with itself":  {[]phase{{9000, 0, 0, false}, {1000, 1, 50, false}}, 0},
		"wakes its threads together":         {[]phase{{1, 1, 200, false}, {100, 0, 0, false}}, 0.01},
		"shares a CPU":                       {[]phase{{3, 0, 1, false}, {3, 1, 0, false}}, 0.5},
		"shares a CPU with many own threads": {[]phase{{3, 0, 8, false}, {3, 1, 7, false}}, 0.5},
		"waits for several samples":          {[]phase{{45, 0, 1, false}, {3, 1, 0, false}}, 0.94},
		"waits, runs and sleeps":             {[]phase{{7, 0, 1, false}, {7, 1, 0, false}, {7, 0, 0, false}}, 0.33},
		"never runs":                         {[]phase{{1, 0, 1, false}}, 1},
		"waits during another stall":         {[]phase{{4, 0, 1, true}, {4, 0, 1, false}, {2, 1, 0, false}}, 0.4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { require.InDelta(t, test.expectedShare, measureWaitShare(t, test.phases), 0.015) })
		})
	}
}

func TestShortRunIsNotSampled(t *testing.T) {
	var meter cpuwait.Meter
	require.Zero(t, meter.GetTotal())
	sampleCount := 0
	meter.Start(time.Hour, func() threadstate.Sample { sampleCount++; return threadstate.Sample{} }, func() time.Duration { return 0 })
	require.Zero(t, meter.GetTotal())
	require.Zero(t, sampleCount)
}

func TestKernelWithoutSchedstatHasNoWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter cpuwait.Meter
		meter.Start(0, func() threadstate.Sample { return threadstate.Sample{IsRunnable: true} }, func() time.Duration { return 0 })
		for range 3 {
			require.Zero(t, meter.GetTotal())
			time.Sleep(time.Second)
		}
	})
}

func TestThreadDelayIsTheWorstIntervalBeyondRoutineWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		threads := threadstate.Sample{Times: threadstate.Times{RunTime: time.Second, QueueTime: time.Minute}}
		var meter cpuwait.Meter
		meter.Start(0, func() threadstate.Sample { return threads }, func() time.Duration { return 0 })
		meter.GetTotal()
		spin := func(secondCount int, queueTime time.Duration) {
			for range secondCount {
				time.Sleep(time.Second)
				threads.Add(threadstate.Times{RunTime: time.Second, QueueTime: queueTime})
				require.Zero(t, meter.GetTotal())
			}
		}
		spin(100, 90*time.Millisecond)
		require.Zero(t, meter.GetThreadDelay(false))
		spin(2, 250*time.Millisecond)
		spin(100, 0)
		require.Equal(t, 300*time.Millisecond, meter.GetThreadDelay(false))
		require.Equal(t, 49200*time.Millisecond, meter.GetThreadDelay(true))
	})
}

// The kernel shows a thread that spins on sched_yield beside a busy one as always waiting. The limit holds even if its yields stay enabled.
func TestHandlerThatYieldsItsCPUTimesOutAtTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		startedAt := time.Now()
		var meter cpuwait.Meter
		meter.Start(0, func() threadstate.Sample {
			return threadstate.Sample{IsRunnable: true, Times: threadstate.Times{RunTime: time.Second, QueueTime: time.Since(startedAt)}}
		}, func() time.Duration { return 0 })
		for time.Since(startedAt)-meter.GetExtension(timeout) < timeout && time.Since(startedAt) < time.Hour {
			time.Sleep(timeout / 10)
		}
		require.Equal(t, time.Minute+17*timeout, time.Since(startedAt))
	})
}

func TestSleepIsRarelySampledAndHidesNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		threads, sampleCount := threadstate.Sample{Times: threadstate.Times{RunTime: time.Second}}, 0
		var meter cpuwait.Meter
		meter.SkipSamplesDuringSleep(300*time.Millisecond, func() time.Duration { return threads.RunTime })
		meter.Start(0, func() threadstate.Sample { sampleCount++; return threads }, func() time.Duration { return 0 })
		for index := range 50 {
			threads.IsRunnable = index >= 35
			require.Zero(t, meter.GetTotal())
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(t, 2, sampleCount)
		threads.Add(threadstate.Times{RunTime: time.Millisecond, QueueTime: 149 * time.Millisecond})
		require.Equal(t, 149*time.Millisecond, meter.GetTotal())
	})
}

func TestFirstAndLastSampleReadNoStatesAndHideNoWait(t *testing.T) {
	for name, test := range map[string]struct {
		isStarved    bool
		expectedWait time.Duration
	}{"sleeps": {false, 0}, "gets no CPU": {true, 100 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			threads, stateCount := threadstate.Sample{IsRunnable: test.isStarved, Times: threadstate.Times{RunTime: time.Second}}, 0
			var meter cpuwait.Meter
			meter.SkipSamplesDuringSleep(300*time.Millisecond, func() time.Duration { return threads.RunTime })
			meter.OmitStatesAtTheEnds(func() threadstate.Times { return threads.Times })
			meter.Start(0, func() threadstate.Sample { stateCount++; return threads }, func() time.Duration { return 0 })
			require.Zero(t, meter.GetTotal(), name)
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, test.expectedWait, meter.GetTotal(), name)

			time.Sleep(50 * time.Millisecond)
			threads.Add(threadstate.Times{RunTime: time.Millisecond, QueueTime: test.expectedWait + 40*time.Millisecond})
			meter.RecordEnd()
			require.Equal(t, test.expectedWait+40*time.Millisecond, meter.GetTotal(), name)
			require.Equal(t, 1, stateCount, name)
		})
	}
}
