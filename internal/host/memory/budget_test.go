package memory

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	capacityMB   = 4800
	initialStall = 80 * time.Millisecond
)

var testVersion = &wire.Version{Function: "f", Config: &wire.FunctionConfig{MemoryMb: 1024}}

// fakeSandbox grows by 1 MB each millisecond up to peakMB, after it has waited initialStall for pages.
type fakeSandbox struct {
	peakMB      int64
	deliveredAt atomic.Pointer[time.Time]
	share       atomic.Value
}

func (s *fakeSandbox) SetMemoryShare(share float64) { s.share.Store(share) }

func (s *fakeSandbox) GetPrivateBytes() int64 {
	if at := s.deliveredAt.Load(); at != nil {
		return min(s.peakMB, 1+max(0, time.Since(*at)-initialStall).Milliseconds()) << 20
	}
	return 1 << 20
}

func (s *fakeSandbox) IsRunnable() bool {
	return s.StallTime() == initialStall && s.GetPrivateBytes() < s.peakMB<<20
}

func (s *fakeSandbox) StallTime() time.Duration {
	if at := s.deliveredAt.Load(); at != nil {
		return min(time.Since(*at), initialStall)
	}
	return 0
}

type fixture struct {
	*Budget
	ctx                                       context.Context
	runningCount, estimateBytes, evictedCount atomic.Int64
	capacityReadCount                         atomic.Int64
}

func runWithBudget(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{ctx: t.Context()}
		f.Budget = New(Config{
			GetCapacity: func(int64) int64 { f.capacityReadCount.Add(1); return capacityMB << 20 }, OnCapacityChange: func() {},
			EvictIdle:  func(count int) { f.evictedCount.Store(int64(count)) },
			OnEstimate: func(estimate *wire.MemoryEstimate) { f.estimateBytes.Store(int64(estimate.Bytes)) },
		})
		go f.Run(t.Context())
		test(t, f)
	})
}

// startRuns starts runs that last until the test or runTime ends. Their sandboxes stay idle afterwards.
func (f *fixture) startRuns(count int, peakMB int64, runTime time.Duration) {
	for range count {
		go func() {
			sandbox := &fakeSandbox{peakMB: peakMB}
			account := f.Open(testVersion, sandbox)
			if account.BeginRun(f.ctx) != nil {
				return
			}
			defer account.EndRun()
			sandbox.deliveredAt.Store(new(time.Now()))
			account.MarkDelivered()
			f.runningCount.Add(1)
			defer f.runningCount.Add(-1)
			select {
			case <-time.After(runTime):
			case <-f.ctx.Done():
			}
		}()
	}
	synctest.Wait()
}

func TestUnmeasuredRunsStartByTheirLimitsAndMeasuredOnesByTheirUse(t *testing.T) {
	for peakMB, expectedCount := range map[int64]int{5: 14, 800: 6} {
		runWithBudget(t, func(t *testing.T, f *fixture) {
			f.startRuns(14, peakMB, time.Hour)
			require.EqualValues(t, 4, f.runningCount.Load())
			time.Sleep(initialStall + time.Duration(peakMB)*time.Millisecond + 4*learningInterval)
			require.EqualValues(t, expectedCount, f.runningCount.Load())

			time.Sleep(time.Minute)
			require.EqualValues(t, expectedCount, f.runningCount.Load())
			require.Equal(t, peakMB<<20, f.estimateBytes.Load())
			require.Equal(t, (capacityMB-2*peakMB)<<20, f.GetFreeBytes(map[*wire.Version]int{testVersion: 2}))
		})
	}
}

func TestAdoptedEstimateReleasesWaitingRunsAndFollowsLaterUse(t *testing.T) {
	runWithBudget(t, func(t *testing.T, f *fixture) {
		f.startRuns(10, 300, time.Hour)
		f.AdoptEstimate(testVersion, 10<<20)
		synctest.Wait()
		require.EqualValues(t, 10, f.runningCount.Load())
		time.Sleep(time.Second)
		require.InEpsilon(t, 300<<20, f.estimateBytes.Load(), 1.0/noticeableDivisor)
	})
}

func TestOneOutlierDoesNotSetTheEstimate(t *testing.T) {
	runWithBudget(t, func(t *testing.T, f *fixture) {
		f.startRuns(100, 5, time.Hour)
		time.Sleep(time.Second)
		f.startRuns(1, 900, time.Hour)
		var sumBytes int64
		for range 100 {
			time.Sleep(sampleInterval)
			sumBytes += f.estimateBytes.Load()
		}
		require.Less(t, sumBytes/100, int64(100<<20))
	})
}

func TestIdleSandboxesMakeRoomForRuns(t *testing.T) {
	runWithBudget(t, func(t *testing.T, f *fixture) {
		f.startRuns(4, 800, time.Second)
		time.Sleep(2 * time.Second)
		require.Zero(t, f.evictedCount.Load())
		f.startRuns(4, 800, time.Hour)
		time.Sleep(2 * learningInterval)
		require.EqualValues(t, 2, f.evictedCount.Load())
	})
}

// Each sandbox is gone by the next sample, as with --no-reuse.
func TestShortRunsDoNotRaiseTheSampleRate(t *testing.T) {
	runWithBudget(t, func(t *testing.T, f *fixture) {
		f.AdoptEstimate(testVersion, 1<<20)
		for range 1000 {
			account := f.Open(testVersion, &fakeSandbox{})
			require.NoError(t, account.BeginRun(f.ctx))
			account.EndRun()
			account.Close()
			time.Sleep(time.Millisecond)
		}
		require.LessOrEqual(t, f.capacityReadCount.Load(), int64(2*time.Second/sampleInterval))
	})
}

func TestLargestFunctionGivesUpTheSharesThatExceedTheCapacity(t *testing.T) {
	runWithBudget(t, func(t *testing.T, f *fixture) {
		beginRun := func(function string, memoryMB uint32) (*Account, *fakeSandbox) {
			sandbox := &fakeSandbox{}
			account := f.Open(&wire.Version{Function: function, Config: &wire.FunctionConfig{MemoryMb: memoryMB}}, sandbox)
			require.NoError(t, account.BeginRun(f.ctx))
			return account, sandbox
		}
		_, large := beginRun("large", capacityMB)
		account, small := beginRun("small", capacityMB/4)
		time.Sleep(time.Second)
		require.Equal(t, []any{0.75, 0.25}, []any{large.share.Load(), small.share.Load()})
		account.EndRun()
		time.Sleep(time.Second)
		require.Equal(t, []any{1.0, 0.0}, []any{large.share.Load(), small.share.Load()})
	})
}

func TestRunThatBeganUnmeasuredTakesNoShareFromLaterRuns(t *testing.T) {
	runWithBudget(t, func(t *testing.T, f *fixture) {
		beginRun := func(function string, peakMB int64) *fakeSandbox {
			sandbox := &fakeSandbox{peakMB: peakMB}
			account := f.Open(&wire.Version{Function: function, Config: &wire.FunctionConfig{MemoryMb: capacityMB}}, sandbox)
			require.NoError(t, account.BeginRun(f.ctx))
			sandbox.deliveredAt.Store(new(time.Now()))
			account.MarkDelivered()
			time.Sleep(time.Duration(peakMB)*time.Millisecond + time.Second)
			return sandbox
		}
		first, second := beginRun("payment", capacityMB/8), beginRun("payment", capacityMB/8)
		beginRun("report", 1)
		require.Equal(t, []any{0.25, 0.125}, []any{first.share.Load(), second.share.Load()})
	})
}
