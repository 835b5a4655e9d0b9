package replication

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/router"
)

// foundingKeys are the result of Config.ListFoundingCommands.
var foundingKeys = [][]byte{append(makeBucketPrefix(0), "founding-1"...), append(makeBucketPrefix(0), "founding-2"...)}

func (s *simulation) startSettled(storeCount int) {
	for len(s.stores) < storeCount {
		s.addStore()
	}
	s.setMembers(slices.Clone(s.stores[:storeCount]))
	for _, member := range s.members {
		s.start(member)
	}
	s.settle()
	s.run(maxOutageTicks)
}

// listPlacedMembers returns the members that hold a replica of the group, in random order.
func (s *simulation) listPlacedMembers(groupID uint32) []*simulatedStore {
	placement := s.members[0].engine.replicas[groupID].getPlacement()
	return slices.DeleteFunc(s.shuffleMembers(), func(member *simulatedStore) bool { return !slices.Contains(placement, member.engine.storeID) })
}

// wipeTogether stops stores at once, and keeps a copy of each disk in oldDisks.
func (s *simulation) wipeTogether(stores []*simulatedStore) {
	for _, store := range stores {
		s.logf("store-%d is wiped", store.index)
		s.stop(store, false)
		s.copyDisk(store)
		store.disk = vfs.NewCrashableMem()
	}
}

func (s *simulation) startGradually(stores []*simulatedStore) {
	for _, store := range stores {
		s.start(store)
		s.runBriefly()
	}
}

func (s *simulation) findServingEngine(groupID uint32) *engine {
	for _, member := range s.members {
		if member.engine != nil && member.engine.replicas[groupID].isServing() {
			return member.engine
		}
	}
	return nil
}

// requireLost checks that the group gets no leader, and that the status of every store has the expected text.
func (s *simulation) requireLost(groupID uint32, expected string) {
	for range 2 * stableTicks {
		s.run(1)
		require.Nil(s.t, s.findServingEngine(groupID), "tick %d: the lost group %d has a leader", s.tickCount, groupID)
	}
	for _, member := range s.members {
		require.Regexp(s.t, expected, strings.Join(member.engine.makeStatus().Losses, "\n"))
	}
}

// requestAcceptedLoss returns the code of the directory leader's answer.
func (s *simulation) requestAcceptedLoss(shards ...uint32) codes.Code {
	s.runUntil("the directory group has a leader", func() bool {
		s.acceptQuorumLoss()
		return s.findServingEngine(router.DirectoryGroup) != nil
	})
	_, err := s.findServingEngine(router.DirectoryGroup).submitAcceptedLoss(shards)
	return status.Code(err)
}

// acceptLoss repeats the request, also after its success, while one of stores crashes.
func (s *simulation) acceptLoss(shard uint32, stores []*simulatedStore) {
	s.acknowledgedKeys[shard] = slices.Clone(foundingKeys)
	s.requestAcceptedLoss(shard)
	s.run(s.random.IntN(12))
	s.stop(stores[0], false)
	s.runBriefly()
	s.start(stores[0])
	s.runUntil("the shard serves again", func() bool {
		s.acceptQuorumLoss()
		s.requestAcceptedLoss(shard)
		return s.isSettled()
	})
	s.commitWrites(shard)
}

// The empty stores report the shard's loss at once, and that of the directory's quorum only after their polls.
func TestSimulationOfTheRemedyWhileLossesAreReported(t *testing.T) {
	runSeeds(t, *simulationCount/6, func(s *simulation, _ uint64) {
		s.startSettled(simulatedStoreCount)
		stores, directoryStores := s.listPlacedMembers(1), s.listPlacedMembers(router.DirectoryGroup)
		for len(subtract(directoryStores, stores)) > controlReplicaCount/2 {
			stores = append(stores, subtract(directoryStores, stores)[0])
		}
		s.wipeTogether(stores)
		for _, store := range stores {
			s.start(store)
		}
		command := regexp.MustCompile("every replica of shards.*`(burst accept-loss .*)`")
		s.runUntil("every store names the command", func() bool {
			count := 0
			for _, member := range s.members {
				if member.engine == nil {
					continue
				}
				if match := command.FindStringSubmatch(strings.Join(member.engine.makeStatus().Losses, "\n")); match != nil {
					require.Contains(s.t, match[1], "directory", "tick %d", s.tickCount)
					count++
				}
			}
			return count == len(s.members)
		})
	})
}

func TestSimulationOfAShardThatLosesAllReplicas(t *testing.T) {
	runSeeds(t, *simulationCount/4, func(s *simulation, seed uint64) {
		// After growth the directory is not the first one, and former replicas remember configurations.
		for s.startSettled([]int{6, 7, 4}[seed%3]); len(s.members) < simulatedStoreCount; s.settle() {
			s.grow()
		}
		shard := 1 + s.random.Uint32N(simulatedShardCount)
		require.Equal(s.t, codes.FailedPrecondition, s.requestAcceptedLoss(shard), "the shard is intact")
		for range 2 {
			s.run(stableTicks) // Former replicas are deleted by then.
			stores, term := s.listPlacedMembers(shard), s.members[0].engine.makeStatus().Groups[shard-1].Term
			s.wipeTogether(stores)
			s.run(s.random.IntN(2) * (simulatedDeadTicks + 150))
			s.startGradually(stores)
			s.requireLost(shard, fmt.Sprintf("every replica of shards %d is lost.*`burst accept-loss [a-z ]*%[1]d`", shard))
			s.acceptLoss(shard, s.listPlacedMembers(shard))
			require.Greater(s.t, s.listPlacedMembers(shard)[0].engine.replicas[shard].getTerm(), term)
			require.Empty(s.t, s.members[0].engine.makeStatus().Losses)
		}
		clear(s.oldDisks[:])
		s.runFaults(simulatedFaultCount / 4)
	})
}

func TestSimulationOfALostShardWhoseDiskReturns(t *testing.T) {
	runSeeds(t, *simulationCount/6, func(s *simulation, seed uint64) {
		s.startSettled(simulatedStoreCount)
		leader, stores := s.findServingEngine(1), s.listPlacedMembers(1)
		returning := stores[slices.IndexFunc(stores, func(store *simulatedStore) bool { return store.engine == leader })]
		s.wipeTogether(stores)
		s.startGradually(stores)
		s.requireLost(1, "every replica of shards 1 is lost")
		isAccepted := seed%2 == 0
		if isAccepted {
			s.acceptLoss(1, stores)
		}
		s.stop(returning, false)
		returning.disk = s.oldDisks[returning.index][0]
		s.start(returning)
		if isAccepted {
			s.runUntil("the replica of the lost history is kept", func() bool { return returning.engine != nil && returning.engine.replicas[1].lostCommit != nil })
		} else {
			s.requireLost(1, "most replicas of .*shards 1 are lost")
			s.runUntil("the groups serve again", func() bool { s.acceptQuorumLoss(); return s.isSettled() })
		}
		s.commitWrites(1)
	})
}

func TestSimulationOfAControlGroupThatLosesAllReplicas(t *testing.T) {
	runSeeds(t, *simulationCount/12, func(s *simulation, seed uint64) {
		s.startSettled(simulatedStoreCount)
		groupID := []uint32{router.CatalogGroup, router.DirectoryGroup}[seed%2]
		stores := s.listPlacedMembers(groupID)
		s.wipeTogether(stores)
		s.startGradually(stores)
		s.requireLost(groupID, "every replica of .*"+[]string{"the catalog", "the store directory"}[seed%2]+".* is lost.*restore a backup")
	})
}
