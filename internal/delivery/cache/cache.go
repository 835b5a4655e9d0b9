// Package cache is a host's size-bounded chunk cache on disk.
//
// The chunks that the host owns are the fleet's copy and have their own chunk log, which is evicted only
// while the other chunks have less than their reserve. Those follow S3-FIFO with one log for
// each queue. A chunk enters the probation log. When its segment is evicted, it moves to the protected log
// if it was read in the meantime, and is dropped otherwise. A scan of chunks that are used once therefore
// cycles through probation and leaves the protected log alone. The protected log is first in, first out,
// since second passes for older chunks would evict a version while it is being filled.
//
// Put never waits for the disk: chunks are served from a bounded queue until they are written. Bulk
// readers call WaitForRoom, so only a failing disk or a flood of faults overflows the queue.
package cache

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

const (
	// DefaultCapacityBytes is the capacity of a cache whose configuration names none.
	DefaultCapacityBytes = 1 << 30

	// The capacity is divided into about targetSegmentCount segments, the unit of eviction.
	targetSegmentCount = 32
	maxSegmentBytes    = 16 << 20
	// probationDivisor reserves a fifth of the unowned chunks' space for new ones.
	probationDivisor = 5
	// maxCredit is the most passes through the owned log that earlier reads can pay for.
	maxCredit = 3
	// ownedFlag is set beside the credit in the tag of a chunk that moves to the owned log on eviction.
	ownedFlag = 1 << 8
	// maxGhostCount bounds the list of chunks recently dropped from probation.
	maxGhostCount = 1 << 15
)

// Class is the reason for which a chunk is cached, and selects the log that it enters.
type Class int

const (
	// ClassRead is a chunk that a reader on this host needed. It enters probation.
	ClassRead Class = iota
	// ClassFilled is part of a version that is fetched whole. It is protected, since the version may be
	// larger than the probation log.
	ClassFilled
	// ClassOwned is a chunk for which other hosts depend on this one.
	ClassOwned
	classCount
)

// logNames are the directories of the logs, by Class.
var logNames = [classCount]string{"probation", "protected", "owned"}

// Config configures a Cache.
type Config struct {
	Directory     string
	CapacityBytes int64
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
	// HashFailures counts chunks that were corrupt when read back.
	HashFailures prometheus.Counter
}

// Cache is safe for concurrent use.
type Cache struct {
	config  Config
	metrics metrics
	logs    [classCount]*chunklog.Log
	queue   *writeQueue

	evictedOwnedBytes atomic.Uint64

	// diskMu is held while the logs are modified, and guards reserve and ghosts. It is taken before the queue's mutex.
	diskMu  sync.Mutex
	reserve *reserve
	// ghosts lists chunks recently dropped from probation. One that returns is protected at once.
	ghosts *simplelru.LRU[chunk.Hash, struct{}]
}

// Open opens the cache with the chunks of an earlier process, evicting any excess over the capacity.
func Open(config Config) (*Cache, error) {
	if config.CapacityBytes <= 0 {
		config.CapacityBytes = DefaultCapacityBytes
	}
	segmentBytes := min(config.CapacityBytes/targetSegmentCount, maxSegmentBytes)
	c := &Cache{config: config, reserve: newReserve(), queue: newWriteQueue(int(min(segmentBytes, maxBatchBytes)))}
	var err error
	if c.ghosts, err = simplelru.NewLRU[chunk.Hash, struct{}](int(min(config.CapacityBytes/chunk.Size+1, maxGhostCount)), nil); err != nil {
		return nil, err
	}
	for class, name := range logNames {
		if c.logs[class], err = chunklog.Open(filepath.Join(config.Directory, name), segmentBytes); err != nil {
			return nil, errors.Join(err, c.close())
		}
	}
	c.metrics = newMetrics(config.Metrics, c)
	if err := c.evictFor(0); err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

// Run writes queued chunks until ctx ends, then closes the cache.
func (c *Cache) Run(ctx context.Context) error {
	c.writeQueued(ctx)
	c.queue.setStalled(true)
	return c.close()
}

func (c *Cache) close() (err error) {
	for _, log := range c.logs {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	return err
}

// Get returns a chunk's verified bytes. They stay valid when the chunk is evicted.
func (c *Cache) Get(hash chunk.Hash) (stored []byte, found bool) { return c.GetInto(nil, hash) }

// GetInto is Get, and may use the capacity of buffer.
func (c *Cache) GetInto(buffer []byte, hash chunk.Hash) (stored []byte, found bool) {
	// A chunk in motion is added to its destination before it leaves its source. It moves from
	// a log through the queue to another log, which a second pass covers.
	for range 2 {
		if stored, found := c.queue.get(hash); found {
			return stored, true
		}
		for _, log := range c.logs {
			if stored, found := c.read(buffer, log, hash); found {
				log.UpdateTag(hash, addCredit)
				return stored, true
			}
		}
	}
	return nil, false
}

// GetBatch is Get for many chunks, with one read for those that arrived together. A miss is nil.
func (c *Cache) GetBatch(hashes []chunk.Hash) [][]byte {
	stored := make([][]byte, len(hashes))
	for _, log := range c.logs {
		log.ReadBatch(hashes, stored, addCredit)
	}
	for index, hash := range hashes {
		if stored[index] == nil {
			stored[index], _ = c.Get(hash)
		}
	}
	return stored
}

func addCredit(tag uint32) uint32 { return tag&ownedFlag | min(tag&^ownedFlag+1, maxCredit) }

func (c *Cache) read(buffer []byte, log *chunklog.Log, hash chunk.Hash) ([]byte, bool) {
	stored, err := log.ReadInto(buffer, hash)
	if errors.Is(err, chunk.ErrCorrupt) {
		c.config.HashFailures.Inc()
	}
	return stored, err == nil
}

// Has reports whether Get is likely to find a chunk. It does not touch the disk.
func (c *Cache) Has(hash chunk.Hash) bool {
	return c.queue.has(hash) || c.isWritten(hash)
}

func (c *Cache) isWritten(hash chunk.Hash) bool {
	return slices.ContainsFunc(c.logs[:], func(log *chunklog.Log) bool { return log.Has(hash) })
}

// Put adds a verified chunk and keeps a reference to stored.
func (c *Cache) Put(hash chunk.Hash, stored []byte, class Class) {
	c.enqueue(queuedChunk{Entry: chunklog.Entry{Record: chunklog.Record{Hash: hash}, Stored: stored}, class: class})
}

func (c *Cache) enqueue(queued queuedChunk) {
	if droppedCount := c.queue.add(&queued); droppedCount > 0 {
		c.metrics.droppedChunks.Add(float64(droppedCount))
	}
}

// MarkOwned makes a cached chunk ClassOwned, lets it outlast the owned chunks that have been neither read
// nor marked since they were written, and reports whether the chunk is cached.
func (c *Cache) MarkOwned(hash chunk.Hash) bool {
	return c.queue.markOwned(hash) || slices.ContainsFunc(c.logs[:], func(log *chunklog.Log) bool {
		return log.UpdateTag(hash, func(tag uint32) uint32 { return ownedFlag | max(tag&^ownedFlag, 1) })
	})
}

// WaitForRoom returns when the write queue is short, or at once while the disk fails.
func (c *Cache) WaitForRoom(ctx context.Context) error {
	return c.queue.waitForRoom(ctx)
}

// SizeBytes returns the total size of the cache's files, which never exceeds the capacity.
func (c *Cache) SizeBytes() (total int64) {
	for _, log := range c.logs {
		total += log.SizeBytes()
	}
	return total
}

// GetEvictedOwnedBytes returns the total size of the owned chunks that were evicted.
func (c *Cache) GetEvictedOwnedBytes() uint64 { return c.evictedOwnedBytes.Load() }

// Clear discards every chunk.
func (c *Cache) Clear() error {
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	c.queue.clear()
	c.ghosts.Purge()
	c.reserve = newReserve()
	for _, log := range c.logs {
		for _, segment := range log.ListSegments() {
			if err := log.DeleteSegment(segment.ID); err != nil {
				return fmt.Errorf("clear chunk cache: %w", err)
			}
		}
	}
	return nil
}
