package replication

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/burst-runtime/burst/internal/kv"
)

// After a power loss, one replica can hold an entry that no other has received. Its log is then the floor, so only it can lead. If
// the entry's payload is damaged too, no follower can ever append that entry. The replica therefore drops the entry with those that
// follow it, and recovers again as if it had never synced them. See journal/bugs/damaged-payload-of-an-uncommitted-entry.md.

// repairUncommittedPayloads takes the log index of each payload that is missing or suspect, and whose entry is not known to be committed.
func (r *replica) repairUncommittedPayloads(indexes map[kv.Payload]uint64) {
	for _, named := range slices.SortedFunc(maps.Keys(indexes), func(a, b kv.Payload) int { return cmp.Compare(indexes[a], indexes[b]) }) {
		if errors.Is(r.repairPayload(r.engine.ctx, named), errNoOtherCopy) {
			r.engine.postEvent(func() { r.dropUnreplicatedEntries(indexes[named], named) })
			return
		}
	}
}

// dropUnreplicatedEntries removes the entries from index on, if that one names the lost payload and every other voter's log ends before it.
// No quorum has then had any of them. The next collection tries again.
func (r *replica) dropUnreplicatedEntries(index uint64, lost kv.Payload) {
	if r.processReady(); r.pendingWriteCount > 0 || r.pendingApplyCount > 0 || index <= r.getCommitted().Index {
		return
	}
	entries, err := r.Entries(index, index+1, math.MaxUint64)
	if err != nil {
		return
	}
	named, _ := cutPayload(entries[0].Data)
	otherIDs := subtract(slices.Concat(r.recovery.newestReplicas.GetVoters(), listVoters(r.listReportedPendingReplicas())), []uint64{r.engine.storeID})
	if named != lost || len(otherIDs) == 0 || slices.ContainsFunc(otherIDs, func(id uint64) bool {
		answer := r.recovery.answers[id]
		return answer == nil || answer.HasLostData || !(position{answer.LastTerm, answer.LastIndex}).isBefore(position{entries[0].GetTerm(), index})
	}) {
		return
	}
	r.logger.Error("the payload of an entry that no other replica has is damaged; dropping the uncommitted end of the log", "index", index, "payload", lost)
	previousTerm, _ := r.Term(index - 1) // The base of the log is committed.
	r.stopRaft(r.recovery.newestReplicas)
	r.last = position{previousTerm, index - 1}
	r.loggedPayloads = slices.DeleteFunc(r.loggedPayloads, func(logged loggedPayload) bool { return logged.payload == lost })
	r.pendingInstallCount++
	r.queueWrite(&logWrite{replica: r, hardState: r.hardState, firstDroppedIndex: index})
}
