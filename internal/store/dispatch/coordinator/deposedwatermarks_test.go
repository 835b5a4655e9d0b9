package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The deposed leaders know none of the events, and stale routes lead half of the requests to them.
func TestSerialQueueKeepsItsOrderBesideDeposedLeaders(t *testing.T) {
	t.Parallel()
	const eventCount = 20
	for seed := range uint64(6) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 4, hostCount: 1, slotCount: 4}, 1, 10*time.Millisecond)
		shard := w.findShardWithoutCap()
		deposed := shard.getCurrentLeader()
		shard.replaceLeader(time.Minute)
		deposed.isStopped = true // Submits reach only its successor.
		resumeFunction := queueEventsDuringPause(w, 1, eventCount, 100*time.Millisecond)
		deposed.isStopped = false
		resumeFunction()
		w.advanceTime(2 * time.Minute)
		require.Len(t, w.checker.promotions, eventCount, "seed %d", seed)
		require.Zero(t, measureOvertaking(w.checker.promotions), "seed %d", seed)
	}
}
