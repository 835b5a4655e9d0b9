package replication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
)

// commitWrites runs until the shard has acknowledged further writes.
func (s *simulation) commitWrites(shard uint32) {
	keyCount := len(s.acknowledgedKeys[shard])
	s.runUntil("the shard commits", func() bool { return len(s.acknowledgedKeys[shard]) > keyCount+2 })
}

// acceptQuorumLoss sends the request to every running store, and returns the groups that they have accepted.
func (s *simulation) acceptQuorumLoss() (acceptedIDs []uint32) {
	for _, member := range s.members {
		if member.engine != nil {
			acceptedIDs = append(acceptedIDs, member.engine.acceptQuorumLoss(listGroupIDs(simulatedShardCount))...)
		}
	}
	return acceptedIDs
}

func TestSimulationOfAShardThatKeepsOneLaggingReplica(t *testing.T) {
	runSeeds(t, *simulationCount/2, func(s *simulation, seed uint64) {
		s.startSettled([]int{3, 4, 6}[seed%3])
		require.Empty(s.t, s.acceptQuorumLoss(), "every group is intact")
		stores := s.listPlacedMembers(1)
		survivor, lost := stores[0], stores[1:]
		if s.random.IntN(2) == 0 {
			s.stop(survivor, false)
		}
		s.setCutAround(survivor, true, true)
		s.run(maxOutageTicks)
		s.commitWrites(1)
		term := lost[0].engine.replicas[1].getTerm()
		s.wipeTogether(lost)
		s.stop(survivor, false)
		s.heal()
		s.startGradually(s.shuffleMembers())
		s.requireLost(1, fmt.Sprintf("most replicas of .*shards 1.* are lost, and those on .*store-%d.* may lack acknowledged writes.*`burst accept-loss [a-z ]*1", survivor.index))

		if seed%2 == 0 { // One disk returns, so no write is lost.
			s.stop(lost[0], false)
			lost[0].disk = s.oldDisks[lost[0].index][0]
			s.start(lost[0])
		} else {
			clear(s.acknowledgedKeys[:])
			require.Contains(s.t, s.acceptQuorumLoss(), uint32(1))
			s.run(s.random.IntN(12))
			s.stop(lost[0], false)
			s.start(lost[0])
			s.runUntil("the groups serve again", func() bool { s.acceptQuorumLoss(); return s.isSettled() })
			require.Greater(s.t, survivor.engine.replicas[1].getTerm(), term+LossTermStep/2)
		}
		s.settle()
		s.commitWrites(1)
		require.Empty(s.t, survivor.engine.makeStatus().Losses)
		clear(s.oldDisks[:])
		s.runFaults(simulatedFaultCount / 4)
	})
}

// loseQuorum wipes two replicas of shard 1, and returns once both await the acceptance of the loss.
func (s *simulation) loseQuorum() (survivor *simulatedStore, lost []*simulatedStore) {
	stores := s.listPlacedMembers(1)
	survivor, lost = stores[0], stores[1:]
	s.wipeTogether(lost)
	s.startGradually(lost)
	s.runUntil("both empty replicas await the acceptance", func() bool {
		return !slices.ContainsFunc(lost, func(store *simulatedStore) bool {
			return store.engine == nil || !store.engine.replicas[1].awaitsAcceptedLoss()
		})
	})
	clear(s.acknowledgedKeys[:])
	return survivor, lost
}

func TestSimulationOfAnAcceptedLossThatIsRepeatedAtEveryTick(t *testing.T) {
	runSeeds(t, *simulationCount/12, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		s.loseQuorum()
		require.Contains(s.t, s.acceptQuorumLoss(), uint32(1))
		s.runUntil("the groups serve again", func() bool {
			require.Contains(s.t, s.acceptQuorumLoss(), uint32(1), "tick %d: a repeat is refused", s.tickCount)
			return s.isSettled()
		})
		s.commitWrites(1)
	})
}

// The earlier acceptance must not count as one of the loss of all replicas, which AcceptLoss would then not pass on to the directory.
func TestSimulationOfASurvivorThatIsLostAfterTheAcceptance(t *testing.T) {
	runSeeds(t, *simulationCount/12, func(s *simulation, _ uint64) {
		s.startSettled(simulatedStoreCount)
		survivor, _ := s.loseQuorum()
		require.Contains(s.t, s.acceptQuorumLoss(), uint32(1))
		s.wipeTogether([]*simulatedStore{survivor})
		s.start(survivor)
		s.run(stableTicks)
		s.requireLost(1, "every replica of shards 1 is lost")
		require.NotContains(s.t, s.acceptQuorumLoss(), uint32(1))
		s.acknowledgedKeys[1] = slices.Clone(foundingKeys)
		s.runUntil("the shard serves again", func() bool { s.requestAcceptedLoss(1); return s.isSettled() })
		s.commitWrites(1)
	})
}

// No schedule of emptied disks loses an acknowledged write. sendRequests checks every read.
func TestSimulationOfDisksThatAreEmptiedAtAnyTime(t *testing.T) {
	runSeeds(t, *simulationCount, func(s *simulation, seed uint64) {
		s.startSettled([]int{3, 3, 4, 5}[seed%4])
		for range simulatedFaultCount / 2 {
			order := s.shuffleMembers()
			s.setCutAround(order[0], true, true)
			if s.random.IntN(4) == 0 && s.members[0].engine != nil {
				s.grow()
			}
			s.runBriefly()
			for _, store := range order[1 : 2+s.random.IntN(2)] {
				s.wipeTogether([]*simulatedStore{store})
				if s.random.IntN(2) == 0 {
					s.heal()
				}
				s.start(store)
				s.runBriefly()
			}
			s.heal()
			s.run(s.random.IntN(4 * maxOutageTicks))
		}
	})
}

func TestSimulationOfAControlGroupThatLosesAMinority(t *testing.T) {
	runSeeds(t, *simulationCount/12, func(s *simulation, _ uint64) {
		s.startSettled(5)
		stores := s.listPlacedMembers(router.CatalogGroup)[:2]
		s.wipeTogether(stores)
		s.startGradually(stores)
		s.runUntil("both replicas catch up without an operator", func() bool {
			return !slices.ContainsFunc(stores, func(store *simulatedStore) bool {
				return store.engine == nil || !store.engine.replicas[router.CatalogGroup].isRecovered()
			})
		})
	})
}
