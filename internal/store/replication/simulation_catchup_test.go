package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/burst-runtime/burst/internal/router"
)

// Only source and wiped have the writes. wiped loses its disk, and all stores crash while it replays the log of source.
func TestTrustDiskIsNeitherAdvisedNorAppliedAfterAnInterruptedCatchUp(t *testing.T) {
	const groupID = router.CatalogGroup
	s := &simulation{world: newWorld(t, 0)}
	s.setMembers(s.stores[:replicaCount])
	for _, store := range s.members {
		s.start(store)
		store.node.config.MaxLogBytes = 1 << 30 // A snapshot would replace the log in one step.
	}
	s.settle()
	voters := s.listCatalogVoters()
	source, wiped, outdated := voters[0], voters[1], voters[2]
	s.runUntil("source leads", func() bool {
		r := source.engine.replicas[groupID]
		return r.isServing() && r.leadership.group == source.groups[groupID]
	})
	s.stop(outdated, false)
	keyCount := len(s.acknowledgedKeys[groupID]) + 10
	s.runUntil("writes are acknowledged", func() bool { return len(s.acknowledgedKeys[groupID]) >= keyCount })
	lastIndex := source.engine.replicas[groupID].appliedIndex
	s.stop(wiped, false)
	wiped.disk = vfs.NewCrashableMem()
	// Only a replica with the first state replays the log from its start. An empty one gets a snapshot.
	s.start(wiped)
	initializeDatabase(wiped.db, source.engine.directory, wiped.endpoint.Name(), makeEmptyStates(source.engine.directory))
	s.stop(wiped, false)
	s.restartAll(wiped, outdated)
	s.runUntil("wiped has started Raft", func() bool {
		wiped.stalledUntil = s.tickCount + 2 // Without its responses, source sends no early entry.
		return wiped.engine != nil && wiped.engine.replicas[groupID].raw != nil
	})
	s.setCutAround(wiped, true, true)
	leader, follower := source.engine.replicas[groupID], wiped.engine.replicas[groupID]
	entries, err := leader.Entries(2, 3, maxMessageBytes)
	require.NoError(t, err)
	follower.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &source.engine.storeID, To: &wiped.engine.storeID,
		Term: new(leader.getTerm()), LogTerm: new(uint64(1)), Index: new(uint64(1)), Entries: entries,
	})
	s.runUntil("wiped has synced one entry", func() bool { return follower.getLast().index > 1 })

	restartWithTrustDisk := func() {
		s.stop(source, false)
		s.restartAll(wiped, outdated)
		s.heal()
		wiped.node.config.TrustDisk, outdated.node.config.TrustDisk = true, true
		s.run(3 * trustDiskTicks) // Fails if a leader lacks an acknowledged key.
	}
	restartWithTrustDisk()
	r := wiped.engine.replicas[groupID]
	require.Greater(t, r.last.index, uint64(1))
	require.Less(t, r.last.index, lastIndex)
	require.False(t, r.isRecovered())
	for _, report := range wiped.engine.report.Replicas {
		require.True(t, report.Group != groupID || report.IsEmpty, "expected no advice of --trust-disk")
	}

	s.start(source)
	s.settle()
	restartWithTrustDisk()
	s.runUntil("TrustDisk applies to the replica that has caught up", wiped.engine.replicas[groupID].isRecovered)
}
