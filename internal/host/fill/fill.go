// Package fill decides when a host fetches, ahead of demand, the chunks that it serves to its cell.
//
// The trigger is the cell's faults that miss on this host, not the host's own starts: a root often
// runs no copy of the version that its cell is faulting on.
package fill

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/expiring"
)

const (
	// A version is hot once its cell has missed minMissCount chunks and one in chunksPerMiss of all its
	// chunks, with no pause longer than maxMissGap. A host estimates that from its share of the misses.
	minMissCount  = 256
	chunksPerMiss = 25
	maxMissGap    = 5 * time.Second
	// refillInterval keeps a cache that evicts a filled version from reading it again and again.
	refillInterval = 10 * time.Minute
	// cacheShareDivisor makes a fill take at most half of the cache, before compression.
	cacheShareDivisor = 2
	maxTrackedCount   = 1024
	maxQueuedCount    = 16
	workerCount       = 2
)

// Delivery fetches chunks. *swarm.Node implements it.
type Delivery interface {
	Source(version chunk.Hash) chunk.Source
	FillRoots(ctx context.Context, version chunk.Hash, hashes []chunk.Hash) error
}

// Config configures a Filler.
type Config struct {
	// GetRootCount returns the number of hosts among which the cell divides a version's chunks.
	GetRootCount func() int
	CacheBytes   int64
	Logger       *slog.Logger
}

// Filler is safe for concurrent use.
type Filler struct {
	config  Config
	queue   chan chunk.Hash
	getTime func() time.Time

	mutex   sync.Mutex
	demands expiring.Map[chunk.Hash, demand]
}

type demand struct {
	missCount int
	// requiredCount is the cell's miss count that justifies a fill, or zero until the size is known.
	requiredCount      int
	missedAt, filledAt time.Time
}

// New returns a filler, which fetches nothing until Run is called.
func New(config Config) *Filler {
	f := &Filler{config: config, queue: make(chan chunk.Hash, maxQueuedCount), getTime: time.Now}
	f.Reset()
	return f
}

// Reset forgets all misses and fills. Call it when the cache is emptied.
func (f *Filler) Reset() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.demands = expiring.Map[chunk.Hash, demand]{Limit: maxTrackedCount}
}

// CountMiss notes a fault on a chunk that this host is the root for and does not have. It does not block.
func (f *Filler) CountMiss(version chunk.Hash) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.getTime()
	current, _ := f.demands.Get(version)
	if now.Sub(current.missedAt) > maxMissGap {
		current.missCount = 0
	}
	current.missCount, current.missedAt = current.missCount+1, now
	if now.Sub(current.filledAt) > refillInterval && current.missCount*f.config.GetRootCount() >= max(minMissCount, current.requiredCount) {
		select {
		case f.queue <- version:
			current.filledAt = now
		default:
		}
	}
	f.demands.Set(version, current)
}

// confirmDemand reports whether the cell has missed requiredCount chunks. If not, CountMiss queues the
// version again once it has.
func (f *Filler) confirmDemand(version chunk.Hash, requiredCount int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current, _ := f.demands.Get(version)
	if current.missCount*f.config.GetRootCount() >= requiredCount {
		return true
	}
	current.requiredCount, current.filledAt = requiredCount, time.Time{}
	f.demands.Set(version, current)
	return false
}

// Run fills hot versions until ctx ends.
func (f *Filler) Run(ctx context.Context, delivery Delivery) {
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case version := <-f.queue:
					if err := f.fillVersion(ctx, delivery, version); err != nil && ctx.Err() == nil {
						f.config.Logger.Warn("background fill failed", "version", version, "error", err)
					}
				}
			}
		})
	}
	workers.Wait()
}

func (f *Filler) fillVersion(ctx context.Context, delivery Delivery, version chunk.Hash) error {
	source := delivery.Source(version)
	root, err := manifest.LoadRoot(ctx, source, version)
	if err != nil {
		return err
	}
	if !f.confirmDemand(version, root.DataChunkCount()/chunksPerMiss) {
		return nil
	}
	shareBytes := int64(root.DataChunkCount()) * int64(root.ChunkSize()) / int64(f.config.GetRootCount())
	if shareBytes > f.config.CacheBytes/cacheShareDivisor {
		return nil
	}
	hashes, err := root.ListDataChunks(ctx, source)
	if err != nil {
		return err
	}
	return delivery.FillRoots(ctx, version, hashes)
}
