package replication

import (
	"encoding/binary"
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

func hasStartedCatalog(store *simulatedStore) bool {
	return store.engine != nil && store.engine.replicas[router.CatalogGroup].raw != nil
}

// finishAndCheck ends all faults, and reads the acknowledged writes.
func (s *simulation) finishAndCheck() {
	s.heal()
	s.settle()
	s.run(2 * stableTicks)
	s.settle()
	for groupID, keys := range s.acknowledgedKeys {
		index := slices.IndexFunc(s.members, func(store *simulatedStore) bool { return store.engine.replicas[uint32(groupID)].isServing() })
		s.requireKeys(s.members[index].groups[groupID], keys)
	}
}

func TestSimulationOfADrainAfterAPowerLoss(t *testing.T) {
	runSeeds(t, *simulationCount/3, func(s *simulation, seed uint64) {
		s.addStore()
		s.startCluster(4 + int(seed%4))
		voters := s.listCatalogVoters()
		lost := voters[s.random.IntN(len(voters))]
		s.stop(lost, false)
		s.setMembers(slices.DeleteFunc(s.members, func(store *simulatedStore) bool { return store == lost }))
		s.restartAll(s.members...)
		s.runUntil("a drain can commit", func() bool {
			e := s.members[0].engine
			return e != nil && e.hasControlLeaders()
		})
		s.requestRemoval(lost, true)
		s.finishAndCheck()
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

// The leader is paused with one acknowledgement of a write. The voter that gave it is rolled back, and skips the leader.
// A second acknowledgement would commit the write, while the three other voters elect a leader that lacks it.
func TestSimulationOfAPausedLeaderWithAForgottenAcknowledgement(t *testing.T) {
	runSeeds(t, *simulationCount/2, func(s *simulation, seed uint64) {
		s.startCluster(5)
		voters := s.listCatalogVoters()
		leader, second, rolledBack, electors := voters[0], voters[1], voters[2], voters[2:]
		s.runUntil("the preferred leader serves", leader.engine.replicas[router.CatalogGroup].isServing)
		oldDisk := rolledBack.disk.CrashClone(vfs.CrashCloneCfg{})
		s.setCutBetween(leader, true, second, voters[3], voters[4])
		for _, store := range []*simulatedStore{second, voters[3], voters[4]} {
			s.stop(store, false)
		}
		r := leader.engine.replicas[router.CatalogGroup]
		s.keyCount++
		key, previousIndex := binary.BigEndian.AppendUint64(makeBucketPrefix(0), s.keyCount), r.last.index
		require.NoError(s.t, r.leadership.group.SubmitBatch([][]byte{key}, func(_ []any, err error) {
			if err == nil {
				s.acknowledgedKeys[router.CatalogGroup] = append(s.acknowledgedKeys[router.CatalogGroup], key)
			}
		}))
		s.runUntil("one voter has acknowledged the write", func() bool {
			return !r.isLeader() || r.getProgress()[rolledBack.engine.storeID].Match > previousIndex
		})
		leader.isPaused = true
		s.setCutBetween(leader, true, rolledBack)
		s.stop(rolledBack, false)
		rolledBack.disk = oldDisk
		s.restartAll(voters[1:]...)
		s.runUntil("the voters have skipped the leader", func() bool {
			return !slices.ContainsFunc(voters[1:], func(store *simulatedStore) bool { return !hasStartedCatalog(store) })
		})
		s.setCutBetween(electors[0], true, electors[1:]...)
		s.setCutBetween(electors[1], true, electors[2:]...)
		s.setCutBetween(second, false, leader)
		leader.isPaused = false
		if seed%2 == 1 { // It forgets its fence.
			s.restartAll(second)
			s.runUntil("it has recovered", func() bool { return hasStartedCatalog(second) })
		}
		s.setCutBetween(second, true, electors...)
		s.run(maxOutageTicks)
		for _, store := range electors {
			s.setCutBetween(store, false, electors...)
		}
		s.run(stableTicks)
		s.finishAndCheck()
	})
}

// A run that has skipped the witness leaves no trace there.
func TestSimulationTrustsNoWitnessThatAFenceMayHaveReplaced(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		s.startCluster(5)
		restarted := s.members[0]
		s.stop(restarted, true)
		oldDisk := restarted.disk.CrashClone(vfs.CrashCloneCfg{})
		s.setCutAround(restarted, true, true)
		s.start(restarted)
		s.runUntil("it has read its disk", func() bool { return restarted.engine != nil })
		witnessID := restarted.engine.lastShutdown.Witnesses[router.CatalogGroup]
		others := slices.DeleteFunc(slices.Clone(s.members[1:]), func(store *simulatedStore) bool { return store.engine.storeID == witnessID })
		witness := s.members[slices.IndexFunc(s.members, func(store *simulatedStore) bool { return store.engine.storeID == witnessID })]
		s.heal()
		s.setCutAround(witness, true, true)
		s.runUntil("it has skipped the witness", func() bool { return hasStartedCatalog(restarted) })
		s.stop(restarted, false)
		s.heal()
		s.run(stableTicks)
		restarted.disk = oldDisk
		s.setCutBetween(restarted, true, others[0])
		s.start(restarted)
		s.run(stableTicks)
		require.False(s.t, hasStartedCatalog(restarted))
		s.finishAndCheck()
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
