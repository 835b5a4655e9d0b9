package replication

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
)

func (s *simulation) restartAll(stores ...*simulatedStore) {
	for _, store := range stores {
		s.stop(store, false)
	}
	for _, store := range stores {
		s.start(store)
	}
}

func (s *simulation) setCutBetween(store *simulatedStore, isCut bool, others ...*simulatedStore) {
	for _, other := range others {
		s.isCut[store.index][other.index], s.isCut[other.index][store.index] = isCut, isCut
	}
}

// listCatalogVoters returns the catalog's placement, whose first store leads it in a settled cluster.
func (s *simulation) listCatalogVoters() (voters []*simulatedStore) {
	for _, id := range s.members[0].engine.replicas[router.CatalogGroup].getPlacement() {
		voters = append(voters, s.stores[slices.IndexFunc(s.stores, func(store *simulatedStore) bool { return getStoreID(store.endpoint.Name()) == id })])
	}
	return voters
}

// One survivor may also return with an old or empty disk. The simulation's clients check every acknowledged write.
func TestLostStoreOfFiveDrainsAfterAPowerLoss(t *testing.T) {
	runSeeds(t, *simulationCount/4, func(s *simulation, seed uint64) {
		s.startCluster(5 + int(seed/3%2))
		lost := s.listCatalogVoters()[s.random.IntN(5)]
		survivors := slices.DeleteFunc(s.shuffleMembers(), func(store *simulatedStore) bool { return store == lost })
		// A shard that loses two of its three replicas is outside the fault model.
		index := slices.IndexFunc(survivors, func(store *simulatedStore) bool {
			return !slices.ContainsFunc(store.engine.orderedReplicas, func(r *replica) bool {
				return !router.IsControlGroup(r.groupID) && r.isHeld() && lost.engine.replicas[r.groupID].isHeld()
			})
		})
		var oldDisk *vfs.MemFS
		if index >= 0 {
			oldDisk = []*vfs.MemFS{nil, survivors[index].disk.CrashClone(vfs.CrashCloneCfg{}), vfs.NewCrashableMem()}[seed%3]
		}
		s.runBriefly()
		for _, store := range s.members {
			s.stop(store, false)
		}
		if oldDisk != nil {
			survivors[index].disk = oldDisk
		}
		s.startGradually(survivors)
		s.runUntil("the status advises the drain", func() bool {
			return !slices.ContainsFunc(survivors, func(store *simulatedStore) bool {
				return store.engine == nil || !strings.Contains(strings.Join(store.engine.listProblems(), "\n"), "burst drain "+lost.endpoint.Name())
			})
		})
		s.run(stableTicks)
		require.False(s.t, survivors[0].engine.hasControlLeaders(), "no timeout may end the wait")
		for _, store := range survivors {
			store.engine.giveUpStore(lost.endpoint.Name())
		}
		s.requestRemoval(lost, true)
		s.setMembers(survivors)
		s.runFaults(0)
	})
}

func TestSimulationAdvisesNoDrainThatCannotCommit(t *testing.T) {
	runSeeds(t, 1, func(s *simulation, _ uint64) {
		s.startCluster(5)
		s.stop(s.members[0], false)
		s.stop(s.members[1], false)
		s.restartAll(s.members[2:]...)
		s.run(stableTicks)
		problems := strings.Join(s.members[2].engine.listProblems(), "\n")
		require.Contains(s.t, problems, "Start store-0")
		require.NotContains(s.t, problems, "burst drain")
	})
}

// pauseAcrossRestarts pauses a voter of the catalog while the other stores restart, one of them with an old or empty disk.
func (s *simulation) pauseAcrossRestarts() {
	s.settle()
	voters := s.listCatalogVoters()
	paused := voters[s.random.IntN(2)*s.random.IntN(len(voters))]
	others := slices.DeleteFunc(s.shuffleMembers(), func(store *simulatedStore) bool { return store == paused })
	oldDisk := []*vfs.MemFS{vfs.NewCrashableMem(), others[0].disk.CrashClone(vfs.CrashCloneCfg{})}[s.random.IntN(2)]
	s.runBriefly()
	s.setCutBetween(paused, true, others[1:]...)
	s.run(s.random.IntN(8))
	s.setCutAround(paused, true, true)
	paused.isPaused = true
	s.stop(others[0], false)
	others[0].disk = oldDisk
	s.restartAll(others[:1+s.random.IntN(len(others))]...)
	s.run(maxOutageTicks + s.random.IntN(maxOutageTicks))
	paused.isPaused = false
	for _, index := range s.random.Perm(len(others)) {
		s.setCutBetween(paused, false, others[index])
		if s.random.IntN(4) == 0 {
			s.restartAll(others[index])
		}
		s.runBriefly()
	}
}

func TestSimulationWithAPausedVoter(t *testing.T) {
	runSeeds(t, *simulationCount/4, func(s *simulation, seed uint64) {
		s.addStore()
		s.startCluster([]int{5, 6, 7, 5, 4, 3}[seed%6])
		for range 3 {
			s.pauseAcrossRestarts()
		}
		s.canLoseData, s.lossKindCount = false, 10
		s.runFaults(simulatedFaultCount / 2)
	})
}

// The drain assigns a replica of the directory to a store that cannot start it without the missing store's answer.
func TestSimulationOfOrderlyRestartsDuringADrainWithAMissingStore(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		s.startCluster(6)
		voters := slices.DeleteFunc(s.shuffleMembers(), func(store *simulatedStore) bool { return !store.engine.replicas[router.DirectoryGroup].isHeld() })
		successor := s.members[slices.IndexFunc(s.members, func(store *simulatedStore) bool { return !slices.Contains(voters, store) })]
		missing, drained := voters[0], voters[1]
		s.stop(missing, false)
		s.requestRemoval(drained, false)
		s.run(stableTicks / 2)
		require.False(s.t, successor.engine.isDirectorySettled())
		for _, store := range voters[2:] {
			s.stop(store, true)
			s.start(store)
		}
		s.runUntil("the status names the missing store", func() bool {
			e := voters[2].engine
			return e != nil && strings.Contains(strings.Join(e.listProblems(), "\n"), "Start "+missing.endpoint.Name())
		})
		missing.disk = vfs.NewCrashableMem()
		s.start(missing)
		s.runUntilRemoved([]*simulatedStore{drained})
	})
}
