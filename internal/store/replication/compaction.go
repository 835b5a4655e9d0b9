package replication

import (
	"maps"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxCachedLogBytes bounds the applied entries that a group keeps in memory for a lagging replica.
	maxCachedLogBytes = 4 << 20
	// minCompactedBytes keeps range deletions rare, as each one slows the reads of its memtable.
	minCompactedBytes = 1 << 20
	// catchUpLogFactor raises MaxLogBytes for the entries that a live replica lacks.
	catchUpLogFactor = 16
	// The entries after a state that a replica has fetched may take transferLogFactor times the size of the state, while the
	// disk has spare room. Otherwise a long transfer would be followed by another one.
	transferLogFactor = 4
	// compactionIntervalTicks is the period at which a group saves its state and compacts its log.
	compactionIntervalTicks = 25
)

// exportToStore is exportState for another store, which needs the log from the state's index on.
func (r *replica) exportToStore(storeID uint64, send func(*wire.SnapshotPart) error) error {
	e := r.engine
	var index uint64
	err := e.exportState(r.groupID, func(part *wire.SnapshotPart) error {
		if part.Header != nil {
			index = part.Header.State.Index
			e.postEvent(func() { r.exportedIndexes[storeID] = index })
		}
		return send(part)
	})
	if err != nil {
		e.postEvent(func() {
			if r.exportedIndexes[storeID] == index {
				delete(r.exportedIndexes, storeID)
			}
		})
	}
	return err
}

// logDemand holds the indexes after which other replicas need the log. Each is the applied index if none does.
type logDemand struct {
	// liveIndex is for all live replicas, and transferIndex for those that fetch a state, or catch up from one.
	liveIndex, transferIndex uint64
	hasSparedReplica         bool
}

// reviewFollowers updates a leader's replicatedIndex and exportedIndexes.
func (r *replica) reviewFollowers() logDemand {
	e, progresses := r.engine, r.getProgress()
	// A short silence or a stalled write does not end a transfer.
	maps.DeleteFunc(r.exportedIndexes, func(id, index uint64) bool {
		progress, isReplica := progresses[id]
		return !isReplica || progress.Match >= r.appliedIndex || max(index, progress.Match) < r.baseIndex ||
			e.peers[id] == nil || e.peers[id].getSilentTicks() >= int(snapshotPartTimeout/tickInterval)
	})
	demand := logDemand{liveIndex: r.appliedIndex, transferIndex: r.appliedIndex}
	r.replicatedIndex = r.appliedIndex
	for id, progress := range progresses {
		if r.isSpared(id) {
			// It may have room for the state, which it fetches only once the log has passed it.
			demand.hasSparedReplica = demand.hasSparedReplica || progress.Match >= r.baseIndex
			continue
		}
		r.replicatedIndex = min(r.replicatedIndex, progress.Match)
		if index, isExported := r.exportedIndexes[id]; isExported {
			if progress.Match >= r.baseIndex {
				index = progress.Match
			}
			demand.liveIndex, demand.transferIndex = min(demand.liveIndex, index), min(demand.transferIndex, index)
		} else if e.isHealthy(id) {
			demand.liveIndex = min(demand.liveIndex, progress.Match)
		}
	}
	return demand
}

// countTransferLogBytes returns the limit of the log for replicas that catch up from a state. It leaves a margin of the spare room.
func (r *replica) countTransferLogBytes() int {
	maxBytes := transferLogFactor * countStateBytes(r.payloads.stateSize.Load())
	if e := r.engine; e.disk.measured != nil {
		var storedBytes int64
		for _, other := range e.orderedReplicas {
			storedBytes += countStateBytes(other.payloads.stateSize.Load())
		}
		maxBytes = min(maxBytes, int64(r.byteCount)+countSpareBytes(e.disk.measured, storedBytes)-e.disk.measured.MarginBytes)
	}
	return int(maxBytes)
}

// trimLog drops applied entries from the cache and from the disk: those that all replicas have, and
// the oldest beyond the limits.
func (r *replica) trimLog() {
	if r.pendingInstallCount > 0 {
		return
	}
	maxLogBytes, demand := r.engine.config.MaxLogBytes, logDemand{liveIndex: r.appliedIndex, transferIndex: r.appliedIndex}
	if r.isLeader() {
		demand = r.reviewFollowers()
	}
	obsoleteIndex := min(r.replicatedIndex, r.appliedIndex)
	r.evict(obsoleteIndex, 0)
	r.evict(r.appliedIndex, maxCachedLogBytes)

	// The groups take turns, so that their saves do not delay one sync together.
	if (r.engine.tickCount+int(r.groupID))%compactionIntervalTicks != 0 {
		return
	}
	savedIndex := r.applier.savedIndex.Load()
	if savedIndex < r.appliedIndex {
		r.applier.queue.put(applyJob{isSaveDue: true})
	}
	if r.byteCount < min(minCompactedBytes, maxLogBytes) && !demand.hasSparedReplica {
		return
	}
	// A log beyond maxBytes is halved, but keeps the entries after maxIndex.
	applyLimit := func(maxBytes int, maxIndex uint64) {
		if r.byteCount > maxBytes {
			obsoleteIndex = max(obsoleteIndex, r.findCompactionIndex(maxBytes/2, maxIndex))
		}
	}
	applyLimit(maxLogBytes, demand.liveIndex)
	if applyLimit(catchUpLogFactor*maxLogBytes, demand.transferIndex); len(r.exportedIndexes) > 0 {
		applyLimit(max(catchUpLogFactor*maxLogBytes, r.countTransferLogBytes()), r.appliedIndex)
	}
	if obsoleteIndex = min(obsoleteIndex, savedIndex); obsoleteIndex > r.baseIndex {
		r.compact(obsoleteIndex)
		r.queueWrite(&logWrite{replica: r, compactedIndex: obsoleteIndex})
	}
}
