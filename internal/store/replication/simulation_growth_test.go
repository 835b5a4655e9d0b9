package replication

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// growWithFewestChanges adds stores to a sole one, whose flags change only if its status asks for that.
func (s *simulation) growWithFewestChanges(storeCount int) {
	first := s.stores[0]
	listed := first.listedStores
	s.setMembers(slices.Clone(s.stores[:storeCount]))
	first.listedStores = listed
	for _, member := range s.shuffleMembers() {
		s.start(member)
		s.runBriefly()
	}
	s.runUntil("the cluster has grown or names a remedy", func() bool { return s.isSettled() || len(first.engine.listWarnings()) > 0 })
	if s.run(2 * stableTicks); len(first.engine.directory.Entries) == 1 {
		first.listedStores = append(listed, s.members[1+s.random.IntN(storeCount-1)].describe())
		s.stop(first, s.random.IntN(2) == 0)
		s.start(first)
	}
	s.settle()
}

func TestSimulationOfAFirstStoreThatReturnsAloneWithAnOldDisk(t *testing.T) {
	runSeeds(t, *simulationCount/4, func(s *simulation, seed uint64) {
		first := s.stores[0]
		s.setMembers([]*simulatedStore{first})
		s.start(first)
		s.run(4 * callerRoundCount)
		disk := []*vfs.MemFS{first.disk.CrashClone(vfs.CrashCloneCfg{}), vfs.NewCrashableMem()}[seed%2]
		s.growWithFewestChanges([]int{3, 4, 6}[seed%3])
		s.run(maxOutageTicks)
		for _, member := range s.members {
			s.stop(member, false)
		}
		first.disk = disk
		s.start(first)
		s.run(simulatedDeadTicks + 150)
		for _, member := range s.shuffleMembers() {
			s.start(member)
			s.runBriefly()
		}
		s.settle()
		s.run(maxOutageTicks)
	})
}
