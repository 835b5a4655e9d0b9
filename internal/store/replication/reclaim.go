package replication

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/store/kv"
)

const (
	reclaimInterval = 5 * time.Second
	// minReclaimedBytes is above the estimate's error, which is a few blocks.
	minReclaimedBytes = 1 << 20
)

// reclaimDeletedBuckets compacts the keys before each group's oldest bucket. Pebble compacts only after
// enough writes, and a store that lacks space takes none, so deleted buckets would stay on its disk.
func (e *engine) reclaimDeletedBuckets() {
	for clock.Sleep(e.ctx, reclaimInterval) {
		for _, r := range e.orderedReplicas {
			start := append(makeRecordPrefix(r.groupID, r.applier.state.Load().Generation), kv.BucketTable)
			end := makePrefixEnd(start)
			scanRange(e.db, start, end, func(key, _ []byte) bool {
				end = slices.Clone(key[:min(len(key), len(start)-1+kv.BucketPrefixBytes)])
				return false
			})
			byteCount, err := e.db.EstimateDiskUsage(start, end)
			if err == nil && byteCount >= minReclaimedBytes {
				err = e.db.Compact(e.ctx, start, end, false)
			}
			if err != nil && e.ctx.Err() == nil {
				e.config.Logger.Warn("cannot compact deleted buckets", "group", r.groupID, "error", err)
			}
		}
	}
}
