package replication

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	maxMessageBytes  = 256 << 10
	maxInflightBytes = 2 << 20
	maxApplyingBytes = 4 << 20
	// maxPendingWriteCount bounds the writes that a group queues behind a stalled disk.
	maxPendingWriteCount = 1024
	// quiescentTicks is the period at which a quiescent leader is ticked, which repeats a lost commit index.
	quiescentTicks = 50
)

// replica is one group on this store. Every store has one for every group; it is empty while the
// group is placed elsewhere. Apart from the atomic and the immutable fields, it belongs to the event loop.
type replica struct {
	*stableLog
	engine  *engine
	applier *applier
	logger  *slog.Logger
	// isDirty is set when the replica may have work for the event loop.
	isDirty bool

	// raw is nil until the recovery poll is complete.
	raw       *raft.RawNode
	hardState *raftpb.HardState
	softState raft.SoftState
	replicas  *wire.ReplicaSet
	// last includes the entries that are not synced yet.
	last         position
	appliedIndex uint64
	// previousLastIndex is the index of last at the previous tick.
	previousLastIndex uint64
	// replicatedIndex is the index up to which every replica has the log, as far as known.
	replicatedIndex   uint64
	pendingWriteCount int
	pendingApplyCount int
	// pendingInstallCount is the number of pending writes that replace the state, or drop entries while Raft is stopped.
	pendingInstallCount int
	// receivedSnapshot is set while its MsgSnap is being stepped, and cleared if Raft accepts it.
	receivedSnapshot *wire.AppliedState
	nextFetchTick    int
	// exportedIndexes holds, by store, the index of the state that it has last fetched from this leader, until it has caught up.
	exportedIndexes map[uint64]uint64
	// lacksSpace is set from a declined write until the disk has room again or a state is installed.
	lacksSpace bool
	// emptyAppends holds, by receiver, a MsgApp without entries until the next tick. Most only announce
	// a commit index, which the next MsgApp carries too.
	emptyAppends map[uint64]*raftpb.Message

	recovery   recovery
	election   election
	deferral   deferral
	comparison comparison
	payloads   replicaPayloads
	leadership *leadership
	// initialFloor is the floor with which the replica last started without data. It is zero on a disk that has saved none.
	initialFloor position
	// foundedTerm is that of the last founding that this process has carried out.
	foundedTerm uint64
	// lostCommit is set while the replica must be neither replaced nor deleted.
	lostCommit *lostCommit
	// leadDone is closed when the last call of Lead has returned.
	leadDone chan struct{}
}

func newReplica(e *engine, groupID uint32, machine StateMachine) *replica {
	r := &replica{
		stableLog:       loadStableLog(e.db, groupID),
		engine:          e,
		applier:         newApplier(e.db, groupID, machine),
		logger:          e.config.Logger.With("group", groupID),
		hardState:       &raftpb.HardState{},
		comparison:      newComparison(),
		initialFloor:    readInitialFloor(e.db, groupID),
		emptyAppends:    map[uint64]*raftpb.Message{},
		exportedIndexes: map[uint64]uint64{},
	}
	r.payloads.initialize(e.db, groupID)
	readMessage(e.db, makeGroupKey(kindHardState, groupID), r.hardState)
	state := r.applier.state.Load()
	r.replicas, r.appliedIndex, r.last = state.Replicas, state.Index, r.getLast()
	r.recovery = newRecovery(state.Replicas)
	r.recovery.witnessID = e.lastShutdown.Witnesses[groupID]
	r.applier.startIndexing = func(records *recordCache) {
		e.spawn(func() {
			e.indexingMutex.Lock()
			defer e.indexingMutex.Unlock()
			records.indexBuckets(e.ctx)
		})
	}
	r.applier.complete = func(jobs []applyJob) { e.postEvent(func() { r.finishApply(jobs) }) }
	return r
}

// startRaft creates the Raft state machine from hardState and the log.
func (r *replica) startRaft() {
	raw, err := raft.NewRawNode(&raft.Config{
		ID:      r.engine.storeID,
		Storage: r,
		Applied: r.appliedIndex,
		// Only leaders are ticked, so this is the period of CheckQuorum. See election.go.
		ElectionTick:              r.engine.getQuorumCheckTicks(),
		HeartbeatTick:             1,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(r.logger.Handler(), slog.LevelDebug)},
	})
	mustSucceed(err)
	r.raw = raw
}

// InitialState implements raft.Storage.
func (r *replica) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	if r.appliedIndex == 0 {
		return r.hardState, makeConfState(nil), nil // The configuration arrives with the first snapshot.
	}
	return r.hardState, makeConfState(r.replicas), nil
}

// Snapshot implements raft.Storage. It names the position that a follower must reach to go on with the log.
func (r *replica) Snapshot() (*raftpb.Snapshot, error) {
	return makeRaftSnapshot(position{r.slots[0].term, r.baseIndex}, r.replicas), nil
}

func makeRaftSnapshot(last position, replicas *wire.ReplicaSet) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &last.index, Term: &last.term, ConfState: makeConfState(replicas)}}
}

func makeConfState(replicas *wire.ReplicaSet) *raftpb.ConfState {
	return &raftpb.ConfState{Voters: slices.Clone(replicas.GetVoters()), Learners: slices.Clone(replicas.GetLearners()), AutoLeave: new(false)}
}

func (r *replica) getTerm() uint64 { return r.hardState.GetTerm() }

func (r *replica) isLeader() bool { return r.softState.RaftState == raft.StateLeader }

// step passes a message to Raft, which rejects only responses from stores outside the group.
func (r *replica) step(message *raftpb.Message) {
	if r.raw == nil {
		return
	}
	if err := r.raw.Step(message); err != nil {
		r.logger.Debug("Raft ignored a message", "type", message.GetType(), "error", err)
	}
	r.isDirty = true
}

// receive handles a Raft message from a peer.
func (r *replica) receive(sender *peer, message *raftpb.Message) {
	switch {
	case !r.filterForRole(sender, message) || !r.filterForSpace(message) || !r.filterForPayloads(sender, message):
	case message.GetSnapshot().GetMetadata().GetIndex() > r.appliedIndex:
		r.startSnapshotFetch(sender, message)
	default: // Raft answers any other MsgSnap with its commit index.
		r.step(message)
	}
}

// filterForRole reports whether the replica's present role lets it step a peer's message.
func (r *replica) filterForRole(sender *peer, message *raftpb.Message) bool {
	return r.raw != nil && r.filterForRecovery(message) && r.filterForElection(sender, message) && r.filterForDemotion(message)
}

// receiveHeartbeat handles a group's part of a store's heartbeat. Raft sees it only if it names a new leader.
func (r *replica) receiveHeartbeat(sender *peer, heartbeat *wire.GroupHeartbeat) {
	if r.softState.Lead != sender.id || r.getTerm() != heartbeat.Term {
		r.receive(sender, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &sender.id, To: &r.engine.storeID, Term: &heartbeat.Term})
		return
	}
	r.election.silentTicks, r.replicatedIndex = 0, heartbeat.ReplicatedIndex
}

// process hands out all the work that Raft has.
func (r *replica) process() {
	r.processReady()
	if r.leadership != nil {
		r.forwardTransfer()
		r.processReady()
	}
}

func (r *replica) processReady() {
	if r.raw == nil || !r.raw.HasReady() {
		return
	}
	ready := r.raw.Ready()
	previousTerm, previousState := r.getTerm(), r.softState
	if !raft.IsEmptyHardState(ready.HardState) {
		r.hardState = ready.HardState
	}
	if ready.SoftState != nil {
		r.softState = *ready.SoftState
	}
	for _, message := range ready.Messages {
		r.dispatch(message, ready.MustSync)
	}
	if r.getTerm() != previousTerm || r.softState != previousState {
		r.observeRoleChange(previousTerm)
		r.endLeadership()
		notify(r.applier.queue.signal)
	}
	if r.leadership != nil {
		r.leadership.releaseReads(ready.ReadStates, r.appliedIndex)
	}
}

func (r *replica) dispatch(message *raftpb.Message, mustSync bool) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		r.queueAppend(message, mustSync)
	case raftpb.MsgStorageApply:
		job := applyJob{entries: message.Entries, responses: message.Responses}
		if r.leadership != nil {
			job.batches = r.leadership.takeProposed(message.Entries)
		}
		r.pendingApplyCount++
		// Nobody waits for a follower's state, so it applies a whole tick's entries in one batch.
		if r.applier.queue.putWithoutSignal(job); r.softState.RaftState != raft.StateFollower || len(job.batches) > 0 {
			notify(r.applier.queue.signal)
		}
	case raftpb.MsgSnap:
		r.send(message)
		r.raw.ReportSnapshot(message.GetTo(), raft.SnapshotFailure) // The next heartbeat repeats it.
	case raftpb.MsgApp:
		if len(message.Entries) == 0 {
			r.emptyAppends[message.GetTo()] = message
			return
		}
		if delete(r.emptyAppends, message.GetTo()); !r.isSpared(message.GetTo()) && !r.deferAppend(message) {
			r.send(message)
		}
	default:
		r.send(message)
	}
}

func (r *replica) send(message *raftpb.Message) {
	if receiver := r.engine.peers[message.GetTo()]; receiver != nil {
		receiver.link.sendRaft(r.groupID, message)
	}
}

// queueAppend passes a MsgStorageAppend to the log writer. A change of the commit index alone is not
// written: it is saved with the next entries.
func (r *replica) queueAppend(message *raftpb.Message, mustSync bool) {
	write := &logWrite{replica: r, entries: message.Entries}
	if !raft.IsEmptySnap(message.Snapshot) {
		write.installed, r.receivedSnapshot = r.receivedSnapshot, nil
		r.adoptState(write.installed)
	}
	if count := len(message.Entries); count > 0 {
		r.notePayloads(message.Entries...)
		r.markNewPayloads(message.Entries)
		last := position{message.Entries[count-1].GetTerm(), message.Entries[count-1].GetIndex()}
		write.truncatesSuffix, r.last = last.index < r.last.index, last
	}
	if mustSync || write.installed != nil {
		write.hardState = proto.CloneOf(r.hardState)
	}
	for _, response := range message.Responses {
		if response.GetTo() == r.engine.storeID {
			write.localResponses = append(write.localResponses, response)
		} else if receiver := r.engine.peers[response.GetTo()]; receiver != nil {
			write.remoteResponses = append(write.remoteResponses, addressedMessage{receiver.link, response})
		}
	}
	if write.hardState != nil || len(message.Responses) > 0 {
		r.queueWrite(write)
	}
}

// adoptState records that a write which installs state is about to be queued.
func (r *replica) adoptState(state *wire.AppliedState) {
	r.replicas, r.appliedIndex, r.last = state.Replicas, state.Index, position{state.Term, state.Index}
	r.pendingInstallCount++
	r.lacksSpace, r.loggedPayloads = false, nil
}

func (r *replica) queueWrite(write *logWrite) {
	r.pendingWriteCount++
	r.engine.queueWrite(write)
}

func (r *replica) finishWrite(write *logWrite) {
	r.pendingWriteCount--
	if write.installed != nil {
		r.pendingInstallCount--
		r.reset(position{write.installed.Term, write.installed.Index})
	}
	if write.firstDroppedIndex != 0 {
		r.pendingInstallCount--
		r.truncate(write.firstDroppedIndex)
	}
	r.append(write.entries)
	r.forgetPayloads(write.compactedIndex)
	for _, response := range write.localResponses {
		r.step(response)
	}
}

func (r *replica) finishApply(jobs []applyJob) {
	r.processReady()
	for _, job := range jobs {
		if len(job.entries) > 0 {
			r.pendingApplyCount--
		}
		for _, entry := range job.entries {
			if entry.GetIndex() != r.appliedIndex+1 {
				continue // The state was replaced after the entry was queued.
			}
			r.appliedIndex++
			if entry.GetType() == raftpb.EntryConfChange {
				var change *raftpb.ConfChange
				change, r.replicas = decodeConfChange(entry)
				r.raw.ApplyConfChange(change)
				r.recovery.observeReplicas(r.replicas)
				if r.leadership != nil {
					r.leadership.isChanging = false
				}
			}
			if r.leadership == nil && r.isLeader() && entry.GetTerm() == r.getTerm() {
				r.beginLeadership()
			}
		}
		for _, response := range job.responses {
			r.step(response)
		}
	}
	if r.leadership != nil {
		r.leadership.releaseReads(nil, r.appliedIndex)
	}
}

func (r *replica) tick() {
	r.processReady()
	r.selectDeferredFollower()
	for _, message := range r.emptyAppends {
		r.send(message)
	}
	clear(r.emptyAppends)
	if r.pendingApplyCount > 0 {
		notify(r.applier.queue.signal)
	}
	r.tickFounding()
	r.tickRecovery()
	if r.raw == nil {
		return
	}
	if !r.isLeader() {
		r.tickElection()
	} else if !r.isQuiescent() || r.engine.tickCount%quiescentTicks == 0 {
		r.raw.Tick()
		r.tickTransfer()
		r.isDirty = true
	}
	r.previousLastIndex = r.last.index
	r.trimLog()
}

// isQuiescent reports whether the leader needs neither Raft's heartbeats, which repeat lost messages, nor its
// quorum check: every replica is healthy and has what was sent a tick ago. The store's heartbeat is enough then.
func (r *replica) isQuiescent() bool {
	l := r.leadership
	isQuiescent := l != nil && l.confirming == nil && l.transferTarget == raft.None
	r.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isCurrent := progress.State == tracker.StateReplicate && progress.Match >= r.previousLastIndex
		isQuiescent = isQuiescent && (id == r.engine.storeID || isCurrent && r.comparison.agreements[id] && r.engine.isHealthy(id))
	})
	return isQuiescent
}

// getProgress returns the leader's view of each replica, its own included.
func (r *replica) getProgress() map[uint64]tracker.Progress {
	progress := make(map[uint64]tracker.Progress, replicaCount)
	r.raw.WithProgress(func(id uint64, _ raft.ProgressType, value tracker.Progress) { progress[id] = value })
	return progress
}
