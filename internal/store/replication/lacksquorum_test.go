package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderAnnouncesALostQuorumBeforeItsTermEnds(t *testing.T) {
	runSeeds(t, 3, func(s *simulation, seed uint64) {
		leader, followers := s.startLogTest(replicaCount, 1)
		lacksQuorum := func(member *simulatedStore) bool {
			return member.engine.announcer.current.Load().announcement.LacksQuorum
		}
		s.setCutAround(leader, seed != 0, seed != 1)
		// A leader that still hears the others may learn of a higher term first.
		for tickCount := 0; !lacksQuorum(leader) && leader.engine.replicas[1].isServing(); tickCount++ {
			require.Less(s.t, tickCount, minQuorumCheckTicks/2)
			s.tick()
			require.False(s.t, lacksQuorum(followers[0]) || lacksQuorum(followers[1]))
		}
		s.heal()
		s.settle()
		require.False(s.t, lacksQuorum(leader))
	})
}
