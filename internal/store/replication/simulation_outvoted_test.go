package replication

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// The others cannot reach the floor that its log sets, so only it can be elected. sendRequests checks that it answers no read.
func TestSimulationOfAnOutvotedReplicaWithTheLongestLog(t *testing.T) {
	runSeeds(t, *simulationCount/6, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		s.run(stableTicks)
		leader := s.members[slices.IndexFunc(s.members, func(member *simulatedStore) bool { return member.engine == s.findServingEngine(1) })]
		for range 2 * compactionIntervalTicks { // All replicas apply the same index.
			s.tick()
		}
		s.setCutAround(leader, true, true)
		require.NoError(s.t, leader.groups[1].SubmitBatch([][]byte{append(makeBucketPrefix(0), "uncommitted"...)}, func([]any, error) {}))
		s.runWithoutTicks()
		for _, member := range s.members {
			s.stop(member, true)
		}
		s.dropRecords(leader)
		s.heal()
		for _, member := range s.members {
			s.start(member)
		}
		s.runUntil("the replica learns of the vote before it campaigns", func() bool {
			if leader.engine == nil {
				return false
			}
			r := leader.engine.replicas[1]
			r.election.waitTicks = maxOutageTicks
			return r.isOutvoted(leader.engine.storeID)
		})
		s.settle()
		s.commitWrites(1)
	})
}

// exportHooks runs before and after around each export's view.
type exportHooks struct {
	peerNetwork
	before, after func()
}

func (h exportHooks) openExport(ctx context.Context, e *engine, address string, request *wire.ExportGroupRequest) (func() (*wire.SnapshotPart, error), error) {
	h.before()
	defer h.after()
	return h.peerNetwork.openExport(ctx, e, address, request)
}

// The account of a queue returns to its value whenever the queue is empty.
func TestComparisonIgnoresOnlyRecordsThatChangeDuringIt(t *testing.T) {
	runSeeds(t, 3, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		s.run(2 * stableTicks)
		index := slices.IndexFunc(s.members, func(member *simulatedStore) bool { return member.engine == s.findServingEngine(1) })
		leader, rival := s.members[index], s.members[(index+1)%replicaCount]
		commit := func(command string) func() {
			return func() {
				require.NoError(s.t, leader.groups[1].SubmitBatch([][]byte{[]byte(command)}, func([]any, error) {}))
				for range 2 * compactionIntervalTicks { // All replicas apply the same index.
					s.tick()
				}
			}
		}
		e := leader.engine
		compare := func(before, after func()) bool {
			e.network = exportHooks{s.world, before, after}
			defer func() { e.network = s.world }()
			isContained, err := e.isContainedAt(e.replicas[1].applier, rival.describe(), nil)
			require.NoError(s.t, err)
			return isContained
		}
		commit("account")()
		require.True(s.t, compare(commit(deletePrefixOfCommand+"account"), commit("account")))

		// Writing the same value again is no change.
		dropAtRival := func() {
			commit("account")()
			a := rival.engine.replicas[1].applier
			a.records.Load().Delete([]byte("account"))
			a.savedIndex.Store(0)
		}
		require.False(s.t, compare(dropAtRival, func() { rival.engine.replicas[1].applier.records.Load().Set([]byte("account"), make([]byte, 50)) }))
	})
}
