package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func (l *simLeader) CountFreeSlots(*wire.Version) int { return l.world.reportedFreeSlotCount }

func TestArrivalLeavesItsTimeToTheCommitWhileTheFleetHasRoom(t *testing.T) {
	for freeSlotCount, expected := range map[int]statusCounts{maxUnplacedCount: {statusAccepted: 10}, maxUnplacedCount - 1: {0: 10}} {
		w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 4, slotCount: 100}, 0, time.Second)
		w.reportedFreeSlotCount, w.schedulerDelay, w.commitDelay = freeSlotCount, 20*time.Millisecond, 35*time.Millisecond
		require.Equal(t, expected, w.submitAndDecide(10, smallEvent))
	}
}

func TestRefusalOutweighsAReportOfFreeSlots(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Second)
	w.reportedFreeSlotCount = maxUnplacedCount
	require.Equal(t, statusCounts{statusAccepted: 1, statusRefused: 1}, w.submitAndDecide(2, smallEvent))
	w.schedulerDelay = 2 * shortPlacementTimeout
	require.Equal(t, statusCounts{statusRefused: 10}, w.submitAndDecide(10, smallEvent))
}

func TestSimulationWithWrongReportsOfFreeSlots(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/10; seed++ {
		w := newWorld(t, worldConfig{seed: seed, shardCount: 1 + int(seed%4), hostCount: 4, slotCount: 50, maxAttempts: 3}, NewMetrics(nil))
		w.reportedFreeSlotCount, w.schedulerDelay = maxUnplacedCount, shortPlacementTimeout
		w.drawFaultRates()
		w.runLoadUntilQuiescent()
	}
}
