package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/burst-runtime/burst/internal/wire"
)

// stableTicks is how long a store must have been healthy before it is given a leadership for balance.
// It gives every router time to reconnect to the store.
const stableTicks = 100

func listReplicaIDs(replicas *wire.ReplicaSet) []uint64 {
	return slices.Concat(replicas.GetVoters(), replicas.GetLearners())
}

func (r *replica) getPlacement() []uint64 {
	return r.engine.directory.Placements[r.groupID].GetStoreIds()
}

// listCurrentReplicas returns the replicas that are healthy, recovered, keeping up with the leader and
// known to have its checksum.
func (r *replica) listCurrentReplicas() []uint64 {
	var ids []uint64
	for id, progress := range r.getProgress() {
		isKeepingUp := progress.State == tracker.StateReplicate && progress.Match >= r.leadership.checkedCommitIndex
		if isKeepingUp && r.engine.isHealthy(id) && (id == r.engine.storeID || r.comparison.agreements[id] && r.engine.peers[id].hasRecovered(r.groupID)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// reconcile takes the leader's next step toward the placement: add a learner, promote it, hand over
// leadership, remove a replica. The number of voters never falls below the placement's. It reports
// whether the group is fully replicated.
func (r *replica) reconcile() bool {
	placement, current := r.getPlacement(), r.listCurrentReplicas()
	r.leadership.checkedCommitIndex = r.hardState.GetCommit()
	voters, all := r.replicas.Voters, listReplicaIDs(r.replicas)
	missing, surplus := subtract(placement, voters), subtract(all, placement)
	if r.considerTransfer(subtract(current, r.replicas.Learners), len(missing) == 0) {
		return false
	}
	switch added, promoted := subtract(missing, all), subtract(missing, subtract(missing, current)); {
	case len(added) > 0:
		r.proposeChange(raftpb.ConfChangeAddLearnerNode, added[0])
	case len(promoted) > 0:
		r.proposeChange(raftpb.ConfChangeAddNode, promoted[0])
	default:
		r.demoteSilentVoter(current)
		for _, id := range subtract(surplus, []uint64{r.engine.storeID}) {
			// The voters that stay must be able to commit without it, and it must hold no record that they lack.
			remaining := subtract(voters, []uint64{id})
			if !haveConflict(r.listChecksums(), r.getReportedChecksums(id)) && len(remaining) >= min(len(placement), len(voters)) && 2*len(subtract(remaining, current)) < len(remaining) {
				r.proposeChange(raftpb.ConfChangeRemoveNode, id)
				break
			}
		}
	}
	return len(placement) >= replicaCount && len(missing)+len(surplus) == 0 && len(current) == len(placement)
}

// considerTransfer starts a leadership transfer if one is due, and reports whether one is running.
// currentVoters are the possible successors.
func (r *replica) considerTransfer(currentVoters []uint64, isPlaced bool) bool {
	l, e := r.leadership, r.engine
	if l.transferTarget != raft.None {
		return true
	}
	placement := r.getPlacement()
	if others := subtract(currentVoters, []uint64{e.storeID}); len(others) > 0 && !isMember(findEntry(e.directory, e.storeID)) {
		r.startTransfer(slices.Min(others), "routers do not find a store that is no member")
		return true
	}
	isDisplaced := isPlaced && !slices.Contains(placement, e.storeID)
	fasterVoters := e.listFasterVoters(currentVoters, len(r.replicas.Voters))
	for rank, id := range placement {
		switch target := e.peers[id]; {
		case id == e.storeID || !slices.Contains(currentVoters, id):
		case isDisplaced:
			r.startTransfer(id, "the group has moved")
		case !target.hasRoomToLead():
		case isBelowReserve(e.disk.measured, 0):
			r.startTransfer(id, "this store's disk lacks space")
		case target.canRelieveStall():
			r.startTransfer(id, "this store completes no write")
		case e.config.keepsLeadership:
		// A new term voids the rival's comparison, and the new leader may serve nothing until it has made its own.
		case r.hasRival():
		case slices.Contains(fasterVoters, id):
			r.startTransfer(id, "this store is slower: "+e.delays.describeCause())
		// For balance, one group moves at a time, so that few requests are disturbed at once.
		case rank == 0 && target.healthyTicks >= stableTicks && e.lastTransferTick != e.tickCount && !target.isSlower():
			r.startTransfer(id, "it is the preferred leader")
		}
	}
	return l.transferTarget != raft.None
}

// startTransfer hands the leadership to targetID, unless a transfer is running.
func (r *replica) startTransfer(targetID uint64, reason string) {
	if l, e := r.leadership, r.engine; l.transferTarget == raft.None {
		l.transferTarget, l.transferTick, e.lastTransferTick = targetID, e.tickCount, e.tickCount
		r.releaseDeferredAppend()
		r.logger.Info("transferring leadership", "to", e.peers[targetID].name, "reason", reason)
		r.isDirty = true
	}
}

// abandonStalledTerm passes on a leadership that cannot begin, because the first entry of its term waits for a stalled disk.
// Only a serving leader considers a transfer, and the heartbeats of this one keep its followers from an election.
func (r *replica) abandonStalledTerm() {
	e := r.engine
	if e.stalledTicks < diskStallTicks || r.leadership != nil || r.raw == nil || !r.isLeader() {
		return
	}
	progress := r.getProgress()
	for _, id := range subtract(r.replicas.GetVoters(), []uint64{e.storeID}) {
		if progress[id].Match >= r.last.index && e.isHealthy(id) && e.peers[id].hasRecovered(r.groupID) && !r.isOutvoted(id) {
			r.logger.Info("transferring leadership", "to", e.peers[id].name, "reason", "this store cannot write its first entry")
			// The target has the whole log, so its message leaves at once. A transfer that stayed open would drop proposals.
			r.raw.TransferLeader(id)
			r.raw.TransferLeader(e.storeID)
			r.isDirty = true
			return
		}
	}
}

// tickTransfer abandons a transfer that has taken too long.
func (r *replica) tickTransfer() {
	l := r.leadership
	if l == nil || l.transferTarget == raft.None || r.engine.tickCount < l.transferTick+r.engine.failureTimeoutTicks {
		return
	}
	if target := r.engine.peers[l.transferTarget]; target != nil {
		target.healthyTicks = 0
	}
	l.transferTarget = raft.None
	r.raw.TransferLeader(r.engine.storeID) // A transfer to itself cancels the running one.
}

// proposeChange proposes one change with the resulting replica set as its context, unless an earlier one is not
// applied.
func (r *replica) proposeChange(changeType raftpb.ConfChangeType, id uint64) {
	if r.leadership.isChanging {
		return
	}
	next := &wire.ReplicaSet{Voters: subtract(r.replicas.Voters, []uint64{id}), Learners: subtract(r.replicas.Learners, []uint64{id})}
	switch changeType {
	case raftpb.ConfChangeAddNode:
		next.Voters = append(next.Voters, id)
	case raftpb.ConfChangeAddLearnerNode:
		next.Learners, next.IsSealed = append(next.Learners, id), slices.Contains(r.replicas.Learners, id)
	}
	err := r.raw.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &id, Context: mustMarshal(next)})
	r.leadership.isChanging, r.leadership.demotedID = err == nil, 0
	if changeType == raftpb.ConfChangeAddLearnerNode && slices.Contains(r.replicas.Voters, id) {
		r.leadership.demotedID = id
	}
	r.logger.Info("proposed a replica change", "type", changeType, "store", findEntry(r.engine.directory, id).GetName(), "error", err)
	r.isDirty = true
}

// subtract returns the elements of ids that are not in excluded.
func subtract[ID comparable](ids, excluded []ID) []ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id ID) bool { return slices.Contains(excluded, id) })
}
