package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// rankDelayTicks separates the campaigns of successive stores in a placement.
	rankDelayTicks = 2
	// voteTimeoutTicks is how long the first round of real votes may take. It doubles with each round.
	voteTimeoutTicks = 4
	maxVoteBackoff   = 4
)

// election decides when a follower campaigns, in place of Raft's own timer. That timer is random
// between one and two timeouts; here the successor is fixed by the placement and campaigns after one
// timeout, or at once when the leader's process is gone. PreVote makes an early campaign harmless.
//
// Time is counted in ticks of the event loop, so a store that was itself starved or paused does not
// blame its leader.
type election struct {
	// silentTicks counts the ticks since the last message from the leader.
	silentTicks int
	// waitTicks counts down to the next campaign while there is no leader.
	waitTicks int
	// leaderlessTicks counts the ticks since a leader was known.
	leaderlessTicks int
	// roundCount is the number of terms that began since a leader was known.
	roundCount int
}

func (r *replica) tickElection() {
	e := &r.election
	if leaderID := r.softState.Lead; leaderID != raft.None {
		e.silentTicks++
		// The successor waits one more tick, so that the other follower has forgotten the leader too.
		if leader := r.engine.peers[leaderID]; leader == nil || e.silentTicks >= leader.getTimeoutTicks()-1 || leader.suspectsThisStore() {
			r.logger.Info("lost contact with the leader", "silence", time.Duration(e.silentTicks)*tickInterval)
			r.forgetLeader(1)
		}
		return
	}
	e.leaderlessTicks++
	if r.pendingWriteCount > 0 {
		return // A vote or an append is still being synced.
	}
	if e.waitTicks--; e.waitTicks <= 0 {
		r.campaign()
	}
}

// forgetLeader lets this replica grant votes, and schedules its own campaign.
func (r *replica) forgetLeader(delayTicks int) {
	r.election.waitTicks = delayTicks + rankDelayTicks*r.getRank(r.softState.Lead)
	mustSucceed(r.raw.ForgetLeader())
	r.isDirty = true
	if r.election.waitTicks == 0 {
		r.campaign()
	}
}

// getRank returns the number of live stores that precede this one as successors of excludedID.
func (r *replica) getRank(excludedID uint64) int {
	rank := 0
	for _, id := range r.getPlacement() {
		if id == r.engine.storeID {
			break
		}
		if id != excludedID && r.engine.isHealthy(id) {
			rank++
		}
	}
	return rank
}

func (r *replica) campaign() {
	r.election.waitTicks = min(1+r.election.leaderlessTicks/10, 10)
	isOutvoted := r.isOutvoted(r.engine.storeID)
	if r.recovery.isCaughtUp(r.getLast()) && slices.Contains(r.replicas.GetVoters(), r.engine.storeID) && (!isOutvoted || r.isOnlyCandidate()) &&
		!r.isBeingDemoted(r.engine.storeID) {
		r.comparison.isVerified = r.comparison.isVerified && !isOutvoted
		mustSucceed(r.raw.Campaign())
		r.isDirty = true
	}
}

// isOnlyCandidate reports whether the other voters are live, and have long been unable to campaign for lack of entries.
func (r *replica) isOnlyCandidate() bool {
	return r.election.leaderlessTicks > 2*repollIntervalTicks && !slices.ContainsFunc(subtract(r.replicas.GetVoters(), []uint64{r.engine.storeID}), func(id uint64) bool {
		report := r.getReplicaReport(id)
		return report == nil || report.IsRecovered
	})
}

// observeRoleChange is called after the term, the role or the leader has changed.
func (r *replica) observeRoleChange(previousTerm uint64) {
	e := &r.election
	switch {
	case r.softState.Lead != raft.None:
		*e = election{}
	case r.getTerm() != previousTerm:
		timeoutTicks := voteTimeoutTicks << min(e.roundCount, maxVoteBackoff)
		e.waitTicks = timeoutTicks + rankDelayTicks*r.getRank(raft.None) + r.engine.random.IntN(timeoutTicks/2)
		e.roundCount++
	}
}

// filterForElection updates the timers from a peer's message and reports whether to step it.
func (r *replica) filterForElection(sender *peer, message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if sender.suspectsThisStore() {
			return false // Following it would only block the election of a working leader.
		}
		if message.GetTerm() >= r.getTerm() {
			r.election.silentTicks = 0
		}
		// Each append queues a response behind the stalled write.
		return message.GetType() == raftpb.MsgHeartbeat || r.pendingWriteCount < maxPendingWriteCount
	case raftpb.MsgPreVote:
		if sender.suspectsThisStore() {
			return false // This store would not follow it.
		}
		if message.GetFrom() == r.softState.Lead && message.GetTerm() > r.getTerm() {
			r.forgetLeader(1) // It has stepped down.
		}
		isCandidateBehind := position{message.GetLogTerm(), message.GetIndex()}.isBefore(r.last)
		if isCandidateBehind && r.softState == (raft.SoftState{}) && r.election.roundCount == 0 {
			r.campaign() // It cannot win, so waiting for its turn is useless.
		}
		return r.pendingWriteCount < maxPendingWriteCount
	}
	return true
}
