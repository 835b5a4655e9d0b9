package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestDemandCountsTheInvocationsThatCouldUseASlot(t *testing.T) {
	t.Parallel()
	const slotCount = 4
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: slotCount, headLength: 32}, 0, time.Millisecond)
	requireDemand := func(runningCount, waitingCount uint64) {
		t.Helper()
		w.advanceTime(time.Second)
		demand := w.shards[0].getCurrentLeader().coordinator.describeSlotDemands()[testFunction]
		require.Equal(t, []uint64{runningCount, waitingCount}, []uint64{demand.RunningCount, demand.WaitingCount})
	}
	w.updateFunction(func(config *wire.FunctionConfig) { config.QueueTimeoutMs, config.AsyncRetryDelayMs = 60_000, 600_000 })
	w.queueShare, w.asyncShare, w.failingFunction = 1, 1, testFunction
	w.submitEvents(10, smallEvent)
	w.advanceTime(time.Second)
	w.asyncShare, w.failingFunction, w.maxDelay = 0, "", 50*time.Minute
	w.submitEvents(3, smallEvent)
	requireDemand(0, 0)

	w.queueShare, w.maxDelay, w.runTimes = 0, 0, map[string]time.Duration{testFunction: 10 * time.Second}
	w.submitEvents(200, smallEvent)
	requireDemand(slotCount, 200-slotCount)
	w.queueShare = 1
	w.submitEvents(20, smallEvent)
	requireDemand(slotCount, 220-slotCount)

	catalog := &simCatalog{world: w, version: w.shards[0].committed.ledger.GetVersion(testFunction)}
	catalog.setPaused(true)
	requireDemand(slotCount, 0)
	catalog.setPaused(false)
}
