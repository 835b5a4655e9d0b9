package replication

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// isAnnouncedAsRemoved reports whether every running store other than removed announces it as a source of chunks.
func (s *simulation) isAnnouncedAsRemoved(removed *simulatedStore) bool {
	return !slices.ContainsFunc(s.stores, func(store *simulatedStore) bool {
		return store != removed && (store.engine == nil || !slices.ContainsFunc(store.node.announcer.current.Load().announcement.GetRemovedStores(),
			func(announced *wire.Store) bool { return announced.Address == removed.endpoint.Address() }))
	})
}

func TestSimulationOfAStoreThatLeavesBeforeItsChunksAreCopied(t *testing.T) {
	runSeeds(t, 3, func(s *simulation, seed uint64) {
		isComplete, left := false, s.stores[0]
		s.isOriginComplete = func(_ context.Context, members []*wire.Store) bool {
			require.Len(s.t, members, len(s.stores)-1)
			return isComplete
		}
		s.startCluster(len(s.stores))
		name, others := left.endpoint.Name(), s.stores[1:]
		// It is drained while it runs, drained as lost, or replaced after DeadStoreTimeout.
		if seed%3 > 0 {
			s.stop(left, false)
		}
		if seed%3 < 2 {
			s.requestRemoval(left, seed%3 == 1)
		}
		s.runUntil("the groups have moved", func() bool {
			return !slices.ContainsFunc(others, func(store *simulatedStore) bool {
				return isMember(findEntry(store.engine.directory, getStoreID(name))) || !store.engine.isFullyReplicated()
			})
		})
		s.run(stableTicks)
		for _, store := range s.stores {
			s.stop(store, false)
		}
		for _, store := range others {
			s.start(store)
		}
		s.run(forgetPeerTicks + stableTicks)
		require.True(s.t, s.isAnnouncedAsRemoved(left))
		require.Contains(s.t, strings.Join(others[0].engine.listProblems(), "\n"), name+" has left the stores")

		isComplete = true
		s.runUntil("no store waits for it", func() bool {
			return !slices.ContainsFunc(others, func(store *simulatedStore) bool {
				return len(store.node.announcer.current.Load().announcement.RemovedStores)+len(store.engine.listProblems()) > 0
			})
		})
	})
}
