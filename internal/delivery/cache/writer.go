package cache

import (
	"context"
	"errors"
	"math"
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
			if err = errors.Join(err, c.evictSegment(true)); log.AppendBatch(remaining) != nil {
				return false, err
			}
		}
	}
	c.queue.removeBatch(batch)
	sendSignal(c.writeBack.appended)
	return len(batch) == 0, nil
}

// evictFor evicts segments until byteCount more bytes fit the capacity. It requires diskMu.
func (c *Cache) evictFor(byteCount int64) error {
	for c.SizeBytes()+byteCount > c.config.CapacityBytes {
		if err := c.evictSegment(false); err != nil {
			return err
		}
	}
	return nil
}

// selectVictim returns the oldest segment of the log that exceeds its share.
func (c *Cache) selectVictim() (victim segmentName, found bool) {
	readBytes, ownedBytes := c.logs[ClassRead].SizeBytes(), c.logs[ClassOwned].SizeBytes()
	switch {
	// Half of the space that cannot be pinned is for fills that are not pinned yet, and for partly released segments.
	case c.logs[ClassFilled].SizeBytes() > (c.config.CapacityBytes+c.GetPinCapacityBytes())/2, readBytes+ownedBytes == 0:
		victim.class = ClassFilled
	case readBytes*readShareDivisor < readBytes+ownedBytes:
		victim.class = ClassOwned
	}
	segments := c.logs[victim.class].ListSegments()
	if len(segments) > 0 {
		victim.id = segments[0].ID
	}
	return victim, len(segments) > 0
}

// evictSegment deletes one segment, and queues its chunks that are pinned or have a pass left. It requires diskMu.
func (c *Cache) evictSegment(isDiskFull bool) error {
	victim, found := c.selectVictim()
	keptGeneration := c.pins.oldestGeneration
	switch {
	case len(c.pins.released) > 0:
		victim, c.pins.released = c.pins.released[0], c.pins.released[1:]
	case !found:
		return nil
	case victim.class == ClassFilled && isDiskFull: // The pinned chunks may not fit.
		keptGeneration = math.MaxUint32
	case victim.class == ClassFilled: // Two generations together may not fit.
		keptGeneration = c.pins.generation
	}
	log := c.logs[victim.class]
	for _, record := range log.ListRecords(victim.id) {
		destination, generation := victim.class, getGeneration(record.Tag)
		switch {
		case generation >= keptGeneration:
			destination = ClassFilled
		// Installing a version gives all of its chunks a pass, which says nothing about their future.
		case generation > 0, victim.class == ClassFilled:
			c.metrics.evictedChunks.Inc()
			continue
		case record.Tag&maxPassCount > 0:
			record.Tag--
		default:
			c.metrics.evictedChunks.Inc()
			if victim.class == ClassOwned {
				c.evictedOwnedBytes.Add(uint64(record.SizeBytes))
			}
			continue
		}
		if stored, found := c.read(nil, log, record.Hash); found {
			c.enqueue(queuedChunk{Entry: chunklog.Entry{Record: record, Stored: stored}, class: destination})
		}
	}
	return log.DeleteSegment(victim.id)
}
