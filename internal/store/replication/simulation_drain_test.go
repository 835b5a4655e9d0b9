package replication

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// startCluster settles a cluster of the first storeCount stores.
func (s *simulation) startCluster(storeCount int) {
	s.setMembers(slices.Clone(s.stores[:storeCount]))
	for _, member := range s.members {
		s.start(member)
	}
	s.settle()
	s.run(2 * stableTicks)
}

// requestRemoval repeats the request to drain removed until a leader of the directory group has committed it.
func (s *simulation) requestRemoval(removed *simulatedStore, isLost bool) {
	s.runUntil("the drain has begun", func() bool {
		for _, store := range s.members {
			if e := store.engine; e != nil && !isActive(findEntry(e.directory, getStoreID(removed.endpoint.Name()))) {
				return true
			} else if e != nil && s.tickCount%10 == 0 {
				_, _ = e.submitRemoval(removed.endpoint.Name(), 0, isLost)
			}
		}
		return false
	})
}

// startDrains settles a cluster of all stores, and drains the first count stores of shard 1 with one change.
func (s *simulation) startDrains(count int) (drained []*simulatedStore) {
	s.startCluster(len(s.stores))
	directory := s.stores[0].engine.directory
	var entries []*wire.StoreEntry
	for _, store := range s.stores {
		if slices.Contains(directory.Placements[1].StoreIds[:count], getStoreID(store.endpoint.Name())) {
			drained = append(drained, store)
			entries = append(entries, &wire.StoreEntry{Name: store.endpoint.Name(), Address: store.endpoint.Address(), State: wire.StoreState_STORE_STATE_DRAINING})
		}
	}
	s.runUntil("the drain has begun", func() bool {
		for _, store := range s.stores {
			if store.engine.directory.Version > directory.Version {
				return true
			}
			if l := store.engine.replicas[router.DirectoryGroup].leadership; l != nil {
				l.group.Submit(mustMarshal(makeNextDirectory(directory, entries...)))
			}
		}
		return false
	})
	return drained
}

func (s *simulation) runUntil(description string, isSatisfied func() bool) {
	for tick := 0; !isSatisfied(); tick++ {
		require.Less(s.t, tick, maxRecoveryTicks, "expected that %s", description)
		s.run(1)
	}
}

func (s *simulation) runUntilRemoved(drained []*simulatedStore) {
	s.runUntil("the drained stores are removed from a fully replicated cluster", func() bool {
		return !slices.ContainsFunc(s.stores, func(store *simulatedStore) bool {
			e := store.engine
			return e == nil || !e.isFullyReplicated() || slices.Contains(drained, store) && isExpected(findEntry(e.directory, e.storeID))
		})
	})
}

func TestSimulationOfAPowerLossDuringThreeDrains(t *testing.T) {
	runSeeds(t, 4, func(s *simulation, _ uint64) {
		drained := s.startDrains(replicaCount)
		for _, store := range s.stores {
			s.stop(store, false)
		}
		for _, store := range s.stores {
			if !slices.Contains(drained, store) {
				s.start(store)
			}
		}
		s.run(3 * stableTicks)
		for _, store := range drained {
			s.start(store)
		}
		s.runUntilRemoved(drained)
	})
}

func TestSimulationOfAStoreThatIsWipedDuringItsDrain(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		drained := s.startDrains(1)
		store := drained[0]
		s.stop(store, false)
		store.disk = vfs.NewCrashableMem()
		s.start(store)
		s.runUntilRemoved(drained)
		s.run(2 * stableTicks)
		require.False(s.t, isExpected(findEntry(store.engine.directory, store.engine.storeID)), "the drain was undone")
	})
}

func TestSimulationOfAStoreThatJoinsAgainAnnouncesANewMemberKey(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		s.startCluster(len(s.stores))
		listKeys := func(store *simulatedStore) []string {
			return wire.ListMemberKeys(store.engine.makeAnnouncement().Stores)
		}
		rejoined := s.stores[0]
		earlierKeys := listKeys(rejoined)
		for range 2 {
			s.requestRemoval(rejoined, false)
			s.runUntilRemoved([]*simulatedStore{rejoined})
			s.stop(rejoined, false)
			rejoined.disk = vfs.NewCrashableMem()
			s.start(rejoined)
			s.runUntil("every store lists it again", func() bool {
				return !slices.ContainsFunc(s.stores, func(store *simulatedStore) bool {
					return store.engine == nil || len(listKeys(store)) < len(s.stores) || !store.engine.isFullyReplicated()
				})
			})
			keys := listKeys(rejoined)
			for _, store := range s.stores {
				require.Equal(s.t, keys, listKeys(store))
			}
			require.Equal(s.t, keys, wire.ListMemberKeys(listMembers(makeNextDirectory(rejoined.engine.directory))), "a later directory keeps the keys")
			newKeys := slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(earlierKeys, key) })
			require.Len(s.t, newKeys, 1)
			require.Contains(s.t, newKeys[0], rejoined.endpoint.Name())
			earlierKeys = append(earlierKeys, newKeys...)
		}
	})
}
