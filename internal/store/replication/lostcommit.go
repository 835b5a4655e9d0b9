package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A group can lose a commit only through several faults, or through an operator who trusts the wrong disk. A replica
// that returns with such a commit is its last copy. Raft would replace it, and a moved group would delete it, so both
// are preceded by two checks: the group's history has the replica's last committed entry, and a snapshot has the
// replica's records in every bucket that has not been deleted.

// maxTermStartCount bounds AppliedState.TermStarts.
const maxTermStartCount = 256

// lostCommit is the evidence that a replica holds a commit which its group lacks.
type lostCommit struct {
	// storeName names the store that lacks it.
	storeName string
	// term is the last one whose leader is not asked for another snapshot.
	term uint64
}

// advanceState moves state to the position of entry. It does not modify the elements of TermStarts.
func advanceState(state *wire.AppliedState, entry *raftpb.Entry) {
	if starts := state.TermStarts; entry.GetTerm() != state.Term {
		state.TermStarts = slices.Concat(starts[max(len(starts)+1-maxTermStartCount, 0):], []*wire.LogPosition{{Term: entry.GetTerm(), Index: entry.GetIndex()}})
	}
	state.Index, state.Term = entry.GetIndex(), entry.GetTerm()
}

// lacksEntry reports whether the history of state provably has no entry at committed.
func lacksEntry(state *wire.AppliedState, committed *wire.LogPosition) bool {
	if committed.GetIndex() == 0 {
		return false
	}
	return state.Index <= committed.Index && state.Term > committed.Term || slices.ContainsFunc(state.TermStarts, func(start *wire.LogPosition) bool {
		return (start.Index <= committed.Index) != (start.Term <= committed.Term)
	})
}

// getCommitted returns the last entry that this replica knows to be committed.
func (r *replica) getCommitted() *wire.LogPosition {
	index := min(r.hardState.GetCommit(), r.getLast().index)
	// A pending write may be about to replace the synced entries.
	if term, err := r.Term(index); err == nil && r.pendingWriteCount == 0 && index > r.appliedIndex {
		return &wire.LogPosition{Term: term, Index: index}
	}
	state := r.applier.state.Load()
	return &wire.LogPosition{Term: state.Term, Index: state.Index}
}

// lacksBucketRecords reports whether a later state, whose records are stored, lacks a key that the state of a has in a
// bucket. Buckets below its oldest one have been deleted.
func (a *applier) lacksBucketRecords(later *wire.AppliedState) bool {
	view, own := a.openSavedState()
	defer view.Close()
	laterSums, oldestID := later.Checksum.GetBuckets(), uint64(math.MaxUint64)
	for id := range laterSums {
		oldestID = min(oldestID, id)
	}
	ownPrefix, laterPrefix := makeRecordPrefix(a.groupID, own.Generation), makeRecordPrefix(a.groupID, later.Generation)
	laterKeys, err := view.NewIter(&pebble.IterOptions{LowerBound: laterPrefix, UpperBound: makePrefixEnd(laterPrefix)})
	mustSucceed(err)
	defer func() { mustSucceed(laterKeys.Close()) }()
	return own.Index <= later.Index && slices.ContainsFunc(slices.Sorted(maps.Keys(own.Checksum.GetBuckets())), func(id uint64) (isLacking bool) {
		if id < oldestID || laterSums[id] == own.Checksum.Buckets[id] {
			return false
		}
		start := slices.Concat(ownPrefix, binary.BigEndian.AppendUint64([]byte{kv.BucketTable}, id))
		scanRange(view, start, makePrefixEnd(start), func(key, _ []byte) bool {
			expected := slices.Concat(laterPrefix, key[len(ownPrefix):])
			isLacking = !laterKeys.SeekGE(expected) || !bytes.Equal(laterKeys.Key(), expected)
			return !isLacking
		})
		return isLacking
	})
}

func (r *replica) keepLostCommit(storeName string, term uint64) {
	if r.lostCommit == nil {
		r.logger.Error("this replica holds committed writes that another one lacks; keeping it", "store", storeName)
	} else if r.lostCommit.term > term {
		return
	}
	r.lostCommit = &lostCommit{storeName: storeName, term: term}
}

// describeLostCommits returns the problems of this store's report.
func (e *engine) describeLostCommits() (problems []string) {
	for _, r := range e.orderedReplicas {
		if r.lostCommit != nil {
			problems = append(problems, fmt.Sprintf("the replica of group %d on %s holds committed writes that the one on %s lacks, so it is kept and does not catch up. "+
				"To replace it, stop %[2]s, save its data directory, and start it with an empty one", r.groupID, e.config.Endpoint.Name(), r.lostCommit.storeName))
		}
	}
	return problems
}
