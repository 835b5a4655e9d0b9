package replication

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// startLogTest returns the leader of a group, and the other stores.
func (s *simulation) startLogTest(storeCount int, groupID uint32) (leader *simulatedStore, followers []*simulatedStore) {
	s.startSettled(storeCount)
	s.run(2 * stableTicks)
	followers = slices.Clone(s.members)
	index := slices.IndexFunc(followers, func(member *simulatedStore) bool { return member.engine == s.findServingEngine(groupID) })
	leader = followers[index]
	return leader, slices.Delete(followers, index, index+1)
}

// commitBytes commits about byteCount bytes, and lets the leader compact its log after them.
func (s *simulation) commitBytes(leader *simulatedStore, groupID uint32, byteCount int) {
	for range 8 {
		isDone := false
		require.NoError(s.t, leader.groups[groupID].SubmitBatch([][]byte{make([]byte, byteCount/8)}, func(_ []any, err error) {
			require.NoError(s.t, err)
			isDone = true
		}))
		for !isDone {
			s.tick()
		}
	}
	for range 4 * compactionIntervalTicks {
		s.tick()
	}
}

// MaxLogBytes is 1 KiB, so the limit for a live replica is 16 KiB.
func TestLeaderKeepsItsLogDuringATransferWithinItsLimits(t *testing.T) {
	for name, test := range map[string]struct {
		stateBytes, freeBytes int64
		isOneTransferExpected bool
	}{
		"large state":   {stateBytes: 1 << 20, freeBytes: 10 << 30, isOneTransferExpected: true},
		"small state":   {stateBytes: 1 << 10, freeBytes: 10 << 30},
		"no spare room": {stateBytes: 1 << 20, freeBytes: 3 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 2, func(s *simulation, _ uint64) {
				leader, followers := s.startLogTest(replicaCount, 1)
				r, returning := leader.engine.replicas[1], followers[0]
				r.payloads.stateSize.Store(&wire.StateSize{PayloadBytes: test.stateBytes})
				leader.engine.disk.measured = &wire.StoreSpace{FreeBytes: test.freeBytes, ReserveBytes: 1 << 30, MarginBytes: 1 << 30}
				s.stop(returning, false)
				s.commitBytes(leader, 1, 4<<10)
				s.start(returning)
				s.runUntil("the store has started", func() bool { return returning.engine != nil })
				transferCount := 0
				returning.engine.network = groupExportHook{s.world, 1, func() {
					if transferCount++; transferCount == 1 {
						s.commitBytes(leader, 1, 24<<10)
					}
				}}
				s.settle()
				require.Equal(s.t, test.isOneTransferExpected, transferCount == 1, "%d transfers", transferCount)
				s.runUntil("the log is short again", func() bool { return r.byteCount <= 1<<10 && len(r.exportedIndexes) == 0 })
			})
		})
	}
}

func TestChangeOfLeaderDuringATransferCausesNoSecondOne(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		leader, followers := s.startLogTest(replicaCount, 1)
		returning, successor, transferCount := followers[0], followers[1], 0
		for _, member := range []*simulatedStore{leader, successor} {
			member.engine.replicas[1].payloads.stateSize.Store(&wire.StateSize{PayloadBytes: 1 << 20})
		}
		s.stop(returning, false)
		s.commitBytes(leader, 1, 4<<10)
		s.start(returning)
		s.runUntil("the store has started", func() bool { return returning.engine != nil })
		returning.engine.network = groupExportHook{s.world, 1, func() {
			if transferCount++; transferCount == 1 {
				s.commitBytes(leader, 1, 24<<10)
				leader.engine.replicas[1].startTransfer(successor.engine.storeID, "the test moves it")
				for s.findServingEngine(1) != successor.engine {
					s.tick()
				}
				for range 4 * compactionIntervalTicks {
					s.tick()
				}
			}
		}}
		s.settle()
		require.Positive(s.t, transferCount)
		knownfailure.Expect(s.t, "a new leader lacks the log that follows a state in transfer", func(t require.TestingT) { require.Equal(t, 1, transferCount) })
	})
}

// groupExportHook runs after between the view of each export of a group and its import.
type groupExportHook struct {
	peerNetwork
	groupID uint32
	after   func()
}

func (h groupExportHook) openExport(ctx context.Context, e *engine, address string, request *wire.ExportGroupRequest) (func() (*wire.SnapshotPart, error), error) {
	if request.Group == h.groupID {
		defer h.after()
	}
	return h.peerNetwork.openExport(ctx, e, address, request)
}

func TestLeaderKeepsItsLogForALiveReplicaWhileAnotherIsDown(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		leader, followers := s.startLogTest(controlReplicaCount, router.CatalogGroup)
		r, slow := leader.engine.replicas[router.CatalogGroup], followers[1]
		s.stop(followers[0], false)
		s.commitBytes(leader, router.CatalogGroup, 4<<10)
		require.LessOrEqual(s.t, r.byteCount, 1<<10, "expected no more log for a store that is down")

		s.stop(slow, true)
		s.commitBytes(leader, router.CatalogGroup, 4<<10)
		s.start(slow)
		s.runUntil("the store has started", func() bool { return slow.engine != nil })
		slow.engine.network = failingExports{s.world}
		s.runUntil("the store is healthy", func() bool { return leader.engine.isHealthy(slow.engine.storeID) })
		s.commitBytes(leader, router.CatalogGroup, 8<<10)
		require.Greater(s.t, r.byteCount, 8<<10)
	})
}
