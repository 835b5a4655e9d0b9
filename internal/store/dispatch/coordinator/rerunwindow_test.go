package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// One shard of the national sale has 2,400 runs in the lost zone, and a third of a store that commits 25,000 commands a second.
func TestArrivalsAreDecidedInTimeWhileALostZoneIsRerun(t *testing.T) {
	const runCount, arrivalCount, gatewayTimeout = 7200, 25, 35 * time.Millisecond
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 3, slotCount: runCount}, 0, time.Minute)
	require.Equal(t, statusCounts{statusAccepted: runCount}, w.submitAndDecide(runCount, smallEvent))
	w.advanceTime(time.Second)
	require.InDelta(t, runCount/3, w.hosts[0].runningCount, runCount/20)

	w.commitDelay, w.commitCost = 5*time.Millisecond, 120*time.Microsecond
	w.crashHost(0, 0, 10*time.Minute)
	const batchCount = 30
	for range batchCount {
		requests := w.submitEvents(arrivalCount, smallEvent)
		w.advanceTime(gatewayTimeout)
		for _, request := range requests {
			require.Equal(t, statusAccepted, request.getLastReply().GetStatus())
		}
	}
	w.advanceTime(gatewayTimeout)
	require.Equal(t, runCount+batchCount*arrivalCount, w.hosts[1].runningCount+w.hosts[2].runningCount, "runs 1.1 s after the loss")
}

func TestRerunsThatGetNoAnswerDoNotHoldTheWindow(t *testing.T) {
	const runCount = 4 * maxActiveRerunCount
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: runCount}, 0, time.Minute)
	require.Equal(t, statusCounts{statusAccepted: runCount}, w.submitAndDecide(runCount, smallEvent))
	w.schedulerDelay = time.Second
	w.crashHost(0, 0, time.Second)
	w.advanceTime(5 * rerunPlacementTimeout)
	require.Empty(t, w.shards[0].getCurrentLeader().coordinator.reruns.waiters)
	w.schedulerDelay = 0
}

func TestSimulationWithOneRerunAtATime(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/10; seed++ {
		w := newWorld(t, worldConfig{seed: seed, shardCount: 1 + int(seed%4), hostCount: 4, slotCount: 50, maxAttempts: 3, maxActiveRerunCount: 1}, NewMetrics(nil))
		w.drawFaultRates()
		w.runLoadUntilQuiescent()
	}
}
