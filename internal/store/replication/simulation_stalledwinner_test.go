package replication

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
)

// The votes of the other stores elect the successor, whose own vote and first entry never reach its disk.
func TestStoreThatIsElectedWhileItsDiskHangsHandsOver(t *testing.T) {
	for groupID, storeCount := range map[uint32]int{1: replicaCount, router.CatalogGroup: controlReplicaCount} {
		runSeeds(t, 2, func(s *simulation, _ uint64) {
			leader, followers := s.startLogTest(storeCount, groupID)
			r, stalled := leader.engine.replicas[groupID], followers[0]
			// Only a follower with the whole log can take over.
			for tickCount := 0; r.getProgress()[stalled.engine.storeID].Match < r.last.index; tickCount++ {
				require.Less(s.t, tickCount, stableTicks, "expected the follower to catch up")
				s.tick()
			}
			stalled.stalledUntil = math.MaxInt
			r.startTransfer(stalled.engine.storeID, "the test moves it")
			r.forwardTransfer()
			for tickCount := 0; !stalled.engine.replicas[groupID].isLeader(); tickCount++ {
				require.Less(s.t, tickCount, diskStallTicks, "expected the stalled store to be elected")
				s.tick()
			}
			for tickCount := 0; s.findServingEngine(groupID) == nil; tickCount++ {
				require.Less(s.t, tickCount, 4*diskStallTicks, "expected another store to lead")
				s.tick()
			}
			stalled.stalledUntil = 0
			s.settle()
		})
	}
}
