package cache

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

const (
	// Chunks accumulate for writeDelay, so that a fetch does not wake the writer's thread each time, or
	// until they amount to a segment or to maxBatchBytes.
	writeDelay      = 50 * time.Millisecond
	maxBatchBytes   = 1 << 20
	writeRetryDelay = 200 * time.Millisecond
)

// writeQueued moves chunks from the queue to the disk until ctx ends.
func (c *Cache) writeQueued(ctx context.Context) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		isEmpty, err := c.writeBatch()
		c.queue.setStalled(err != nil)
		switch {
		case err != nil:
			c.metrics.writeErrors.Inc()
			warnings.Do(func() { c.config.Logger.Warn("chunk cache cannot write to disk", "error", err) })
			waitForSignal(ctx, nil, writeRetryDelay)
		case isEmpty:
			select {
			case <-c.queue.chunkQueued:
				waitForSignal(ctx, c.queue.batchQueued, writeDelay)
			case <-ctx.Done():
			}
		}
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	select {
	case <-signal:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// writeBatch writes the oldest chunks of the queue, and reports whether it was empty. After an
// error the chunks stay in the queue.
func (c *Cache) writeBatch() (isEmpty bool, err error) {
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	batch := c.queue.peekBatch()
	var entries [classCount][]chunklog.Entry
	var byteCount int64
	for _, queued := range batch {
		recordBytes := int64(chunklog.RecordOverhead + len(queued.Stored))
		if byteCount+recordBytes > c.config.CapacityBytes || c.isWritten(queued.Hash) {
			continue
		}
		if queued.class == ClassOwned {
			c.reserve.observeArrival(queued.Hash)
		}
		if c.ghosts.Remove(queued.Hash) {
			queued.class = max(queued.class, ClassFilled)
		}
		entries[queued.class] = append(entries[queued.class], queued.Entry)
		byteCount += recordBytes
	}
	if err := c.evictFor(byteCount); err != nil {
		return false, err
	}
	for class, log := range c.logs {
		if err := log.AppendBatch(entries[class]); err != nil {
			// On a full disk, the space that the cache already has is the space that it can use.
			remaining := slices.DeleteFunc(entries[class], func(entry chunklog.Entry) bool { return log.Has(entry.Hash) })
			if err = errors.Join(err, c.evictSegment()); log.AppendBatch(remaining) != nil {
				return false, err
			}
		}
	}
	c.queue.removeBatch(batch)
	return len(batch) == 0, nil
}

// evictFor evicts segments until byteCount more bytes fit the capacity. It requires diskMu.
func (c *Cache) evictFor(byteCount int64) error {
	for c.SizeBytes()+byteCount > c.config.CapacityBytes {
		if err := c.evictSegment(); err != nil {
			return err
		}
	}
	return nil
}

// selectVictim returns the class of the log to evict from.
func (c *Cache) selectVictim() Class {
	probationBytes, protectedBytes, ownedBytes := c.logs[ClassRead].SizeBytes(), c.logs[ClassFilled].SizeBytes(), c.logs[ClassOwned].SizeBytes()
	switch unownedBytes := probationBytes + protectedBytes; {
	case unownedBytes*c.reserve.getDivisor() < unownedBytes+ownedBytes:
		return ClassOwned
	case probationBytes*probationDivisor < unownedBytes:
		return ClassFilled
	default:
		return ClassRead
	}
}

// evictSegment deletes the oldest segment of one log, and queues its chunks that have credit for another
// pass. It requires diskMu.
func (c *Cache) evictSegment() error {
	class := c.selectVictim()
	log := c.logs[class]
	segments := log.ListSegments()
	if len(segments) == 0 {
		return nil
	}
	evictedBytes := segments[0].LiveBytes
	for _, record := range log.ListRecords(segments[0].ID) {
		credit, destination := record.Tag&^ownedFlag, ClassFilled
		if class == ClassOwned || record.Tag&ownedFlag != 0 {
			destination = ClassOwned
		}
		if credit > 0 && (class != ClassFilled || destination == ClassOwned) {
			if stored, found := c.read(nil, log, record.Hash); found {
				c.enqueue(queuedChunk{Entry: chunklog.Entry{Record: chunklog.Record{Hash: record.Hash, Tag: credit - 1}, Stored: stored}, class: destination})
				evictedBytes -= int64(chunklog.RecordOverhead + len(stored))
			}
			continue
		}
		if class == ClassRead {
			c.ghosts.Add(record.Hash, struct{}{})
		}
		if class == ClassOwned {
			c.reserve.observeEviction(record.Hash)
		}
		c.metrics.evictedChunks.Inc()
	}
	if class == ClassOwned {
		c.evictedOwnedBytes.Add(uint64(evictedBytes))
	}
	return log.DeleteSegment(segments[0].ID)
}
