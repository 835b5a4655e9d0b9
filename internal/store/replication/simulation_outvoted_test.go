package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The others cannot reach the floor that its log sets, so only it can be elected. sendRequests checks that it answers no read.
func TestSimulationOfAnOutvotedReplicaWithTheLongestLog(t *testing.T) {
	runSeeds(t, *simulationCount/6, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		s.run(stableTicks)
		leader := s.members[slices.IndexFunc(s.members, func(member *simulatedStore) bool { return member.engine == s.findServingEngine(1) })]
		for range 2 * compactionIntervalTicks { // All replicas apply the same index.
			s.tick()
		}
		s.setCutAround(leader, true, true)
		require.NoError(s.t, leader.groups[1].SubmitBatch([][]byte{append(makeBucketPrefix(0), "uncommitted"...)}, func([]any, error) {}))
		s.runWithoutTicks()
		for _, member := range s.members {
			s.stop(member, true)
		}
		s.dropRecords(leader)
		s.heal()
		for _, member := range s.members {
			s.start(member)
		}
		s.runUntil("the replica learns of the vote before it campaigns", func() bool {
			if leader.engine == nil {
				return false
			}
			r := leader.engine.replicas[1]
			r.election.waitTicks = maxOutageTicks
			return r.isOutvoted(leader.engine.storeID)
		})
		s.settle()
		s.commitWrites(1)
	})
}
