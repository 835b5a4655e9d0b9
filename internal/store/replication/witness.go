package replication

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// A replica needs no answer from a silent peer if its disk provably has everything that it promised.
//
// Each run of a store has a random ID, and each peer remembers, in memory, the runs that connected to it.
// The last write of an orderly shutdown records the run's ID and, for each recovered replica, one peer that
// has seen it: the witness. No later run starts that replica without the witness's answer. So if the
// witness saw no run between the recorded one and the present one, no other run has promised anything.
//
// One witness is essential: with two, a run could start through one, be rolled back, and start again
// through the other. See journal/store-recovery.md.

func (p *peer) listLastRunIDs() []uint64 { return p.runIDs[max(len(p.runIDs)-2, 0):] }

// recordShutdown writes the record, after the log writer has stopped. The witness of each group is the peer
// that was heard last.
func (e *engine) recordShutdown() {
	var writes []*logWrite
	record := &wire.ShutdownRecord{RunId: e.runID, DirectoryVersion: e.directory.Version, Witnesses: map[uint32]uint64{}}
	for _, r := range e.orderedReplicas {
		r.applier.save()
		candidates := slices.DeleteFunc(r.listPollTargets(), func(id uint64) bool {
			return !isActive(findEntry(e.directory, id)) || !r.isLastingVoter(id) ||
				slices.Contains(e.replicas[router.DirectoryGroup].getLastReplicas().GetLearners(), id) || !slices.Contains(e.peers[id].heartbeat.GetReceiverRunIds(), record.RunId)
		})
		if r.isRecovered() && r.pendingInstallCount == 0 && len(candidates) > 0 && e.isDirectorySettled() {
			record.Witnesses[r.groupID] = slices.MinFunc(candidates, func(a, b uint64) int { return e.peers[a].getSilentTicks() - e.peers[b].getSilentTicks() })
			// The term that recovery adopted is otherwise saved only with the next entry.
			writes = append(writes, &logWrite{replica: r, hardState: &raftpb.HardState{Term: r.hardState.Term, Vote: r.hardState.Vote}})
		}
	}
	e.writer.persist(append(writes, &logWrite{key: shutdownKey, value: mustMarshal(record)}))
}

// isDiskProven reports whether the replica's witness confirms that the previous run was the recorded one.
func (r *replica) isDiskProven(silentID uint64) bool {
	e, witnessID := r.engine, r.recovery.witnessID
	if r.recovery.answers[witnessID] == nil || e.peers[witnessID] == nil || e.lastShutdown.DirectoryVersion != e.directory.Version {
		return false
	}
	// A run does start without a witness that is no longer active, or that is one of four voters. Both
	// matter only after a change of the directory. Its quorum includes a member that answers here, unless the
	// change was in this store's log at the shutdown.
	for _, entry := range e.directory.Entries {
		if id := getStoreID(entry.Name); isMember(entry) && id != e.storeID && id != silentID &&
			(!e.peers[id].hasCurrentDirectory() || !e.peers[id].heartbeat.GetIsDirectorySettled()) {
			return false
		}
	}
	return slices.Equal(e.peers[witnessID].heartbeat.GetReceiverRunIds(), []uint64{e.lastShutdown.RunId, e.runID})
}

// isDirectorySettled reports whether this store has applied every change of the directory that it has
// acknowledged, and the next change needs the witness or a quorum of three.
func (e *engine) isDirectorySettled() bool {
	r := e.replicas[router.DirectoryGroup]
	if !r.isHeld() {
		return true
	}
	memberCount := 0
	for _, entry := range e.directory.Entries {
		if isMember(entry) {
			memberCount++
		}
	}
	if !r.isRecovered() || r.pendingInstallCount > 0 || r.countVotersAndDemoted() < min(memberCount, replicaCount+1) {
		return false
	}
	// An entry that is being written has not been acknowledged. A leader's first entry is empty. An entry is nil
	// if the writer has just truncated it. A demotion leaves every quorum with the witness.
	entries, err := r.Entries(min(r.appliedIndex, r.getLast().index)+1, r.getLast().index+1, math.MaxUint64)
	return err == nil && !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry == nil || len(entry.Data) > 0 && !r.isDemotion(entry) })
}
