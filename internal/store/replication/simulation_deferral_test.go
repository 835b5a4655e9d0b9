package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
)

// runWithoutTicks lets every store work and exchange frames, while no time passes.
func (s *simulation) runWithoutTicks() {
	for range 100 {
		for _, member := range s.members {
			member.applyStalledUntil = s.tickCount
			s.runStore(member, false)
		}
		s.deliverFrames()
	}
}

func TestSimulationOfADeferredFollower(t *testing.T) {
	runSeeds(t, *simulationCount/6, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		s.run(stableTicks)
		s.runWithoutTicks()
		e := s.findServingEngine(1)
		leader := e.replicas[1]
		e.rounds.commitTime = maxHedgeDelay / 2
		leader.selectDeferredFollower()
		require.Equal(s.t, raft.None, leader.deferral.deferredID, "slow commits leave no time for a hedge")
		e.rounds.commitTime = 0
		leader.selectDeferredFollower()
		s.runWithoutTicks()
		require.NotEqual(s.t, raft.None, leader.deferral.deferredID)
		var prompt, deferred *simulatedStore
		for _, member := range s.members {
			switch member.engine.storeID {
			case leader.deferral.promptID:
				prompt = member
			case leader.deferral.deferredID:
				deferred = member
			}
		}
		commitCount, firstIndex := 0, leader.last.index
		submit := func() {
			require.NoError(s.t, leader.leadership.group.SubmitBatch([][]byte{append(makeBucketPrefix(0), "key"...)}, func(_ []any, err error) {
				require.NoError(s.t, err)
				commitCount++
			}))
			s.runWithoutTicks()
		}

		for range 3 {
			submit()
		}
		require.Equal(s.t, 3, commitCount)
		require.Equal(s.t, firstIndex, deferred.engine.replicas[1].last.index)
		require.Len(s.t, leader.deferral.append.Entries, 3)

		s.setCutAround(prompt, true, true)
		submit()
		require.Equal(s.t, 3, commitCount)
		e.hedge()
		s.runWithoutTicks()
		require.Equal(s.t, 4, commitCount)
		submit()
		require.Equal(s.t, 5, commitCount, "the followers have changed roles")
	})
}
