package cache

import (
	"context"
	"sync"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

const (
	// maxQueuedBytes bounds the chunks that wait for the disk. Bulk readers wait above maxBulkQueuedBytes,
	// which leaves room for the requests that they have open and for an evicted segment.
	maxQueuedBytes     = 48 << 20
	maxBulkQueuedBytes = 8 << 20
)

type queuedChunk struct {
	chunklog.Entry
	class Class
}

// writeQueue holds chunks until they are written. It is safe for concurrent use.
type writeQueue struct {
	batchBytes int
	// These signal the writer.
	chunkQueued, batchQueued chan struct{}

	mu        sync.Mutex
	chunks    map[chunk.Hash]*queuedChunk
	order     []*queuedChunk // oldest first
	byteCount int
	// isStalled is set while the writer makes no progress.
	isStalled bool
	// roomFreed is nil unless waitForRoom waits for it to be closed.
	roomFreed chan struct{}
}

func newWriteQueue(batchBytes int) *writeQueue {
	return &writeQueue{
		batchBytes: batchBytes, chunks: map[chunk.Hash]*queuedChunk{},
		chunkQueued: make(chan struct{}, 1), batchQueued: make(chan struct{}, 1),
	}
}

// add returns the number of old chunks that it dropped to stay within maxQueuedBytes.
func (q *writeQueue) add(queued *queuedChunk) (droppedCount int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.chunks[queued.Hash] == nil {
		q.chunks[queued.Hash], q.order = queued, append(q.order, queued)
		q.byteCount += len(queued.Stored)
	}
	for ; q.byteCount > maxQueuedBytes; droppedCount++ {
		q.removeOldestLocked()
	}
	sendSignal(q.chunkQueued)
	if q.byteCount >= q.batchBytes {
		sendSignal(q.batchQueued)
	}
	return droppedCount
}

func (q *writeQueue) removeOldestLocked() {
	delete(q.chunks, q.order[0].Hash)
	q.byteCount -= len(q.order[0].Stored)
	q.order[0], q.order = nil, q.order[1:]
}

func (q *writeQueue) get(hash chunk.Hash) ([]byte, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	queued := q.chunks[hash]
	if queued == nil {
		return nil, false
	}
	queued.Tag = addPass(queued.Tag)
	return queued.Stored, true
}

func (q *writeQueue) has(hash chunk.Hash) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.chunks[hash] != nil
}

// updateTag is that of chunklog.Log. It finds nothing while the writer is stalled.
func (q *writeQueue) updateTag(hash chunk.Hash, update func(tag uint32) uint32) (recordBytes int64, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	queued := q.chunks[hash]
	if queued == nil || q.isStalled {
		return 0, false
	}
	queued.Tag = update(queued.Tag)
	return int64(chunklog.RecordOverhead + len(queued.Stored)), true
}

// peekBatch returns copies of the oldest chunks, up to batchBytes but at least one.
func (q *writeQueue) peekBatch() (batch []queuedChunk) {
	q.mu.Lock()
	defer q.mu.Unlock()
	byteCount := 0
	for _, queued := range q.order {
		if byteCount += len(queued.Stored); byteCount > q.batchBytes && len(batch) > 0 {
			break
		}
		batch = append(batch, *queued)
	}
	return batch
}

// removeBatch removes the chunks of the last peekBatch that add has not dropped since.
func (q *writeQueue) removeBatch(batch []queuedChunk) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, written := range batch {
		if len(q.order) > 0 && q.order[0].Hash == written.Hash {
			q.removeOldestLocked()
		}
	}
	q.wakeWaitersLocked()
}

func (q *writeQueue) clear() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.chunks, q.order, q.byteCount = map[chunk.Hash]*queuedChunk{}, nil, 0
	q.wakeWaitersLocked()
}

func (q *writeQueue) setStalled(isStalled bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isStalled = isStalled
	q.wakeWaitersLocked()
}

func (q *writeQueue) hasRoomLocked() bool {
	return q.isStalled || q.byteCount <= maxBulkQueuedBytes
}

func (q *writeQueue) wakeWaitersLocked() {
	if q.roomFreed != nil && q.hasRoomLocked() {
		close(q.roomFreed)
		q.roomFreed = nil
	}
}

func (q *writeQueue) waitForRoom(ctx context.Context) error {
	q.mu.Lock()
	if q.hasRoomLocked() {
		q.mu.Unlock()
		return nil
	}
	if q.roomFreed == nil {
		q.roomFreed = make(chan struct{})
	}
	roomFreed := q.roomFreed
	q.mu.Unlock()
	select {
	case <-roomFreed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
