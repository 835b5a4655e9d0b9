package replication

import (
	"bytes"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/kv"
)

const (
	reclaimInterval = 5 * time.Second
	// minReclaimedBytes is above the estimate's error, which is a few blocks.
	minReclaimedBytes = 1 << 20
	// maxIdleEntryCount is the most entries that an idle group applies in a reclaimInterval.
	maxIdleEntryCount = 10
)

// reclaimDeletedRanges compacts the keys of each group's other generations, those before its oldest bucket, and those
// before an idle group's oldest log entry. Pebble compacts only after enough writes, and a store that lacks space
// takes none, so they would stay on its disk.
func (e *engine) reclaimDeletedRanges() {
	previousIndexes := map[uint32]uint64{}
	for clock.Sleep(e.ctx, reclaimInterval) {
		for _, r := range e.orderedReplicas {
			state := r.applier.state.Load()
			e.reclaimRecords(r.groupID, state.Generation)
			if state.Index-previousIndexes[r.groupID] <= maxIdleEntryCount {
				log := makeGroupKey(kindLog, r.groupID)
				e.compactBeforeFirstKey(log, makePrefixEnd(log), len(makeLogKey(r.groupID, 0)))
			}
			previousIndexes[r.groupID] = state.Index
		}
	}
}

// reclaimRecords compacts the deleted generations and buckets of a group, with their indexes.
func (e *engine) reclaimRecords(groupID uint32, generation uint64) {
	for _, kind := range generationKinds {
		all, current := makeGroupKey(kind, groupID), makeGenerationPrefix(kind, groupID, generation)
		e.compactBeforeFirstKey(all, current, len(current))
		e.compactBeforeFirstKey(makePrefixEnd(current), makePrefixEnd(all), len(current))
		buckets := slices.Concat(current, []byte{kv.BucketTable})
		e.compactBeforeFirstKey(buckets, makePrefixEnd(buckets), len(current)+kv.BucketPrefixBytes)
	}
}

// compactBeforeFirstKey compacts from start to the first keyBytes of the first key in the range, or to end if it has none.
func (e *engine) compactBeforeFirstKey(start, end []byte, keyBytes int) {
	scanRange(e.db, start, end, func(key, _ []byte) bool {
		end = slices.Clone(key[:min(len(key), keyBytes)])
		return false
	})
	if bytes.Compare(start, end) >= 0 {
		return
	}
	byteCount, err := e.db.EstimateDiskUsage(start, end)
	if err == nil && byteCount >= minReclaimedBytes {
		err = e.db.Compact(e.ctx, start, end, false)
	}
	if err != nil && e.ctx.Err() == nil {
		e.config.Logger.Warn("cannot compact a deleted range", "start", start, "error", err)
	}
}
