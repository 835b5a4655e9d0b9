package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

const roundTrip = 2 * oneWayDelay

func TestBurstFindsItsCreditsInThePool(t *testing.T) {
	for _, rate := range []float64{500, 50_000} {
		w := newWorld(t, 2, 16, 1000)
		o := w.startLoad(newTestVersion("a"), rate, 100*time.Millisecond, 2*time.Second)
		w.advanceTime(2 * time.Second)
		t.Logf("%v a second: %d of %d waited; %d requests, %d commands, %d reports, %d restores",
			rate, o.waitedCount, o.acceptedCount, w.requestCount, w.commandCount, w.reportCount, w.restoreCount)
		require.Zero(t, o.refusedCount)
		require.Zero(t, w.rejectionCount)
		require.Less(t, o.waitedCount, o.acceptedCount/20)
		require.LessOrEqual(t, o.longestWait, 2*roundTrip)
		require.Less(t, w.commandCount, o.acceptedCount/4, "a reuse needs no command")
		require.Less(t, w.requestCount, 2*storeCount*2*200, "a pool's rounds do not grow with its rate")
	}
}

func TestSequentialClientStaysOnOneSandbox(t *testing.T) {
	w, request, o := newWorld(t, 1, 4, 100), &wire.PlaceRequest{Version: newTestVersion("a")}, newOutcomes()
	o.onComplete = func() { w.schedule(commitDelay, func() { w.submit(request, time.Millisecond, o) }) }
	o.onComplete()
	w.advanceTime(3 * time.Second)
	require.Greater(t, o.completedCount, 200)
	require.Equal(t, 1, w.restoreCount)
}

func TestSpareCreditsStrandNoSlot(t *testing.T) {
	w, version := newWorld(t, 2, 4, 10), newTestVersion("a")
	o := w.startLoad(version, 400, 1000*time.Hour, time.Hour)
	for o.refusedCount == 0 {
		w.advanceTime(time.Millisecond)
	}
	w.advanceTime(commitDelay + 2*roundTrip)
	require.Equal(t, 80, w.countRuns(version))
	require.Equal(t, ReasonNoSlot, o.lastReason)
}

func TestOverloadKeepsGoodputAndLeavesRoomForASecondFunction(t *testing.T) {
	for _, size := range [][3]int{{1, 2, 32}, {1, 8, 100}, {4, 8, 25}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			const runTime, secondFunctionCount = 400 * time.Millisecond, 1000
			w := newWorld(t, size[0], size[1], uint32(size[2]))
			capacity := float64(size[0]*size[1]*size[2]) / runTime.Seconds()
			duration := time.Duration(secondFunctionCount / (capacity / 10) * float64(time.Second))
			heavy := w.startLoad(newTestVersion("heavy"), 10*capacity, runTime, time.Hour)
			w.advanceTime(time.Second)
			initialCount, light := heavy.completedCount, w.startLoad(newTestVersion("light"), capacity/10, runTime, duration)
			w.advanceTime(duration)
			goodput := float64(heavy.completedCount-initialCount+light.completedCount) / duration.Seconds() / capacity
			t.Logf("goodput %.3f, second function %.4f, longest decision %s", goodput, light.getAcceptedShare(), heavy.longestWait)
			require.GreaterOrEqual(t, light.getAcceptedShare(), 0.99)
			require.GreaterOrEqual(t, goodput, 0.9)
			require.LessOrEqual(t, heavy.longestWait, (maxRoundCount+1)*roundTrip)
			require.Zero(t, w.rejectionCount)
		})
	}
}

func TestSecondFunctionInATinyCellGetsMoreThanOneSlot(t *testing.T) {
	w := newWorld(t, 1, 2, 6)
	w.startLoad(newTestVersion("heavy"), 30, 4*time.Second, time.Hour)
	w.advanceTime(time.Second)
	light := w.startLoad(newTestVersion("light"), 10, 60*time.Millisecond, time.Minute)
	w.advanceTime(time.Minute)
	require.Greater(t, light.getAcceptedShare(), 0.8)
}

func TestOverloadedFunctionsConvergeToEqualShares(t *testing.T) {
	w, heavy, light := newWorld(t, 1, 2, 100), newTestVersion("heavy"), newTestVersion("light")
	w.startLoad(heavy, 5000, time.Second, time.Hour)
	w.advanceTime(time.Second)
	w.startLoad(light, 500, time.Second, time.Hour)
	w.advanceTime(5 * time.Second)
	require.InDelta(t, 100, w.countRuns(light), 20)
	require.GreaterOrEqual(t, w.countRuns(heavy)+w.countRuns(light), 185)
}

// The functions ask for 240, 120 and 60 of 96 slots.
func TestThreeOverloadedFunctionsOfASmallCellGetEqualShares(t *testing.T) {
	w, versions := newWorld(t, 1, 2, 48), []*wire.Version{newTestVersion("heavy"), newTestVersion("medium"), newTestVersion("light")}
	for index, version := range versions {
		w.startLoad(version, float64(int(60)>>index), 4*time.Second, time.Hour)
	}
	w.advanceTime(20 * time.Second)
	const sampleCount = 40
	lightCount := 0
	for range sampleCount {
		w.advanceTime(time.Second)
		lightCount += w.countRuns(versions[2])
	}
	knownfailure.Expect(t, "shares are equal only to a step of 20 slots", func(t require.TestingT) { require.InDelta(t, 96/3, lightCount/sampleCount, 4) })
}

func TestReservedSlotsAreKeptAcrossCells(t *testing.T) {
	w, other, reserved := newWorld(t, 3, 2, 5), newTestVersion("other"), newTestVersion("reserved")
	for _, s := range w.schedulers {
		for _, cell := range s.cells {
			cell.SetReservations(map[string]uint32{"reserved": 7}, w.view.Cells())
		}
	}
	for range 3 {
		w.submitAll(&wire.PlaceRequest{Version: other}, 100)
	}
	require.Equal(t, ReasonFairShare, w.submitAll(&wire.PlaceRequest{Version: other, CallDepth: 1}, 1).lastReason)
	require.Equal(t, 30-7, w.countRuns(other))
	require.Equal(t, 7, w.submitAll(&wire.PlaceRequest{Version: reserved}, 7).acceptedCount)
}

// Several functions at each depth take all that they can and never end, as if they waited for their callees.
func TestCallersLeaveSlotsForEveryDeeperCall(t *testing.T) {
	for slots, chainLength := range map[uint32]uint32{2: 2, 4: 4, 5: 4, 24: 4, 40: 6, 120: api.MaxCallChainLength, 1000: api.MaxCallChainLength} {
		w := newWorld(t, 1, 1, slots)
		for depth := range chainLength {
			acceptedCount := 0
			for index := range 3 {
				version := newTestVersion(fmt.Sprintf("%d-%d", depth, index))
				if depth < chainLength-1 {
					version.Config.AllowInvoke = []string{"callee"}
				}
				acceptedCount += w.submitAll(&wire.PlaceRequest{Version: version, CallDepth: depth, Accepted: index == 2}, int(slots)).acceptedCount
			}
			require.Positive(t, acceptedCount, "%d slots, depth %d", slots, depth)
		}
	}
}

func TestMemoryLimitsCredits(t *testing.T) {
	for usedMB, expectedCount := range map[int]int{0: 14, 800: 6, 10: 16, 8000: 1} {
		w := newWorld(t, 1, 1, 40)
		if w.hosts[0].memoryBytes = 5 << 30 * 19 / 20; usedMB > 0 {
			w.hosts[0].usedBytes["a"] = usedMB << 20
		}
		w.reportAll()
		w.advanceTime(10 * time.Second) // The first report counts as freed slots.
		o := w.submitAll(&wire.PlaceRequest{Version: newTestVersion("a")}, 16)
		require.Equal(t, expectedCount, o.acceptedCount, usedMB)
		require.Equal(t, expectedCount < 16, o.lastReason == ReasonNoMemory)
		if expectedCount < 16 {
			require.Equal(t, usedMB == 0, o.lastRetryAfter < maxRetryAfter/2, "only an unmeasured function should return soon")
		}
	}
}

func TestHostShortOfCPUStillTakesARareFunction(t *testing.T) {
	w, frequent := newWorld(t, 1, 1, 1000), &wire.PlaceRequest{Version: newTestVersion("frequent")}
	w.submitAll(frequent, 100)
	w.advanceTime(2 * poolLifetime)
	w.hosts[0].cpuQueueLength, w.hosts[0].cpuQueueLimit = 40, 32
	w.reportAll()
	require.Equal(t, ReasonNoCPU, w.submitAll(frequent, 1).lastReason)
	require.Equal(t, 5, w.submitAll(&wire.PlaceRequest{Version: newTestVersion("rare")}, 5).acceptedCount)
	require.Equal(t, 50, w.submitAll(&wire.PlaceRequest{Version: frequent.Version, Accepted: true}, 50).acceptedCount)
}

func TestAcceptedInvocationsGetTheNextSlots(t *testing.T) {
	w, version := newWorld(t, 1, 1, 2), newTestVersion("a")
	w.submit(&wire.PlaceRequest{Version: version}, time.Hour, newOutcomes())
	w.submit(&wire.PlaceRequest{Version: version}, 100*time.Millisecond, newOutcomes())
	w.advanceTime(20 * time.Millisecond)
	arrivals, reruns := w.startLoad(version, 5000, time.Hour, time.Second), w.submitAll(&wire.PlaceRequest{Version: version, Accepted: true}, 2)
	w.advanceTime(time.Second)
	require.Zero(t, arrivals.acceptedCount)
	require.Equal(t, []int{1, 1}, []int{reruns.acceptedCount, reruns.refusedCount})
}

func TestExcludedHostIsUsedOnlyIfTheCellHasNoOther(t *testing.T) {
	w, version := newWorld(t, 1, 2, 1), newTestVersion("a")
	request := &wire.PlaceRequest{Version: version, Accepted: true, ExcludedAddresses: []string{w.hosts[0].member.Address}}
	o := w.submitAll(request, 2)
	require.Equal(t, map[uint64]int{2: 1}, o.hostCounts)
	s := w.getActiveScheduler()
	s.cells["cell-0"].SetDraining(s.cells["cell-0"].hosts[1], true)
	w.advanceTime(50 * time.Millisecond)
	require.Equal(t, map[uint64]int{1: 1, 2: 1}, o.hostCounts)
}

func TestUnsuitableHostsGetNoCredits(t *testing.T) {
	w, version := newWorld(t, 1, 3, 8), newTestVersion("a")
	version.RequiredCpuFeatures = 0b11
	require.Equal(t, ReasonCPUFeatures, w.submitAll(&wire.PlaceRequest{Version: version}, 1).lastReason)
	w.hosts[1].member.CpuFeatures, w.hosts[2].member.CpuFeatures = 0b11, 0b111
	cell := w.getActiveScheduler().cells["cell-0"]
	cell.SetDraining(cell.hosts[1], true)
	w.reportAll()
	require.Equal(t, map[uint64]int{3: 8}, w.submitAll(&wire.PlaceRequest{Version: version}, 20).hostCounts)
}

func TestSilentHostIsSoonAvoidedButCausesNoRefusal(t *testing.T) {
	w, version := newWorld(t, 1, 2, 200), newTestVersion("a")
	w.startLoad(version, 1000, 10*time.Millisecond, time.Second)
	w.advanceTime(time.Second)
	w.hosts[0].isSilent = true
	w.startLoad(version, 1000, 10*time.Millisecond, 150*time.Millisecond)
	w.advanceTime(150 * time.Millisecond)
	o := w.startLoad(version, 1000, 10*time.Millisecond, time.Second)
	w.advanceTime(time.Second)
	require.Zero(t, o.hostCounts[1])
	require.Zero(t, w.submitAll(&wire.PlaceRequest{Version: version}, 250).refusedCount)
}

func TestSilentSchedulerDelaysOnlyTheFirstDecisions(t *testing.T) {
	w := newWorld(t, 1, 4, 200)
	o := w.startLoad(newTestVersion("a"), 2000, 100*time.Millisecond, 2*time.Second)
	w.advanceTime(time.Second)
	w.getActiveScheduler().isSilent, o.waitedCount = true, 0
	w.advanceTime(2 * time.Second)
	require.Zero(t, o.refusedCount)
	require.LessOrEqual(t, o.longestWait, minFailoverDelay+roundTrip)
	require.Less(t, o.waitedCount, 100)

	for _, s := range w.schedulers {
		s.isSilent = true
	}
	o = w.submitAll(&wire.PlaceRequest{Version: newTestVersion("a")}, 10)
	w.advanceTime(2 * requestTimeout)
	require.Equal(t, 10, o.refusedCount)
	require.Empty(t, o.lastReason)
}

func TestColdVersionStaysInOneCellUntilThatIsBusy(t *testing.T) {
	w, version := newWorld(t, 4, 2, 100), newTestVersion("a")
	countCells := func(o *outcomes) int {
		cells := map[string]bool{}
		for epoch := range o.hostCounts {
			cells[w.hosts[epoch-1].member.Cell] = true
		}
		return len(cells)
	}
	sparse := w.startLoad(version, 2, time.Millisecond, 10*time.Second)
	w.advanceTime(10 * time.Second)
	require.Equal(t, 1, countCells(sparse))
	burst := w.startLoad(version, 2000, time.Hour, 200*time.Millisecond)
	w.advanceTime(time.Second)
	require.Equal(t, 4, countCells(burst))
}

// Whatever the order of events, every request is answered once, one scheduler offers no slot twice, and
// nothing is left behind.
func TestCreditInvariants(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		w, o := newWorld(t, 2, 2, uint32(rapid.SampledFrom([]int{2, 20}).Draw(r, "slots"))), newOutcomes()
		versions := rapid.SampledFrom([]*wire.Version{newTestVersion("a"), newTestVersion("b")})
		submittedCount, hasFailedOver := 0, false
		r.Repeat(map[string]func(*rapid.T){
			"submit": func(r *rapid.T) {
				request := &wire.PlaceRequest{Version: versions.Draw(r, "version"), Accepted: rapid.Bool().Draw(r, "accepted")}
				for range rapid.IntRange(1, 30).Draw(r, "count") {
					submittedCount++
					w.submit(request, time.Duration(w.random.IntN(100))*time.Millisecond, o)
				}
			},
			"advance": func(r *rapid.T) { w.advanceTime(time.Duration(rapid.IntRange(1, 30).Draw(r, "ms")) * time.Millisecond) },
			"fail": func(r *rapid.T) {
				s := rapid.SampledFrom(w.schedulers).Draw(r, "scheduler")
				if s.isSilent, hasFailedOver = true, true; rapid.Bool().Draw(r, "disconnects") {
					w.fleets[0].Disconnect(s.links[0], w.now)
				}
			},
		})
		w.advanceTime(5 * CreditTimeout)
		require.Equal(r, submittedCount, o.acceptedCount+o.refusedCount)
		require.True(r, hasFailedOver || w.rejectionCount == 0)
		for _, fleet := range w.fleets {
			require.Empty(r, fleet.pools)
		}
		for _, s := range w.schedulers {
			for _, cell := range s.cells {
				require.False(r, cell.NeedsTick())
				if cell.RemoveInactive(w.now.Add(2 * memoryEstimateLifetime)); !s.isSilent {
					require.Equal(r, cell.total.slots, cell.total.freeSlots)
					require.Empty(r, cell.shares.functions)
				}
			}
		}
	})
}
