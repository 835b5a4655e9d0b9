package replication

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// failingExports keeps the comparisons of one store from ending.
type failingExports struct{ peerNetwork }

func (failingExports) openExport(context.Context, *engine, string, *wire.ExportGroupRequest) (func() (*wire.SnapshotPart, error), error) {
	return nil, errors.New("the export takes longer")
}

// A new term voids the follower's comparison, and a new leader may serve nothing until it has made its own.
func TestLeaderStaysWhileAFollowerComparesItsRecords(t *testing.T) {
	runSeeds(t, 3, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		s.run(2 * stableTicks)
		findLeader := func() int {
			return slices.IndexFunc(s.members, func(member *simulatedStore) bool {
				return member.engine != nil && member.engine == s.findServingEngine(1)
			})
		}
		preferredIndex := findLeader()
		require.NoError(s.t, s.members[preferredIndex].groups[1].SubmitBatch([][]byte{[]byte("account")}, func([]any, error) {}))
		s.run(2 * compactionIntervalTicks)
		s.stop(s.members[preferredIndex], false)
		s.runUntil("another store leads", func() bool { return findLeader() >= 0 })
		leaderIndex := findLeader()
		leader, rival := s.members[leaderIndex].engine.replicas[1], s.members[0+1+2-leaderIndex-preferredIndex]
		s.start(s.members[preferredIndex])
		rival.engine.network = failingExports{s.world}
		rival.engine.replicas[1].applier.records.Load().Delete([]byte("account"))
		term := leader.getTerm()
		s.run(3 * stableTicks)
		require.True(s.t, leader.isServing())
		require.Equal(s.t, term, leader.getTerm())

		rival.engine.network = s.world
		s.runUntil("the preferred store leads again", func() bool { s.sendRequests(); return findLeader() == preferredIndex })
	})
}
