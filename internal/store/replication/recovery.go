package replication

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// repollIntervalTicks is the period of polls while a replica has no leader.
	repollIntervalTicks = 25
	// trustDiskTicks is how long a store with TrustDisk waits for answers.
	trustDiskTicks = 100
)

// recovery makes a replica safe although its disk may have lost votes and acknowledged entries. A
// rolled-back disk looks like a good one, so every start runs it, and an empty disk is only the
// extreme case.
//
// The replica ignores Raft messages until every other voter has answered a poll. Anything that it
// promised earlier was promised to one of them, so the answers bound what it may have forgotten:
//
//   - It adopts the highest term and counts as having voted in it. It therefore neither votes twice in
//     a term nor follows a leader that it helped to depose.
//   - The most up-to-date log is its floor. Until its own log reaches the floor it does not campaign,
//     and grants votes only to candidates that have reached it.
//
// Granting those votes is what lets several stores recover at once: the one with the best log is at
// its floor already, and the others elect it.
//
// No timeout ends the wait for an answer. One may be missing only in the cases of canSkip, or if an operator
// has removed its store or has set TrustDisk. That does not apply to an empty replica, which has no disk contents to trust.
// The answers bound nothing if a quorum is empty (lostquorum.go).
type recovery struct {
	nonce   uint64
	answers map[uint64]*wire.RecoveryPoll
	// newestReplicas is the newest configuration seen here or in an answer.
	newestReplicas *wire.ReplicaSet
	floor          position
	// witnessID is the witness of the last orderly shutdown, or zero.
	witnessID uint64
	// supersetID is the leader that had all the records of this replica when it was discarded, or zero.
	supersetID uint64
	// isLossAccepted is set once an operator has accepted the loss of a quorum (lostquorum.go).
	isLossAccepted bool
}

func newRecovery(replicas *wire.ReplicaSet) recovery {
	return recovery{nonce: rand.Uint64(), answers: map[uint64]*wire.RecoveryPoll{}, newestReplicas: replicas}
}

func (c *recovery) isCaughtUp(last position) bool { return !last.isBefore(c.floor) }

func (c *recovery) observeReplicas(replicas *wire.ReplicaSet) {
	if replicas.GetIndex() > c.newestReplicas.GetIndex() {
		c.newestReplicas = replicas
	}
}

func (r *replica) isRecovered() bool { return r.raw != nil && r.recovery.isCaughtUp(r.getLast()) }

// hasLeaderData reports whether the replica has more than the first state of a new cluster.
func (r *replica) hasLeaderData() bool { return r.last.index > 1 }

// isEmpty reports whether the replica has started without data, in this run or an earlier one, and has not caught up since.
func (r *replica) isEmpty() bool { return !r.hasLeaderData() || r.last.isBefore(r.initialFloor) }

// saveInitialFloor must precede startRaft, so that no entry is durable before the floor is.
func (r *replica) saveInitialFloor() {
	r.initialFloor = r.recovery.floor
	saved := &wire.RecoveryPoll{LastTerm: r.initialFloor.term, LastIndex: r.initialFloor.index}
	r.engine.queueWrite(&logWrite{key: makeGroupKey(kindFloor, r.groupID), value: mustMarshal(saved)})
}

func readInitialFloor(db *database, groupID uint32) position {
	saved := &wire.RecoveryPoll{}
	readMessage(db, makeGroupKey(kindFloor, groupID), saved)
	return position{saved.LastTerm, saved.LastIndex}
}

// isHeld reports whether this store has or should have a replica of the group.
func (r *replica) isHeld() bool {
	return r.last.index > 0 || slices.Contains(r.getPlacement(), r.engine.storeID)
}

func (r *replica) tickRecovery() {
	// After a discard, the responses to earlier writes must precede the poll.
	if !r.isHeld() || r.raw == nil && r.pendingInstallCount > 0 {
		return
	}
	r.recovery.observeReplicas(r.replicas)
	if r.isRemoved() && r.lostCommit == nil {
		if !r.mayBelongToAnotherStore() {
			r.logger.Info("deleting a replica that has moved to another store")
			r.discard()
		}
		return
	}
	// A replica without a leader polls again: it may have been removed, its floor may come from entries that
	// their only holder has lost before syncing them, and a configuration may have been applied since.
	isPeriodDue, leaderlessTicks := r.engine.tickCount%repollIntervalTicks == 0, r.election.leaderlessTicks
	isRepollDue := r.raw == nil && isPeriodDue || leaderlessTicks > 0 && leaderlessTicks%repollIntervalTicks == 0
	if r.raw != nil && !isRepollDue && !isPeriodDue {
		return
	}
	// A store whose answer was skipped is still polled. If it leads an idle group, nothing else would tell it
	// that this replica has lost entries.
	targetIDs := r.listPollTargets()
	if len(r.recovery.newestReplicas.GetVoters()) == 0 && isPeriodDue {
		targetIDs = slices.Sorted(maps.Keys(r.engine.peers)) // All of the placement may be new to the group.
	}
	for _, id := range targetIDs {
		if isRepollDue || r.recovery.answers[id] == nil {
			r.engine.peers[id].link.send(&wire.GroupMessage{Group: r.groupID, Poll: r.describe(r.recovery.nonce)})
		}
	}
	r.evaluateAnswers()
}

// listPollTargets returns the other stores that vote in the group or are about to. A removed store counts as
// lost while it is silent.
func (r *replica) listPollTargets() []uint64 {
	ids := slices.Concat(r.recovery.newestReplicas.GetVoters(), r.getPlacement(), listVoters(r.listReportedPendingReplicas()))
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool {
		p := r.engine.peers[id]
		return p == nil || !isExpected(findEntry(r.engine.directory, id)) && !p.isLive()
	})
}

func (r *replica) describe(nonce uint64) *wire.RecoveryPoll {
	return &wire.RecoveryPoll{
		Nonce: nonce, Term: r.getTerm(), LastTerm: r.last.term, LastIndex: r.last.index, Replicas: r.recovery.newestReplicas,
		PendingReplicas: r.listPendingReplicas(), Committed: r.getCommitted(), HasLostData: r.hasLostData(),
	}
}

// getAnsweredPosition returns the floor that this replica asks of others: the end of its log, or for a learner the
// committed part. No commit has depended on the rest, and a floor that only a learner has reached would block the
// group, as it cannot campaign.
func (r *replica) getAnsweredPosition() position {
	replicas, commitIndex := r.replicas, max(r.hardState.GetCommit(), r.appliedIndex)
	for _, logged := range r.configurations {
		if logged.Index > r.appliedIndex && logged.Index <= commitIndex {
			replicas = logged
		}
	}
	isLearner := slices.Contains(replicas.GetLearners(), r.engine.storeID) || r.isBeingDemoted(r.engine.storeID)
	if term, err := r.Term(commitIndex); err == nil && r.pendingInstallCount == 0 && isLearner {
		return position{term, commitIndex}
	}
	return r.last
}

func (r *replica) answerPoll(sender *peer, poll *wire.RecoveryPoll) {
	r.processReady()
	r.recovery.observeReplicas(r.replicas)
	if r.isLeader() {
		matchIndex := r.getProgress()[sender.id].Match
		if matchTerm, _ := r.Term(matchIndex); poll.LastIndex < matchIndex || poll.LastTerm < matchTerm {
			r.restartTerm(sender.id)
		}
	}
	answer := r.describe(poll.Nonce)
	last := r.getAnsweredPosition()
	answer.LastTerm, answer.LastIndex, answer.HasFourVoters = last.term, last.index, r.hasFourVoters()
	answer.LacksCommitted = lacksEntry(r.applier.state.Load(), poll.Committed)
	sender.link.send(&wire.GroupMessage{Group: r.groupID, PollAnswer: answer})
}

// restartTerm makes the leader campaign again, because a follower has lost entries that it had
// acknowledged. Raft lowers a follower's match index only when a term begins.
func (r *replica) restartTerm(followerID uint64) {
	r.logger.Warn("a follower has lost acknowledged entries; starting a new term", "follower", r.engine.peers[followerID].name)
	r.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &followerID, Term: new(r.getTerm() + 1)})
	r.processReady()
	r.campaign()
}

func (r *replica) receiveAnswer(sender *peer, answer *wire.RecoveryPoll) {
	if answer.Nonce == r.recovery.nonce {
		if answer.LacksCommitted && r.last.term < answer.LastTerm {
			r.keepLostCommit(sender.name, math.MaxUint64)
		}
		r.recovery.answers[sender.id] = answer
		r.recovery.observeReplicas(answer.Replicas)
		r.evaluateAnswers()
	}
}

// listAwaitedStores returns the poll targets that have not answered, while the replica is not recovered.
func (r *replica) listAwaitedStores() []uint64 {
	if r.isRecovered() {
		return nil
	}
	return slices.DeleteFunc(r.listPollTargets(), func(id uint64) bool { return r.recovery.answers[id] != nil })
}

// canSkip reports whether the replica is safe without the answers of silent stores. It is if they are demoted, or if it only replaces them.
// For one store it is also safe if its disk is proven, or if the group has four voters: two quorums of three then
// share a store besides this one. With five, that holds only if the silent one has stopped for good (givenup.go).
func (r *replica) canSkip(silentIDs []uint64) bool {
	if slices.ContainsFunc(silentIDs, func(id uint64) bool { return !r.engine.peers[id].isSuspected() }) {
		return false
	}
	if r.areDemoted(silentIDs) {
		return true
	}
	if isReplacement := r.isReplacementOf(silentIDs); isReplacement || len(silentIDs) > 1 {
		return isReplacement
	}
	silentID := silentIDs[0]
	others := subtract(r.recovery.newestReplicas.Voters, []uint64{r.engine.storeID, silentID})
	isQuorumRedundant := len(r.getPlacement()) == 4 && len(others) == 2 &&
		!slices.ContainsFunc(others, func(id uint64) bool { return !r.recovery.answers[id].GetHasFourVoters() })
	return isQuorumRedundant || r.isDiskProven(silentID) || r.canSkipGivenUp(silentID)
}

// isReplacementOf reports whether the silent stores are leaving, and a majority of the voters shows that this replica
// is no voter and is not about to become one. No commit can then have depended on it.
func (r *replica) isReplacementOf(silentIDs []uint64) bool {
	voters, pendingVoters := r.recovery.newestReplicas.Voters, listVoters(r.listReportedPendingReplicas())
	answerCount := 0
	for id := range r.recovery.answers {
		if slices.Contains(voters, id) {
			answerCount++
		}
	}
	return 2*answerCount > len(voters) && !slices.Contains(voters, r.engine.storeID) && len(subtract(pendingVoters, voters)) == 0 &&
		!slices.ContainsFunc(silentIDs, func(id uint64) bool { return isActive(findEntry(r.engine.directory, id)) })
}

// hasFourVoters reports whether the group has four voters and the log holds no further change of them.
func (r *replica) hasFourVoters() bool {
	if r.last.index == 0 { // Under the first directory, the voters are the placement.
		return r.engine.directory.Version == 1 && len(r.getPlacement()) == 4 && r.recovery.newestReplicas.GetIndex() <= 1
	}
	return len(r.replicas.GetVoters()) == 4 && r.replicas.Index == r.recovery.newestReplicas.Index && r.pendingInstallCount == 0 && len(r.listPendingReplicas()) == 0
}

// listPendingReplicas returns the configurations that are in the synced log and not applied. One of them may be
// committed, and its voters may have gone on without this replica.
func (r *replica) listPendingReplicas() (pending []*wire.ReplicaSet) {
	for _, replicas := range r.configurations {
		if replicas.Index > r.appliedIndex {
			pending = append(pending, replicas)
		}
	}
	return pending
}

// listReportedPendingReplicas returns the pending configurations of this replica and of all answers.
func (r *replica) listReportedPendingReplicas() []*wire.ReplicaSet {
	pending := r.listPendingReplicas()
	for _, answer := range r.recovery.answers {
		pending = append(pending, answer.PendingReplicas...)
	}
	return pending
}

func listVoters(configurations []*wire.ReplicaSet) (ids []uint64) {
	for _, replicas := range configurations {
		ids = append(ids, replicas.Voters...)
	}
	return ids
}

// evaluateAnswers sets the floor and starts Raft once all answers are present.
func (r *replica) evaluateAnswers() {
	if r.isRecovered() || r.pendingInstallCount > 0 || len(r.recovery.newestReplicas.GetVoters()) == 0 {
		return
	}
	isTrusted := r.engine.config.TrustDisk && !r.isEmpty() && r.engine.tickCount >= trustDiskTicks
	if awaited := r.listAwaitedStores(); !isTrusted && len(awaited) > 0 && !r.canSkip(awaited) || r.isQuorumLost() {
		return
	}
	term, floor := r.getTerm(), position{}
	for _, id := range r.listPollTargets() {
		answer := r.recovery.answers[id]
		term = max(term, answer.GetTerm())
		if last := (position{answer.GetLastTerm(), answer.GetLastIndex()}); floor.isBefore(last) {
			floor = last
		}
	}
	r.recovery.floor = floor
	if r.raw != nil || r.pendingApplyCount > 0 || r.lostCommit != nil {
		return
	}
	if !r.hasLeaderData() && r.last.isBefore(floor) {
		r.saveInitialFloor()
	}
	if r.recovery.isLossAccepted {
		term += LossTermStep - term%LossTermStep
	}
	// A vote for itself, without a campaign, is a vote that nobody can use.
	r.hardState = &raftpb.HardState{Term: &term, Vote: new(r.engine.storeID), Commit: new(max(r.hardState.GetCommit(), r.appliedIndex))}
	r.startRaft()
	// All peers have just answered, so the preferred leader gets a whole timeout to win.
	r.election = election{waitTicks: r.engine.failureTimeoutTicks * slices.Index(r.getPlacement(), r.engine.storeID)}
	r.isDirty = true
}

// filterForRecovery reports whether to step a peer's message, and removes claims from it that rest
// on entries which this replica or the sender may have lost.
func (r *replica) filterForRecovery(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return r.recovery.isCaughtUp(position{message.GetLogTerm(), message.GetIndex()})
	case raftpb.MsgTimeoutNow:
		return r.isRecovered() && !r.isOutvoted(r.engine.storeID)
	case raftpb.MsgHeartbeat:
		// Only a log that ends in the leader's term is known to be a prefix of the leader's log.
		if r.last.term == message.GetTerm() {
			message.Commit = new(min(message.GetCommit(), r.last.index))
		} else {
			message.Commit = nil
		}
	case raftpb.MsgAppResp:
		if message.GetReject() {
			r.processReady()
			if r.isLeader() && message.GetTerm() == r.getTerm() && message.GetRejectHint() < r.getProgress()[message.GetFrom()].Match {
				r.restartTerm(message.GetFrom())
			}
		}
	}
	return true
}

// isRemoved reports whether the replica has data although the group has moved to other stores.
func (r *replica) isRemoved() bool {
	isIdle := r.pendingWriteCount == 0 && r.pendingApplyCount == 0
	return isIdle && !slices.Contains(r.getPlacement(), r.engine.storeID) &&
		!slices.Contains(listReplicaIDs(r.recovery.newestReplicas), r.engine.storeID)
}

// discard deletes the log and the state. The term and the newest configuration stay, so that polls
// from outdated replicas are still answered correctly.
func (r *replica) discard() {
	r.queueWrite(r.replaceState(&wire.AppliedState{Replicas: r.recovery.newestReplicas}))
}

// replaceState stops Raft, switches to a state without records, and begins a new recovery. The caller queues the returned write.
func (r *replica) replaceState(state *wire.AppliedState) *logWrite {
	r.stopRaft(state.Replicas)
	state.Generation = rand.Uint64()
	r.hardState = &raftpb.HardState{Term: new(max(r.getTerm(), state.Term))}
	r.adoptState(state)
	return &logWrite{replica: r, installed: state, hardState: r.hardState}
}

// stopRaft begins a new recovery, in which replicas is the newest known configuration.
func (r *replica) stopRaft(replicas *wire.ReplicaSet) {
	r.endLeadership()
	r.raw, r.recovery, r.election = nil, newRecovery(replicas), election{}
	r.softState, r.replicatedIndex = raft.SoftState{}, 0
	clear(r.emptyAppends)
}
