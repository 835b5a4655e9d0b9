package replication

const (
	// maxCachedLogBytes bounds the applied entries that a group keeps in memory for a lagging replica.
	maxCachedLogBytes = 4 << 20
	// minCompactedBytes keeps range deletions rare, as each one slows the reads of its memtable.
	minCompactedBytes = 1 << 20
	// catchUpLogFactor raises MaxLogBytes while a live replica is behind. Otherwise a long snapshot
	// transfer would be followed by another one.
	catchUpLogFactor = 16
	// compactionIntervalTicks is the period at which a group saves its state and compacts its log.
	compactionIntervalTicks = 25
)

// trimLog drops applied entries from the cache and from the disk: those that all replicas have, and
// the oldest beyond the limits.
func (r *replica) trimLog() {
	if r.pendingInstallCount > 0 {
		return
	}
	maxLogBytes := r.engine.config.MaxLogBytes
	hasSparedReplica := false
	if r.isLeader() {
		r.replicatedIndex = r.appliedIndex
		laggardID := r.engine.storeID
		for id, progress := range r.getProgress() {
			if r.isSpared(id) {
				// It may have room for the state, which it fetches only once the log has passed it.
				hasSparedReplica = hasSparedReplica || progress.Match >= r.baseIndex
			} else if progress.Match < r.replicatedIndex {
				r.replicatedIndex, laggardID = progress.Match, id
			}
		}
		if r.engine.isHealthy(laggardID) {
			maxLogBytes *= catchUpLogFactor
		}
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
	if r.byteCount < min(minCompactedBytes, maxLogBytes) && !hasSparedReplica {
		return
	}
	if r.byteCount > maxLogBytes {
		obsoleteIndex = max(obsoleteIndex, min(r.findCompactionIndex(maxLogBytes/2), r.appliedIndex))
	}
	if obsoleteIndex = min(obsoleteIndex, savedIndex); obsoleteIndex > r.baseIndex {
		r.compact(obsoleteIndex)
		r.queueWrite(&logWrite{replica: r, compactedIndex: obsoleteIndex})
	}
}
