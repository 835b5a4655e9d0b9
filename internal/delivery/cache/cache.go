// Package cache is a host's size-bounded chunk cache on disk.
//
// It has one chunk log for each Class, and evicts a segment at a time. The chunks of the versions that the
// host is to keep are pinned, up to three quarters of the capacity. The rest of the space goes to the chunks
// that the host relays and to those that it has read; one that was read again gets another pass through its log.
//
// Put never waits for the disk: chunks are served from a bounded queue until they are written. Bulk
// readers call WaitForRoom, so only a failing disk or a flood of faults overflows the queue.
package cache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

const (
	// The capacity is divided into about targetSegmentCount segments, the unit of eviction.
	targetSegmentCount = 32
	maxSegmentBytes    = 16 << 20
	// readShareDivisor reserves a third of the space outside the filled log for ClassRead.
	readShareDivisor = 3

	// A chunk's tag holds its pass count, the number of further passes through its log that reads have paid for,
	// and above that the last generation in which it was pinned.
	passCountBits = 2
	maxPassCount  = 1<<passCountBits - 1
)

// Class is the reason for which a chunk is cached, and selects the log that it enters.
type Class int

const (
	// ClassRead is a chunk that a reader on this host needed.
	ClassRead Class = iota
	// ClassFilled is part of a version that is fetched whole.
	ClassFilled
	// ClassOwned is a chunk for which other hosts depend on this one.
	ClassOwned
	classCount
)

// logNames are the directories of the logs, by Class.
var logNames = [classCount]string{"probation", "protected", "owned"}

// Config configures a Cache.
type Config struct {
	Directory string
	// CapacityBytes defaults to half of the disk space that the cache could take, or to the size of the machine's
	// memory if that is less, because the index takes about 2% of the cache's size in memory.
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
	writeBack         writeBack

	// diskMu is held while the logs are modified, and guards pins. It is taken before the queue's mutex.
	diskMu sync.Mutex
	pins   pins
}

// Open opens the cache with the chunks of an earlier process, evicting any excess over the capacity.
func Open(config Config) (c *Cache, err error) {
	if config.CapacityBytes <= 0 {
		if config.CapacityBytes, err = measureDefaultCapacity(config.Directory); err != nil {
			return nil, fmt.Errorf("size the cache: %w", err)
		}
	}
	segmentBytes, openLog := config.CapacityBytes/targetSegmentCount, chunklog.Open
	if segmentBytes >= maxSegmentBytes {
		segmentBytes, openLog = maxSegmentBytes, chunklog.OpenIndexed
	}
	c = &Cache{config: config, pins: pins{generation: 1, oldestGeneration: 1}, queue: newWriteQueue(int(min(segmentBytes, maxBatchBytes)))}
	c.writeBack.appended = make(chan struct{}, 1)
	for class, name := range logNames {
		if c.logs[class], err = openLog(filepath.Join(config.Directory, name), segmentBytes); err != nil {
			return nil, errors.Join(err, c.close())
		}
		c.logs[class].UseChecksums()
	}
	c.metrics = newMetrics(config.Metrics, c)
	if err := c.evictFor(0); err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func measureDefaultCapacity(directory string) (int64, error) {
	var disk unix.Statfs_t
	var machine unix.Sysinfo_t
	if err := errors.Join(os.MkdirAll(directory, 0o700), unix.Statfs(directory, &disk), unix.Sysinfo(&machine)); err != nil {
		return 0, err
	}
	usableBytes := int64(disk.Bavail) * disk.Bsize
	err := filepath.Walk(directory, func(_ string, file fs.FileInfo, err error) error {
		if err == nil {
			usableBytes += file.Size()
		}
		return err
	})
	return min(usableBytes/2, int64(machine.Totalram)*int64(machine.Unit)), err
}

// GetCapacityBytes returns the limit of SizeBytes.
func (c *Cache) GetCapacityBytes() int64 { return c.config.CapacityBytes }

// Run writes queued chunks until ctx ends, then closes the cache.
func (c *Cache) Run(ctx context.Context) error {
	var writingBack sync.WaitGroup
	writingBack.Go(func() { c.runWriteBack(ctx) })
	c.writeQueued(ctx)
	c.queue.setStalled(true)
	writingBack.Wait()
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
				log.UpdateTag(hash, addPass)
				return stored, true
			}
		}
	}
	return nil, false
}

// StartRead makes a Get that soon follows wait less for the disk.
func (c *Cache) StartRead(hash chunk.Hash) {
	for _, log := range c.logs {
		log.StartRead(hash)
	}
}

func addPass(tag uint32) uint32 { return min(tag+1, tag|maxPassCount) }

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

// WaitForRoom returns when the write queue is short, or at once while the disk fails.
func (c *Cache) WaitForRoom(ctx context.Context) error {
	return c.queue.waitForRoom(ctx)
}

// WaitUntilWritten returns when none of hashes is in the write queue.
func (c *Cache) WaitUntilWritten(ctx context.Context, hashes []chunk.Hash) error {
	for _, hash := range hashes {
		for c.queue.has(hash) {
			if !clock.Sleep(ctx, writeDelay) {
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// SizeBytes returns the total size of the cache's segments, which never exceeds the capacity.
func (c *Cache) SizeBytes() (total int64) {
	for _, log := range c.logs {
		total += log.SizeBytes()
	}
	return total
}

// GetEvictedOwnedBytes returns the total size of the owned chunks that were evicted, and of the chunks that
// Pin had no room for.
func (c *Cache) GetEvictedOwnedBytes() uint64 { return c.evictedOwnedBytes.Load() }

// Clear discards every chunk.
func (c *Cache) Clear() error {
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	c.queue.clear()
	c.pins.byteCount, c.pins.released = 0, nil
	for _, log := range c.logs {
		for _, segment := range log.ListSegments() {
			if err := log.DeleteSegment(segment.ID); err != nil {
				return fmt.Errorf("clear chunk cache: %w", err)
			}
		}
	}
	return nil
}
