package replication

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/wire"
)

// slowWriteDuration is a write that alone exceeds the time for an admission decision.
const slowWriteDuration = 50 * time.Millisecond

// logWrite is one group's change to its durable Raft state, with the messages that depend on it.
type logWrite struct {
	replica *replica
	// installed replaces the state and the log before entries are appended.
	installed *wire.AppliedState
	// hardState is nil when nothing has to be synced.
	hardState *raftpb.HardState
	entries   []*raftpb.Entry
	// truncatesSuffix is set when stored entries follow the last of entries.
	truncatesSuffix bool
	// firstDroppedIndex, when not zero, removes the entries from it on.
	firstDroppedIndex uint64
	// compactedIndex, when not zero, is the log's new base.
	compactedIndex uint64
	// key and value are a record of the whole store. Such a write has no replica, and is synced.
	key, value []byte

	remoteResponses []addressedMessage
	localResponses  []*raftpb.Message
}

type addressedMessage struct {
	link    *peerLink
	message *raftpb.Message
}

// logWriter makes the writes of all groups durable in order, with one sync for all that are queued.
// Raft's flow control bounds its queue.
type logWriter struct {
	db           *database
	queue        *mailbox[*logWrite]
	metrics      *metrics
	logger       *slog.Logger
	slowWriteLog rate.Sometimes
	// complete reports durable writes to the event loop.
	complete func(writes []*logWrite, duration time.Duration)
}

func (w *logWriter) run(ctx context.Context) {
	for writes := w.queue.take(ctx); writes != nil; writes = w.queue.take(ctx) {
		w.write(writes)
	}
}

// write persists writes and then sends their responses, in one frame to each peer.
func (w *logWriter) write(writes []*logWrite) {
	duration := w.persist(writes)
	var links []*peerLink
	for _, write := range writes {
		for _, response := range write.remoteResponses {
			if response.link.sendRaft(write.replica.groupID, response.message); !slices.Contains(links, response.link) {
				links = append(links, response.link)
			}
		}
	}
	for _, link := range links {
		link.flush()
	}
	w.complete(writes, duration)
}

func (w *logWriter) persist(writes []*logWrite) time.Duration {
	startTime := time.Now()
	batch := w.db.NewBatch()
	defer batch.Close()
	options := pebble.NoSync
	for _, write := range writes {
		if write.installed != nil {
			// The switch of states is a batch of its own, which must follow the writes before it.
			mustSucceed(batch.Commit(pebble.NoSync))
			batch.Reset()
			write.replica.applier.install(write)
		}
		if write.hardState != nil || write.replica == nil {
			options = pebble.Sync
		}
		write.addTo(batch)
	}
	if batch.Empty() {
		return 0
	}
	w.db.commit(batch, options)
	duration := time.Since(startTime)
	if options.Sync {
		w.metrics.syncDuration.Observe(duration.Seconds())
	}
	if duration > slowWriteDuration {
		w.slowWriteLog.Do(func() { w.logger.Warn("slow log write", "duration", duration, "bytes", batch.Len()) })
	}
	return duration
}

func (w *logWrite) addTo(batch *pebble.Batch) {
	if w.replica == nil {
		mustSucceed(batch.Set(w.key, w.value, nil))
		return
	}
	groupID := w.replica.groupID
	if w.hardState != nil {
		writeMessage(batch, makeGroupKey(kindHardState, groupID), w.hardState)
	}
	if w.truncatesSuffix {
		deleteRange(batch, makeLogKey(groupID, w.entries[0].GetIndex()), makeLogKey(groupID, math.MaxUint64))
	}
	if w.firstDroppedIndex != 0 {
		deleteRange(batch, makeLogKey(groupID, w.firstDroppedIndex), makeLogKey(groupID, math.MaxUint64))
	}
	for _, entry := range w.entries {
		writeEntry(batch, groupID, entry)
	}
	if w.compactedIndex != 0 {
		deleteRange(batch, makeLogKey(groupID, 0), makeLogKey(groupID, w.compactedIndex))
	}
}

// writeBaseState makes state the group's applied state and the only entry of its log.
func writeBaseState(batch *pebble.Batch, groupID uint32, state *wire.AppliedState, hardState *raftpb.HardState) {
	deletePrefix(batch, makeGroupKey(kindLog, groupID))
	writeEntry(batch, groupID, &raftpb.Entry{Index: &state.Index, Term: &state.Term})
	writeMessage(batch, makeGroupKey(kindApplied, groupID), state)
	writeMessage(batch, makeGroupKey(kindHardState, groupID), hardState)
}
