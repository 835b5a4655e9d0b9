package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// newShopWorld deploys "shop", which sends one Event to testFunction, and returns the catalog of testFunction.
func newShopWorld(t *testing.T, slotCount int) (*world, *simCatalog) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: slotCount}, 0, time.Millisecond)
	w.deployHandlers(map[string]*simHandler{"shop": buildCaller(0, listEvents(testFunction, 1)).setTimer(false)})
	return w, &simCatalog{world: w, version: buildVersion(testFunction, 2, 0)}
}

func (s *simCatalog) setPaused(isPaused bool) {
	s.isPaused = isPaused
	s.propagate(func() {})
	s.world.advanceTime(decisionLimit)
}

func (w *world) requireOrders(orderCount int) {
	w.t.Helper()
	for index := range orderCount {
		reply := w.submitRoot("shop").getLastReply()
		require.Equal(w.t, statusCompleted, reply.GetStatus(), "order %d got %v", index, reply)
	}
}

func TestEventsOfHandlersWaitInTheBacklogOfAPausedFunction(t *testing.T) {
	t.Parallel()
	const orderCount = 2 * longQueueLength
	w, catalog := newShopWorld(t, 8)
	catalog.setPaused(true)
	w.requireOrders(orderCount)
	catalog.version = buildVersion(testFunction, 3, 0)
	catalog.setPaused(true)
	catalog.setPaused(false)
	w.advanceTime(time.Minute)
	generationCounts := map[uint64]int{}
	for key, past := range w.checker.histories {
		if key.Function == testFunction {
			generationCounts[past.result.State.Generation]++
		}
	}
	require.Equal(t, map[uint64]int{3: orderCount}, generationCounts)
}

// The runs of testFunction hang, fail and are retried, and need many times the fleet's slots. It is then paused.
func TestRetriesOfEventsLeaveRoomForTheirSenders(t *testing.T) {
	t.Parallel()
	w, catalog := newShopWorld(t, 8)
	w.failingFunction, w.keptSlotCount = testFunction, 1
	w.runTimes = map[string]time.Duration{testFunction: time.Second}
	w.requireOrders(4 * longQueueLength)

	catalog.version = buildVersion(testFunction, 3, 0)
	catalog.version.Config.AsyncRetryDelayMs = 60_000
	catalog.setPaused(false)
	w.runTimes = nil
	w.requireOrders(2 * longQueueLength)
	catalog.setPaused(true)
	w.advanceTime(2 * time.Minute)
	require.Greater(t, w.countRecords(wire.RecordState_RECORD_STATE_QUEUED), longQueueLength)
	w.requireOrders(1)
	catalog.setPaused(false)
}

func TestRetriesThatFoundNoSlotStartAsFastAsSlotsAllow(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 100}, 0, time.Millisecond)
	w.updateFunction(func(config *wire.FunctionConfig) { config.AsyncRetryDelayMs = 10_000 })
	w.queueShare, w.asyncShare, w.failingFunction = 1, 1, testFunction
	w.submitEvents(500, smallEvent)
	w.advanceTime(5 * time.Second)
	w.asyncShare, w.failingFunction, w.keptSlotCount = 0, "", 100
	w.advanceTime(10 * time.Second)
	require.Equal(t, 500, w.countRecords(wire.RecordState_RECORD_STATE_QUEUED))
	w.keptSlotCount = 0
	w.advanceTime(time.Second)
	require.Zero(t, w.countRecords(wire.RecordState_RECORD_STATE_QUEUED))
}

func TestSenderOfAnEventWaitsAtTwiceTheQuota(t *testing.T) {
	t.Parallel()
	const quotaBytes = 3000
	w, catalog := newShopWorld(t, 8)
	catalog.version.Config.QueueQuotaBytes = quotaBytes
	catalog.setPaused(true)
	w.queueShare = 1
	require.Positive(t, w.submitAndDecide(20, smallEvent)[statusRefused])
	w.queueShare = 0
	w.requireOrders(5)
	var orders []*simRequest
	for range 20 {
		orders = append(orders, w.submitRoot("shop"))
	}
	w.advanceTime(time.Hour)
	_, byteCount := w.shards[0].committed.ledger.MeasureBacklog(testFunction, backlogEvent)
	require.InDelta(t, 2*quotaBytes, byteCount, 300)
	catalog.setPaused(false)
	w.advanceTime(time.Minute)
	require.Equal(t, map[string]int{"": len(orders)}, w.countErrors(orders))
}

func TestRecursiveEventsDoNotWaitForTheirOwnQuota(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 8}, 0, time.Millisecond)
	w.handlers = map[string]*simHandler{testFunction: buildCaller(0, listEvents(testFunction, 12)).limitDepth(3).setTimer(false)}
	w.updateFunction(func(config *wire.FunctionConfig) {
		config.AllowInvoke, config.QueueQuotaBytes = []string{testFunction}, 30_000
	})
	w.sendRequest(ledger.Key{Function: testFunction, InvocationID: "root"}, smallEvent, false)
	w.advanceTime(time.Minute)
	require.Len(t, w.checker.promotions, 12+12*12+12*12*12)
}
