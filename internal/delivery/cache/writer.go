package cache

import (
	"context"
	"errors"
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
		isEmpty, err := c.writeOldest()
		switch {
		case err != nil:
			c.metrics.writeErrors.Inc()
			warnings.Do(func() { c.config.Logger.Warn("chunk cache cannot write to disk", "error", err) })
			waitForSignal(ctx, nil, writeRetryDelay)
		case isEmpty:
			select {
			case <-c.chunkQueued:
				waitForSignal(ctx, c.batchQueued, writeDelay)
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

// writeOldest writes the first chunk of the queue. After an error the chunk stays in the queue.
func (c *Cache) writeOldest() (isEmpty bool, err error) {
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	c.queueMu.Lock()
	hash, queued, found := c.queue.GetOldest()
	if !found {
		c.queueMu.Unlock()
		return true, nil
	}
	credit := queued.credit
	c.queueMu.Unlock()

	recordBytes := int64(chunklog.RecordOverhead + len(queued.stored))
	if recordBytes <= c.config.CapacityBytes && !c.probation.Has(hash) && !c.protected.Has(hash) {
		log := c.probation
		if queued.isProtected || c.ghosts.Remove(hash) {
			log = c.protected
		}
		if err := c.evictFor(recordBytes); err != nil {
			return false, err
		}
		if err := log.Append(hash, queued.stored, credit); err != nil {
			// On a full disk, the space that the cache already has is the space that it can use.
			if err = errors.Join(err, c.evictSegment()); log.Append(hash, queued.stored, credit) != nil {
				return false, err
			}
		}
	}
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	c.queue.Remove(hash)
	return false, nil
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

// evictSegment deletes the oldest segment of one log, and queues its chunks that have credit for the
// protected log. It requires diskMu.
func (c *Cache) evictSegment() error {
	log := c.probation
	if c.probation.SizeBytes() <= c.SizeBytes()/probationDivisor && c.protected.SizeBytes() > 0 {
		log = c.protected
	}
	segments := log.ListSegments()
	if len(segments) == 0 {
		return nil
	}
	for _, record := range log.ListRecords(segments[0].ID) {
		if record.Tag > 0 {
			if stored, found := c.read(log, record.Hash); found {
				c.enqueue(record.Hash, &queuedChunk{stored: stored, credit: record.Tag - 1, isProtected: true})
			}
			continue
		}
		if log == c.probation {
			c.ghosts.Add(record.Hash, struct{}{})
		}
		c.metrics.evictedChunks.Inc()
	}
	return log.DeleteSegment(segments[0].ID)
}
