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
			stalled := followers[0]
			stalled.stalledUntil = math.MaxInt
			leader.engine.replicas[groupID].startTransfer(stalled.engine.storeID, "the test moves it")
			leader.engine.replicas[groupID].forwardTransfer()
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
