package coordinator

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/ledger"
)

// The owner of the cap continues from a state without its grants, while the other shards use theirs or keep them idle.
func TestCapHoldsAfterItsOwnerHasLostGrants(t *testing.T) {
	t.Parallel()
	const maxConcurrency = 3
	for seed := range uint64(12) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 4, hostCount: 1, slotCount: 100}, maxConcurrency, 200*time.Millisecond)
		w.clusterVersion = []uint32{clusterversion.V7, clusterversion.V8}[seed%2]
		owner := w.findShard(ledger.Key{Function: testFunction})
		olderState, idCount := maps.Clone(owner.committed.state), 0
		submitFor := func(duration time.Duration, isOwner bool) (peakCount int) {
			for endTime := w.now + duration; w.now < endTime; w.advanceTime(2 * time.Millisecond) {
				idCount++
				if key := (ledger.Key{Function: testFunction, InvocationID: fmt.Sprint(idCount)}); (w.findShard(key) == owner) == isOwner {
					w.sendRequest(key, smallEvent, true)
				}
				peakCount = max(peakCount, w.hosts[0].runningCount)
			}
			return peakCount
		}
		submitFor(w.drawDelay(400*time.Millisecond), false)

		owner.replaceLeader(0)
		owner.committed.state, owner.lossTerm = olderState, uint64(len(owner.leaders)+1)
		require.NoError(t, owner.committed.ledger.Load(olderState))
		owner.replaceLeader(0)
		require.LessOrEqual(t, submitFor(400*time.Millisecond, false), maxConcurrency, "seed %d", seed)
		w.advanceTime(time.Second)
		require.Equal(t, maxConcurrency, submitFor(400*time.Millisecond, true), "seed %d", seed)
		require.Equal(t, w.clusterVersion == clusterversion.V7, owner.getCurrentLeader().coordinator.mayLackGrants(testFunction), "seed %d", seed)
	}
}
