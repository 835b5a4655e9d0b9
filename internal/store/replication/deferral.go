package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A commit of three voters needs the leader and one follower. The other follower gets the entries of a whole tick in one append,
// which saves a third of the syncs and half of the frames. A commit that is late hedges: the deferred append leaves at once, and
// the followers change roles. To Raft, a deferral is a delay of the network. See journal/store-rounds.md.

const (
	// A commit is late after twice the usual time and minHedgeDelay more. Where that exceeds maxHedgeDelay, a decision cannot afford it,
	// and both followers get every append at once.
	minHedgeDelay = time.Millisecond
	maxHedgeDelay = 6 * time.Millisecond
)

// deferral is a leader's choice among its two followers.
type deferral struct {
	// deferredID is the follower whose appends wait, or raft.None. promptID is the other one.
	deferredID, promptID uint64
	// append holds the entries that wait, which have byteCount bytes, or is nil.
	append    *raftpb.Message
	byteCount int
}

// selectDeferredFollower releases the deferred append, and defers the next ones if both followers keep up.
func (r *replica) selectDeferredFollower() {
	r.releaseDeferredAppend()
	r.deferral = deferral{}
	e := r.engine
	if r.leadership == nil || len(r.replicas.Voters) != replicaCount || e.getHedgeDelay() > maxHedgeDelay {
		return
	}
	var followers []*peer
	r.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != e.storeID && !progress.IsLearner && progress.State == tracker.StateReplicate && e.isHealthy(id) && !r.isDeclining(id) {
			followers = append(followers, e.peers[id])
		}
	})
	if len(followers) != replicaCount-1 {
		return
	}
	// The order is the same for all groups, so that they share frames. Until a hedge, each store prefers its successor in a ring.
	if a, b := followers[0], followers[1]; a.lastHedge > b.lastHedge || a.lastHedge == b.lastHedge && a.id-e.storeID > b.id-e.storeID {
		slices.Reverse(followers)
	}
	r.deferral.promptID, r.deferral.deferredID = followers[0].id, followers[1].id
}

// deferAppend reports whether it has kept message, a MsgApp with entries, for releaseDeferredAppend.
func (r *replica) deferAppend(message *raftpb.Message) bool {
	d := &r.deferral
	if message.GetTo() != d.deferredID {
		return false
	}
	byteCount := countEntryBytes(message.Entries)
	isDeferrable := r.leadership != nil && r.leadership.transferTarget == raft.None && !r.leadership.isChanging && byteCount <= fragmentBytes
	if held := d.append; isDeferrable && held != nil && d.byteCount+byteCount <= fragmentBytes &&
		held.GetTerm() == message.GetTerm() && held.GetIndex()+uint64(len(held.Entries)) == message.GetIndex() {
		held.Entries, held.Commit, d.byteCount = append(held.Entries, message.Entries...), message.Commit, d.byteCount+byteCount
		return true
	}
	if r.releaseDeferredAppend(); isDeferrable {
		message.Entries = slices.Clip(message.Entries) // The array belongs to Raft.
		d.append, d.byteCount = message, byteCount
	}
	return isDeferrable
}

func (r *replica) releaseDeferredAppend() {
	if r.deferral.append != nil {
		r.send(r.deferral.append)
		r.deferral.append = nil
	}
}

func countEntryBytes(entries []*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}

// findOldestHedgeable returns the replica whose uncommitted batch is the oldest among those with a deferred append, or nil.
func (e *engine) findOldestHedgeable() (oldest *replica, proposalTime time.Time) {
	for _, r := range e.orderedReplicas {
		if l := r.leadership; r.deferral.append != nil && l != nil && len(l.proposed) > 0 && (oldest == nil || l.proposed[0].proposalTime.Before(proposalTime)) {
			oldest, proposalTime = r, l.proposed[0].proposalTime
		}
	}
	return oldest, proposalTime
}

func (e *engine) getHedgeDelay() time.Duration { return minHedgeDelay + 2*e.rounds.commitTime }

// scheduleHedge sets hedgeTimer to the time at which the oldest batch is late.
func (e *engine) scheduleHedge() {
	switch oldest, proposalTime := e.findOldestHedgeable(); {
	case proposalTime.Equal(e.hedgedProposalTime):
	case oldest == nil:
		e.hedgeTimer.Stop()
		e.hedgedProposalTime = proposalTime
	default:
		e.hedgeTimer.Reset(e.getHedgeDelay() - time.Since(proposalTime))
		e.hedgedProposalTime = proposalTime
	}
}

// hedge is called when hedgeTimer fires. Unless that batch has been committed, every group turns away from the follower that is late.
func (e *engine) hedge() {
	e.processReplicas()
	oldest, proposalTime := e.findOldestHedgeable()
	if oldest == nil || !proposalTime.Equal(e.hedgedProposalTime) {
		return
	}
	e.metrics.hedges.Inc()
	e.hedgeCount++
	if late := e.peers[oldest.deferral.promptID]; late != nil {
		late.lastHedge = e.hedgeCount
	}
	for _, r := range e.orderedReplicas {
		r.selectDeferredFollower()
	}
}
