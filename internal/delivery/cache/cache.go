// Package cache is a host's size-bounded chunk cache on disk.
//
// Eviction follows S3-FIFO with one chunk log for each queue. A new chunk enters the probation log.
// When its segment is evicted, it moves to the protected log if it was read in the meantime, and is
// dropped otherwise. A scan of chunks that are used once therefore cycles through probation and leaves
// the protected log alone.
//
// Put never waits for the disk: chunks are served from a bounded queue until they are written. A slow
// or full disk only makes the cache smaller.
package cache

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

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
	// probationDivisor reserves a fifth of a full cache for new chunks.
	probationDivisor = 5
	// maxCredit is the most passes through the protected log that earlier reads can pay for.
	maxCredit = 3
	// maxQueuedBytes bounds the chunks that wait for the disk.
	maxQueuedBytes = 48 << 20
	// maxGhostCount bounds the list of chunks recently dropped from probation.
	maxGhostCount = 1 << 15
)

// Config configures a Cache.
type Config struct {
	Directory     string
	CapacityBytes int64
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
	// HashFailures counts chunks that were corrupt when read back.
	HashFailures prometheus.Counter
}

// Cache is safe for concurrent use. The lock order is diskMu, queueMu.
type Cache struct {
	config               Config
	metrics              metrics
	probation, protected *chunklog.Log
	batchBytes           int
	// These signal the writer.
	chunkQueued, batchQueued chan struct{}

	// diskMu is held while the logs are modified, and guards ghosts.
	diskMu sync.Mutex
	// ghosts lists chunks recently dropped from probation. One that returns is protected at once.
	ghosts *simplelru.LRU[chunk.Hash, struct{}]

	queueMu     sync.Mutex
	queue       *simplelru.LRU[chunk.Hash, *queuedChunk] // only peeked at, so first in, first out
	queuedBytes int
}

type queuedChunk struct {
	stored      []byte
	credit      uint32
	isProtected bool
}

// Open opens the cache with the chunks of an earlier process, evicting any excess over the capacity.
func Open(config Config) (*Cache, error) {
	if config.CapacityBytes <= 0 {
		config.CapacityBytes = DefaultCapacityBytes
	}
	segmentBytes := min(config.CapacityBytes/targetSegmentCount, maxSegmentBytes)
	c := &Cache{
		config: config, batchBytes: int(min(segmentBytes, maxBatchBytes)),
		chunkQueued: make(chan struct{}, 1), batchQueued: make(chan struct{}, 1),
	}
	var err error
	if c.ghosts, err = simplelru.NewLRU[chunk.Hash, struct{}](int(min(config.CapacityBytes/chunk.Size+1, maxGhostCount)), nil); err != nil {
		return nil, err
	}
	onDequeue := func(_ chunk.Hash, queued *queuedChunk) { c.queuedBytes -= len(queued.stored) }
	if c.queue, err = simplelru.NewLRU(maxQueuedBytes/chunklog.RecordOverhead, onDequeue); err != nil {
		return nil, err
	}
	if c.probation, err = chunklog.Open(filepath.Join(config.Directory, "probation"), segmentBytes); err != nil {
		return nil, err
	}
	if c.protected, err = chunklog.Open(filepath.Join(config.Directory, "protected"), segmentBytes); err != nil {
		return nil, errors.Join(err, c.probation.Close())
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
	return c.close()
}

func (c *Cache) close() error {
	return errors.Join(c.probation.Close(), c.protected.Close())
}

// Get returns a chunk's verified bytes. They stay valid when the chunk is evicted.
func (c *Cache) Get(hash chunk.Hash) (stored []byte, found bool) {
	// A chunk in motion is added to its destination before it leaves its source. It moves from
	// probation through the queue to either log, which a second pass covers.
	for range 2 {
		if stored, found := c.getQueued(hash); found {
			return stored, true
		}
		for _, log := range [...]*chunklog.Log{c.probation, c.protected} {
			if stored, found := c.read(log, hash); found {
				log.UpdateTag(hash, addCredit)
				return stored, true
			}
		}
	}
	return nil, false
}

func addCredit(credit uint32) uint32 { return min(credit+1, maxCredit) }

func (c *Cache) getQueued(hash chunk.Hash) ([]byte, bool) {
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	queued, found := c.queue.Peek(hash)
	if !found {
		return nil, false
	}
	queued.credit = addCredit(queued.credit)
	return queued.stored, true
}

func (c *Cache) read(log *chunklog.Log, hash chunk.Hash) ([]byte, bool) {
	stored, err := log.Read(hash)
	if errors.Is(err, chunk.ErrCorrupt) {
		c.config.HashFailures.Inc()
	}
	return stored, err == nil
}

// Has reports whether Get is likely to find a chunk. It does not touch the disk.
func (c *Cache) Has(hash chunk.Hash) bool {
	c.queueMu.Lock()
	isQueued := c.queue.Contains(hash)
	c.queueMu.Unlock()
	return isQueued || c.probation.Has(hash) || c.protected.Has(hash)
}

// Put adds a verified chunk and keeps a reference to stored. A preferred chunk survives probation
// without being read.
func (c *Cache) Put(hash chunk.Hash, stored []byte, isPreferred bool) {
	queued := &queuedChunk{stored: stored}
	if isPreferred {
		queued.credit = 1
	}
	c.enqueue(hash, queued)
}

func (c *Cache) enqueue(hash chunk.Hash, queued *queuedChunk) {
	c.queueMu.Lock()
	if !c.queue.Contains(hash) {
		c.queue.Add(hash, queued)
		c.queuedBytes += len(queued.stored)
	}
	for c.queuedBytes > maxQueuedBytes {
		c.queue.RemoveOldest()
		c.metrics.droppedChunks.Inc()
	}
	isBatchFull := c.queuedBytes >= c.batchBytes
	c.queueMu.Unlock()
	sendSignal(c.chunkQueued)
	if isBatchFull {
		sendSignal(c.batchQueued)
	}
}

// SizeBytes returns the total size of the cache's files, which never exceeds the capacity.
func (c *Cache) SizeBytes() int64 {
	return c.probation.SizeBytes() + c.protected.SizeBytes()
}

// Clear discards every chunk.
func (c *Cache) Clear() error {
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	c.queueMu.Lock()
	c.queue.Purge()
	c.queueMu.Unlock()
	c.ghosts.Purge()
	for _, log := range [...]*chunklog.Log{c.probation, c.protected} {
		for _, segment := range log.ListSegments() {
			if err := log.DeleteSegment(segment.ID); err != nil {
				return fmt.Errorf("clear chunk cache: %w", err)
			}
		}
	}
	return nil
}
