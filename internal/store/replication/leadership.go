package replication

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// maxPipelinedEntries bounds a group's uncommitted entries. Further commands join one batch, so the
// cost per command falls as the load rises.
const maxPipelinedEntries = 6

// leadership is the event loop's half of a Group.
type leadership struct {
	group     *Group
	startTick int
	isServing bool
	// isChanging is set until a proposed change of replicas is applied. Proposals are held meanwhile, so a new voter
	// saves its promotion as committed before it acknowledges a command whose commit may depend on it.
	isChanging bool
	// demotedID is the store that the last proposed change demotes, or zero.
	demotedID uint64
	// proposed holds the batches that are in the log but not committed, in log order.
	proposed []*commandBatch
	// confirming waits for the one ReadIndex in flight.
	confirming confirmation
	// confirmed waits for apply, in index order.
	confirmed []confirmedRead
	// transferTarget is the store that has been about to take over since transferTick. Proposals are held meanwhile.
	transferTarget uint64
	transferTick   int
	// checkedCommitIndex is the commit index at the previous report, which current replicas have passed.
	checkedCommitIndex uint64
}

type confirmedRead struct {
	index        uint64
	confirmation confirmation
}

// beginLeadership is called once the first entry of the term is applied.
func (r *replica) beginLeadership() {
	group := &Group{replica: r, term: r.getTerm(), records: r.applier.records.Load(), cancel: func() {}}
	r.leadership = &leadership{group: group, startTick: r.engine.tickCount}
	r.serveIfVerified()
}

// serveIfVerified announces the leadership and passes it to the state machine, once the state is verified.
func (r *replica) serveIfVerified() {
	if r.comparison.isVerified = r.comparison.isVerified || r.canVerify(); !r.comparison.isVerified || r.leadership == nil || r.leadership.isServing {
		return
	}
	ctx, cancel := context.WithCancel(r.engine.ctx)
	group := r.leadership.group
	r.leadership.isServing, group.cancel = true, cancel
	previousDone, done := r.leadDone, make(chan struct{})
	r.leadDone = done
	r.engine.spawn(func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		r.applier.machine.Lead(ctx, group, group.term)
	})
	r.logger.Info("leading group", "term", group.term)
	r.engine.metrics.leaderships.Inc()
	r.engine.needsAnnouncement = true
}

func (r *replica) isServing() bool { return r.leadership != nil && r.leadership.isServing }

func (r *replica) endLeadership() {
	l := r.leadership
	if l == nil {
		return
	}
	r.leadership = nil
	l.group.end()
	for _, batch := range l.proposed {
		batch.finish(ErrOutcomeUnknown)
	}
	l.confirming.resolve(l.group.makeNotLeaderError())
	for _, read := range l.confirmed {
		read.confirmation.resolve(l.group.makeNotLeaderError())
	}
	r.engine.needsAnnouncement = true
}

// forwardRequests passes queued commands and confirmations to Raft.
func (r *replica) forwardRequests() {
	if r.processReady(); r.leadership == nil {
		return
	}
	l := r.leadership
	if l.confirming == nil {
		if l.confirming = l.group.takeConfirmation(); l.confirming != nil {
			r.raw.ReadIndex(nil)
		}
	}
	for l.canPropose() {
		batch := l.group.takeBatch()
		if batch == nil {
			break
		}
		if err := r.raw.Propose(batch.data); err != nil {
			batch.finish(l.group.makeNotLeaderError())
			continue
		}
		l.proposed, batch.proposalTime = append(l.proposed, batch), time.Now()
		r.engine.rounds.commandCount += batch.commandCount
	}
	r.isDirty = true
}

// forwardTransfer lets Raft hand over the leadership. A short wait for the proposed entries gives each a known outcome.
func (r *replica) forwardTransfer() {
	if l, e := r.leadership, r.engine; l.transferTarget != raft.None && (len(l.proposed) == 0 || e.tickCount >= l.transferTick+e.failureTimeoutTicks/3) {
		r.raw.TransferLeader(l.transferTarget)
	}
}

func (l *leadership) canPropose() bool {
	return l.transferTarget == raft.None && !l.isChanging && len(l.proposed) < maxPipelinedEntries
}

func (l *leadership) hasRequestsInFlight() bool { return l.confirming != nil || len(l.proposed) > 0 }

// hasForwardableRequests reports whether forwardRequests has work.
func (l *leadership) hasForwardableRequests() bool {
	l.group.mutex.Lock()
	defer l.group.mutex.Unlock()
	return l.confirming == nil && l.group.nextConfirmation != nil || l.canPropose() && l.group.hasBatchLocked()
}

// takeProposed returns the batches of committed entries. The entries of this term that
// carry commands are exactly the proposed batches, in order.
func (l *leadership) takeProposed(entries []*raftpb.Entry) (batches []*commandBatch) {
	for _, entry := range entries {
		if entry.GetTerm() == l.group.term && entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
			batches = append(batches, l.proposed[0])
			l.proposed[0].index = entry.GetIndex()
			l.group.replica.engine.observeCommit(l.group.replica.groupID, time.Since(l.proposed[0].proposalTime))
			l.proposed = slices.Delete(l.proposed, 0, 1)
		}
	}
	return batches
}

// releaseReads answers the confirmations that readStates and appliedIndex satisfy.
func (l *leadership) releaseReads(readStates []raft.ReadState, appliedIndex uint64) {
	if len(readStates) > 0 && l.confirming != nil {
		l.confirmed = append(l.confirmed, confirmedRead{readStates[0].Index, l.confirming})
		l.confirming = nil
	}
	for len(l.confirmed) > 0 && l.confirmed[0].index <= appliedIndex {
		l.confirmed[0].confirmation.resolve(nil)
		l.confirmed = l.confirmed[1:]
	}
}
