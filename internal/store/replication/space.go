package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	reclaimInterval = 5 * time.Second
	// minReclaimedBytes is above the estimate's error, which is a few blocks.
	minReclaimedBytes = 1 << 20
	// maxIdleEntryCount is the most entries that an idle group applies in a reclaimInterval.
	maxIdleEntryCount = 10
)

// CountTableBytes returns the size of the database's tables and memtables, which a compaction may rewrite
// before it deletes any. It is zero while the store is not running.
func (n *Node) CountTableBytes() (byteCount int64) {
	if e := n.engine.Load(); e != nil {
		_ = e.db.runWhileOpen(func() error {
			metrics := e.db.Metrics()
			byteCount = int64(metrics.Table.Local.LiveSize + metrics.MemTable.Size)
			return nil
		})
	}
	return byteCount
}

// ExchangeSpace sends own with this store's reports from now on, and returns the last space of each member, by name.
// It leaves out a store that has exited, or has been silent for longer than a busy one is.
func (n *Node) ExchangeSpace(own *wire.StoreSpace) map[string]*wire.StoreSpace {
	spaces := map[string]*wire.StoreSpace{n.config.Endpoint.Name(): own}
	if n.callEngine(func(e *engine) error {
		e.space = own
		for _, p := range e.peers {
			if isMember(findEntry(e.directory, p.id)) && p.getSilentTicks() < stableTicks {
				spaces[p.name] = p.report.GetSpace()
			}
		}
		return nil
	}) != nil {
		return nil
	}
	maps.DeleteFunc(spaces, func(_ string, space *wire.StoreSpace) bool { return space == nil })
	return spaces
}

// reclaimDeletedRanges compacts the keys before each group's oldest bucket, and before an idle group's oldest
// log entry. Pebble compacts only after enough writes, and a store that lacks space takes none, so deleted
// buckets and entries would stay on its disk.
func (e *engine) reclaimDeletedRanges() {
	previousIndexes := map[uint32]uint64{}
	for clock.Sleep(e.ctx, reclaimInterval) {
		for _, r := range e.orderedReplicas {
			state := r.applier.state.Load()
			buckets := append(makeRecordPrefix(r.groupID, state.Generation), kv.BucketTable)
			e.compactBeforeFirstKey(buckets, len(buckets)-1+kv.BucketPrefixBytes)
			if state.Index-previousIndexes[r.groupID] <= maxIdleEntryCount {
				e.compactBeforeFirstKey(makeGroupKey(kindLog, r.groupID), len(makeLogKey(r.groupID, 0)))
			}
			previousIndexes[r.groupID] = state.Index
		}
	}
}

// compactBeforeFirstKey compacts from prefix to the first keyBytes of the first key that has prefix.
func (e *engine) compactBeforeFirstKey(prefix []byte, keyBytes int) {
	end := makePrefixEnd(prefix)
	scanRange(e.db, prefix, end, func(key, _ []byte) bool {
		end = slices.Clone(key[:min(len(key), keyBytes)])
		return false
	})
	byteCount, err := e.db.EstimateDiskUsage(prefix, end)
	if err == nil && byteCount >= minReclaimedBytes {
		err = e.db.Compact(e.ctx, prefix, end, false)
	}
	if err != nil && e.ctx.Err() == nil {
		e.config.Logger.Warn("cannot compact a deleted range", "prefix", prefix, "error", err)
	}
}
