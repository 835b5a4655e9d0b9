package replication

import (
	"maps"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/burst-runtime/burst/internal/wire"
)

// Of five voters, a recovering replica may skip a silent one that the other three have fenced.
//
// Their answers bound every completed quorum. The silent store may also hold a vote or an acknowledgement that the
// replica has forgotten, which one more voter would turn into a quorum. A voter that fences a store therefore ignores its
// Raft messages until that store has answered a later poll, before which it gives up its candidacy or leadership.
//
// Fences are in memory. A restarted voter takes them over from the answers to its poll. See journal/drain-after-a-power-loss.md.

const fencingVoterCount = 5

type fences struct {
	storeIDs map[uint64]bool
	// nonce changes with each new store and each new run that polls, so the poll that ends a fence follows both.
	nonce uint64
	// pollNonces holds the last RecoveryPoll.Nonce of each store.
	pollNonces map[uint64]uint64
	// appliedNonces holds the last RecoveryPoll.FenceNonce of each store. A repeat ends no term, because the answers may be lost.
	appliedNonces map[uint64]uint64
}

func newFences() fences {
	return fences{storeIDs: map[uint64]bool{}, pollNonces: map[uint64]uint64{}, appliedNonces: map[uint64]uint64{}}
}

func (f *fences) renewNonce() { f.nonce = rand.Uint64() | 1 }

func (r *replica) addFence(storeID uint64) {
	if storeID != r.engine.storeID && !r.fences.storeIDs[storeID] {
		r.fences.storeIDs[storeID] = true
		r.fences.renewNonce()
	}
}

func (r *replica) listFencedStores() []uint64 { return slices.Sorted(maps.Keys(r.fences.storeIDs)) }

// canUseFences depends on the placement too, because isDiskProven must know whether an earlier run may have used them.
func (r *replica) canUseFences() bool { return len(r.getPlacement()) == fencingVoterCount }

// findStoreToFence returns the one silent store that keeps this replica from starting Raft, or zero.
func (r *replica) findStoreToFence() uint64 {
	if r.raw != nil || !r.canUseFences() {
		return 0
	}
	if awaited := r.listAwaitedStores(); len(awaited) == 1 && r.engine.peers[awaited[0]].isSuspected() {
		return awaited[0]
	}
	return 0
}

// isFencedByOthers reports whether the three other voters have fenced silentID, in the newest configuration.
func (r *replica) isFencedByOthers(silentID uint64) bool {
	replicas := r.recovery.newestReplicas
	others := subtract(replicas.Voters, []uint64{r.engine.storeID, silentID})
	return r.canUseFences() && len(others) == fencingVoterCount-2 && !slices.ContainsFunc(others, func(id uint64) bool {
		answer := r.recovery.answers[id]
		return !answer.GetHasFiveVoters() || answer.Replicas.GetIndex() != replicas.Index || !slices.Contains(answer.FencedStoreIds, silentID)
	})
}

// applyFenceRequests carries out what poll asks for, before it is answered.
func (r *replica) applyFenceRequests(sender *peer, poll *wire.RecoveryPoll) {
	if r.fences.pollNonces[sender.id] != poll.Nonce {
		r.fences.pollNonces[sender.id] = poll.Nonce
		r.fences.renewNonce()
	}
	if p := r.engine.peers[poll.SilentStoreId]; p != nil && p.isSuspected() {
		r.addFence(p.id)
	}
	if poll.FenceNonce == 0 || poll.FenceNonce == r.fences.appliedNonces[sender.id] {
		return
	}
	r.fences.appliedNonces[sender.id] = poll.FenceNonce
	if r.isLeader() || r.softState.RaftState == raft.StateCandidate {
		r.logger.Warn("another store has fenced this one; starting a new term", "store", sender.name)
		r.endTerm()
	}
}

func (r *replica) updateFences(sender *peer, answer *wire.RecoveryPoll) {
	if answer.FenceNonce == r.fences.nonce {
		delete(r.fences.storeIDs, sender.id)
	}
	if r.raw == nil {
		for _, id := range answer.FencedStoreIds {
			r.addFence(id)
		}
	}
}
