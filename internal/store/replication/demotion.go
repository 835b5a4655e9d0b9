package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/burst-runtime/burst/internal/wire"
)

// A restarted replica waits for a silent voter because the two may have made commits that its own disk has lost. Once that store is no voter,
// every commit is on the remaining peer, whose answer is then enough. So two voters of three demote the third while it is silent.
//
// A change takes effect on each replica as that learns of its commit. One that has not could still form a quorum with the demoted store. The
// leader therefore follows the demotion with a second change, the seal, which changes no voter. Its entry carries the commit of the first
// to every log that has it, and no log without it can win an election. The promotion needs both voters, so the peer has it in its log.
//
// While a demotion is in the log and not applied, no leader counts the store's acknowledgements, and the store does not campaign. Otherwise it could
// end up as the only holder of a commit, and unable to lead.
//
// See journal/demotion.md.

// demotionTicks outlasts a restart by a supervisor.
const demotionTicks = 100

// demoteSilentVoter proposes the next step of a demotion, if one is due. currentIDs is the result of listCurrentReplicas.
func (r *replica) demoteSilentVoter(currentIDs []uint64) {
	e, placement := r.engine, r.getPlacement()
	absentIDs, replicaIDs := subtract(placement, currentIDs), listReplicaIDs(r.replicas)
	if len(placement) != replicaCount || len(absentIDs) != 1 || len(replicaIDs) != replicaCount || len(subtract(placement, replicaIDs)) > 0 ||
		len(subtract(r.replicas.Learners, absentIDs)) > 0 || r.replicas.IsSealed {
		return
	}
	p := e.peers[absentIDs[0]]
	// A store that the other voter hears has only lost a link, and can replace this one.
	isHeard := slices.ContainsFunc(currentIDs, func(id uint64) bool { return slices.Contains(e.getReport(id).GetLiveStoreIds(), absentIDs[0]) })
	if p != nil && !isHeard && p.getSilentTicks() >= demotionTicks {
		r.proposeChange(raftpb.ConfChangeAddLearnerNode, p.id)
	}
}

// getLastReplicas returns the last configuration in the synced log, committed or not.
func (r *replica) getLastReplicas() *wire.ReplicaSet {
	if count := len(r.configurations); count > 0 && r.configurations[count-1].Index > r.appliedIndex {
		return r.configurations[count-1]
	}
	return r.replicas
}

func (r *replica) isBeingDemoted(id uint64) bool {
	isProposed := r.leadership != nil && r.leadership.isChanging && r.leadership.demotedID == id
	return (isProposed || slices.Contains(r.getLastReplicas().GetLearners(), id)) && slices.Contains(r.replicas.GetVoters(), id)
}

// isDemotion reports whether an entry that is not applied is a demotion or a seal.
func (r *replica) isDemotion(entry *raftpb.Entry) bool {
	if entry.GetType() != raftpb.EntryConfChange {
		return false
	}
	change, _ := decodeConfChange(entry)
	return change.GetType() == raftpb.ConfChangeAddLearnerNode && slices.Contains(listReplicaIDs(r.replicas), change.GetNodeId())
}

func (r *replica) countVotersAndDemoted() int {
	if ids := listReplicaIDs(r.replicas); len(ids) == replicaCount && len(r.replicas.Learners) == 1 {
		return replicaCount
	}
	return len(r.replicas.GetVoters())
}

// filterForDemotion reports whether to step a peer's message.
func (r *replica) filterForDemotion(message *raftpb.Message) bool {
	return message.GetType() != raftpb.MsgAppResp || !r.isBeingDemoted(message.GetFrom())
}

// areDemoted reports whether the silent stores are sealed out of the voters, and neither voter has a later change in its log that adds one.
func (r *replica) areDemoted(silentIDs []uint64) bool {
	replicas := r.recovery.newestReplicas
	pendingVoters := listVoters(slices.DeleteFunc(r.listReportedPendingReplicas(), func(pending *wire.ReplicaSet) bool { return pending.Index < replicas.GetIndex() }))
	return replicas.GetIsSealed() && slices.Contains(replicas.Voters, r.engine.storeID) &&
		len(subtract(silentIDs, replicas.Learners)) == 0 && len(subtract(pendingVoters, replicas.Voters)) == 0
}

// listDemotedStores returns the stores for whose answers this replica would not wait after a restart.
func (r *replica) listDemotedStores() []uint64 {
	if r.replicas.GetIsSealed() && len(r.listPendingReplicas()) == 0 {
		return r.replicas.Learners
	}
	return nil
}

// isDemoted reports whether the other replicas of each group of three have sealed a store out of its voters.
func (e *engine) isDemoted(storeID uint64) bool {
	return e.getReport(storeID) == nil && !slices.ContainsFunc(e.orderedReplicas, func(r *replica) bool {
		placement := r.getPlacement()
		return len(placement) == replicaCount && slices.Contains(placement, storeID) && slices.ContainsFunc(placement, func(id uint64) bool {
			return id != storeID && !slices.Contains(findReplicaReport(e.getReport(id), r.groupID).GetDemotedStoreIds(), storeID)
		})
	})
}

// isLastingVoter reports whether a store votes, also after the changes in the log. Only then does the next run need its answer.
func (r *replica) isLastingVoter(id uint64) bool {
	return slices.Contains(r.replicas.GetVoters(), id) && !slices.ContainsFunc(r.listPendingReplicas(), func(replicas *wire.ReplicaSet) bool {
		return !slices.Contains(replicas.Voters, id)
	})
}

// describeMissingVoters names the stores without which a group cannot promote a demoted store that has returned.
func (e *engine) describeMissingVoters() (problems []string) {
	for _, r := range e.orderedReplicas {
		replicas := r.getLastReplicas()
		if len(replicas.GetVoters()) != replicaCount-1 || len(replicas.Learners) == 0 || !slices.Contains(replicas.Voters, e.storeID) {
			continue
		}
		if id := subtract(replicas.Voters, []uint64{e.storeID})[0]; e.getReport(id) == nil && len(r.getPlacement()) == replicaCount {
			problems = append(problems, fmt.Sprintf("%s was one of two voters while another store was away, so its groups wait for it, also after a drain or with --trust-disk. "+
				"Start it; if its disk is lost, start it with an empty data directory, on any machine", findEntry(e.directory, id).GetName()))
		}
	}
	return slices.Compact(problems)
}
