package policy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// startBacklog models 12 shards, each of which asks for its first 8 invocations, and again after a refusal. The invocations are due
// one after another, and the result lists their indexes in the order of their credits.
func (w *world) startBacklog(version *wire.Version, class wire.BacklogClass, count int, runTime time.Duration) *[]int {
	shards, started := make([][]int, 12), new([]int)
	for index := range count {
		shard := w.random.IntN(len(shards))
		shards[shard] = append(shards[shard], index)
	}
	var place func(shard, index int)
	placeNext := func(shard int) {
		if len(shards[shard]) > 0 {
			place(shard, shards[shard][0])
			shards[shard] = shards[shard][1:]
		}
	}
	place = func(shard, index int) {
		request := &wire.PlaceRequest{Version: version, BacklogPosition: &wire.BacklogPosition{Class: class, DueUnixNs: int64(index)}}
		w.fleets[shard%storeCount].Place(request, func(response *wire.PlaceResponse) {
			credit := response.GetCredit()
			if credit == nil {
				w.schedule(0, func() { place(shard, index) })
				return
			}
			*started = append(*started, index)
			w.schedule(0, func() { placeNext(shard) })
			w.schedule(commitDelay, func() {
				w.hosts[credit.HostEpoch-1].release(credit, version, runTime/2+time.Duration(w.random.Int64N(int64(runTime))), func() {})
			})
		}, w.now)
	}
	for range 8 {
		for shard := range shards {
			placeNext(shard)
		}
	}
	return started
}

func TestWaitingRequestsOfAllShardsStartInOrder(t *testing.T) {
	w := newWorld(t, 1, 2, 25)
	started := w.startBacklog(newTestVersion("shop"), wire.BacklogClass_BACKLOG_CLASS_REQUEST, 1000, 200*time.Millisecond)
	w.advanceTime(6 * time.Second)
	require.Len(t, *started, 1000)
	for rank, index := range *started {
		require.Less(t, slices.Max((*started)[:rank+1])-index, 150, "invocation %d", index)
	}
}

func TestQueuedEventsShareTheSlotsAndLeaveRoomForArrivals(t *testing.T) {
	w := newWorld(t, 1, 2, 25)
	long, short := newTestVersion("long"), newTestVersion("short")
	w.startBacklog(long, wire.BacklogClass_BACKLOG_CLASS_EVENT, 5000, 400*time.Millisecond)
	w.advanceTime(time.Second)
	require.InDelta(t, 42, w.countRuns(long), 2)
	w.startBacklog(short, wire.BacklogClass_BACKLOG_CLASS_EVENT, 5000, 100*time.Millisecond)
	arrivals := w.startLoad(newTestVersion("shop"), 50, 20*time.Millisecond, 3*time.Second)
	w.advanceTime(3 * time.Second)
	require.InDelta(t, w.countRuns(long), w.countRuns(short), 6)
	require.Zero(t, arrivals.refusedCount)
}

func TestEventsOfMoreFunctionsThanSlotsLeaveRoomForArrivals(t *testing.T) {
	w := newWorld(t, 1, 2, 50)
	var startedLists []*[]int
	for index := range 150 {
		startedLists = append(startedLists, w.startBacklog(newTestVersion(fmt.Sprint(index, "-worker")), wire.BacklogClass_BACKLOG_CLASS_EVENT, 3, time.Second))
	}
	w.advanceTime(100 * time.Millisecond)
	arrivals := w.startLoad(newTestVersion("shop"), 50, 20*time.Millisecond, 3*time.Second)
	w.advanceTime(10 * time.Second)
	require.Zero(t, arrivals.refusedCount)
	for _, started := range startedLists {
		require.Len(t, *started, 3)
	}
}

func TestEventsOfEachFunctionAdvanceBesideAnOverload(t *testing.T) {
	w := newWorld(t, 1, 2, 25)
	arrivals := w.startLoad(newTestVersion("shop"), 1000, 200*time.Millisecond, 10*time.Second)
	w.advanceTime(time.Second)
	var startedLists []*[]int
	for index := range 10 {
		startedLists = append(startedLists, w.startBacklog(newTestVersion(fmt.Sprint(index, "-worker")), wire.BacklogClass_BACKLOG_CLASS_EVENT, 5, 100*time.Millisecond))
	}
	w.advanceTime(8 * time.Second)
	require.Positive(t, arrivals.refusedCount)
	for _, started := range startedLists {
		require.Len(t, *started, 5)
	}
}

func TestUsableSlotsAreThoseThatArrivalsGet(t *testing.T) {
	for _, memoryBytes := range []int{1 << 50, 3 << 29} {
		w, version := newWorld(t, 1, 3, 40), newTestVersion("shop")
		for _, h := range w.hosts {
			h.memoryBytes = memoryBytes
		}
		w.reportAll()
		w.advanceTime(time.Second)
		w.getActiveScheduler().planner.SetFleet([]placement.CellSize{{Name: "cell-0", HostCount: 3, IsActive: true}})
		cell := w.getActiveScheduler().cells["cell-0"]
		usableCount := cell.CountUsableSlots(version, w.now)
		require.Equal(t, usableCount, cell.CountUsableSlots(version, w.now))
		require.InDelta(t, usableCount, w.submitAll(&wire.PlaceRequest{Version: version}, 200).acceptedCount, 1)
	}
}

func TestReservedAndExemptEventsStartWhileTheCPUsAreShort(t *testing.T) {
	w, reserved := newWorld(t, 1, 2, 100), newTestVersion("tickets")
	w.getActiveScheduler().cells["cell-0"].SetReservations(map[string]uint32{reserved.Function: 3}, w.view.Cells())
	w.setCPUQueues(1000, 1000)
	var startedLists []*[]int
	for index := range 10 {
		startedLists = append(startedLists, w.startBacklog(newTestVersion(fmt.Sprint(index, "-worker")), wire.BacklogClass_BACKLOG_CLASS_EVENT, 2, time.Second))
	}
	w.startBacklog(reserved, wire.BacklogClass_BACKLOG_CLASS_EVENT, 10, time.Hour)
	w.advanceTime(400 * time.Millisecond)
	require.Equal(t, 3, w.countRuns(reserved))
	require.Len(t, slices.DeleteFunc(slices.Clone(startedLists), func(started *[]int) bool { return len(*started) == 0 }), 4, "one for each core")

	w.advanceTime(15 * time.Second)
	for _, started := range startedLists {
		require.Len(t, *started, 2)
	}
}
