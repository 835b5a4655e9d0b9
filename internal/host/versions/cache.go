// Package versions keeps the versions that a host runs open, and restores sandboxes from them.
//
// A version is opened on first use: its volume is mounted, its working sets are installed and its
// process image is parsed. It stays open while it has a sandbox, and afterwards until it expires or
// more frequently used versions displace it. It then counts as cached for as long as its chunks are on
// disk. An unfetchable page fails the sandboxes that wait for it.
package versions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/swarm"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/parallelism"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxUnusedCount bounds the open versions that have no sandbox.
	maxUnusedCount = 32
	unusedTimeout  = 2 * time.Minute
	// Each start, up to maxCountedStarts, postpones a version's eviction by retentionPerStart, so that
	// one-off versions displace each other first.
	retentionPerStart = 10 * time.Second
	maxCountedStarts  = 60
)

var errClosed = errors.New("version was closed")

// Delivery fetches chunks. *swarm.Node implements it.
type Delivery interface {
	Source(version chunk.Hash) chunk.Source
	HasChunk(hash chunk.Hash) bool
	GetLastArrivalTime(version chunk.Hash) time.Time
	Subscribe(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, access chunk.Access, deliver func(index int, stored []byte)) error
	Fill(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, priority swarm.Priority) error
	StoreAhead(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, holderAddress string) error
	StoreUrgently(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, holderAddress string) error
}

// Disk is the cache that Delivery fills. *cache.Cache implements it.
type Disk interface {
	imagefs.Disk
	SizeBytes() int64
	GetPinCapacityBytes() int64
	UnpinAll()
	ReleaseUnpinned()
}

// ImageOpener is implemented by *sandbox.Manager.
type ImageOpener interface {
	OpenImage(directory string, files fs.FS) (*sandbox.Image, error)
}

// Config configures a Cache.
type Config struct {
	FileSystem *imagefs.FileSystem
	Sandboxes  ImageOpener
	Delivery   Delivery
	Disk       Disk
	// Processors, if set, is boosted while a version opens, or a fill fetches it.
	Processors *parallelism.Controller
	// DisableFill makes the cache fetch no version whole.
	DisableFill bool
	// MinExtractedBytes is the least size of the data files of a version that is extracted and installed ahead, and
	// MeasureMachineRoom returns how much more memory such files may take on this machine. Both have defaults.
	MinExtractedBytes  int64
	MeasureMachineRoom func() int64
	// FetchSample calls GetSample on the host at address.
	FetchSample func(ctx context.Context, address string, version chunk.Hash) ([]manifest.Page, error)
	// OnChange is called, with no lock held, when a version's State or Residency changes.
	OnChange func(manifest chunk.Hash)
	// OnSettledCopiesChange is called, with no lock held, when the result of GetSettledCopiesDigest changes.
	OnSettledCopiesChange func()
	// StageSeconds has one label, the stage.
	StageSeconds prometheus.ObserverVec
	Logger       *slog.Logger
}

// State says how much of a version the host has.
type State int

// The states, in order.
const (
	StateAbsent State = iota
	// StateStored is a closed version that is on disk, at least in part.
	StateStored
	StateLoading
	// StateOpen is a version whose working sets are in the page cache.
	StateOpen
)

// Cache is safe for concurrent use. Every Version passed to it must have a well-formed manifest hash.
type Cache struct {
	config        Config
	goroutines    sync.WaitGroup
	startingCount atomic.Int32
	memoryBudget  atomic.Int64
	plan          plan
	stopStoring   context.CancelFunc

	mutex   sync.Mutex
	entries map[chunk.Hash]*entry
	// stored holds the closed or filled versions that were in the disk cache when last checked.
	stored map[chunk.Hash]*storedVersion
}

// New returns a cache with no open version.
func New(config Config) *Cache {
	config.MinExtractedBytes = cmp.Or(config.MinExtractedBytes, defaultMinExtractedBytes)
	if config.MeasureMachineRoom == nil {
		config.MeasureMachineRoom = measureMachineRoom
	}
	c := &Cache{
		config:  config,
		entries: map[chunk.Hash]*entry{}, stored: map[chunk.Hash]*storedVersion{},
		plan: plan{items: map[chunk.Hash]*planItem{}, changed: make(chan struct{}, 1)},
	}
	var ctx context.Context
	if ctx, c.stopStoring = context.WithCancel(context.Background()); !config.DisableFill {
		c.goroutines.Go(func() { c.storePlannedVersions(ctx) })
	}
	return c
}

// Restore starts a sandbox of version, which it opens if necessary.
func (c *Cache) Restore(ctx context.Context, version *wire.Version) (*Sandbox, error) {
	startedAt := time.Now()
	e := c.acquireEntry(version, true)
	e.usage.restoreCount.Add(1)
	if err := e.waitFor(ctx, e.startable); err != nil {
		c.releaseEntry(e)
		return nil, err
	}
	startedAt = c.observeStage("image_wait", startedAt)
	process, err := e.image.Load().Restore(ctx)
	if err != nil {
		c.releaseEntry(e)
		return nil, fmt.Errorf("restore version %s: %w", e.manifest, err)
	}
	c.observeStage("restore", startedAt)
	return &Sandbox{Sandbox: process, entry: e, launchTime: time.Since(startedAt)}, nil
}

// Prefetch returns when the working sets of version are in the page cache.
func (c *Cache) Prefetch(ctx context.Context, version *wire.Version) error {
	e := c.acquireEntry(version, false)
	defer c.releaseEntry(e)
	return e.waitFor(ctx, e.installed)
}

// GetState returns the state of one version.
func (c *Cache) GetState(manifest chunk.Hash) State {
	c.mutex.Lock()
	e := c.entries[manifest]
	_, isStored := c.stored[manifest]
	c.mutex.Unlock()
	switch {
	case e != nil && isClosed(e.installed):
		return StateOpen
	case e != nil:
		return StateLoading
	case isStored:
		return StateStored
	}
	return StateAbsent
}

// GetResidency returns zero for a version that has not been measured.
func (c *Cache) GetResidency(manifest chunk.Hash) Residency {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e := c.entries[manifest]; e != nil && e.residency != (Residency{}) {
		return e.residency
	}
	if record := c.stored[manifest]; record != nil {
		return Residency{StoredPermille: record.storedPermille}
	}
	return Residency{}
}

// ListVersions returns the versions that are not absent.
func (c *Cache) ListVersions() []chunk.Hash {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.AppendSeq(slices.Collect(maps.Keys(c.entries)), maps.Keys(c.stored))
}

// EvictUnused closes the versions without a sandbox that have expired or exceed their limit.
func (c *Cache) EvictUnused(now time.Time) {
	c.mutex.Lock()
	unused := c.listUnusedLocked()
	evictedCount := max(0, len(unused)-maxUnusedCount)
	for evictedCount < len(unused) && now.Sub(unused[evictedCount].getWeightedUseTime()) > unusedTimeout {
		evictedCount++
	}
	c.mutex.Unlock()
	c.evictEntries(unused[:evictedCount])
	c.checkStored(storedChecksPerCall, c.measureRecord)
	c.balanceExtraction()
	c.openResidentVersions(now)
}

// listUnusedLocked returns the versions that may be closed, the least valuable first.
func (c *Cache) listUnusedLocked() (unused []*entry) {
	for _, e := range c.entries {
		if e.referenceCount == 0 && !c.plan.isResident(e.manifest) {
			unused = append(unused, e)
		}
	}
	slices.SortFunc(unused, func(a, b *entry) int { return a.getWeightedUseTime().Compare(b.getWeightedUseTime()) })
	return unused
}

// evictEntries closes entries, whose versions count as cached from then on.
func (c *Cache) evictEntries(entries []*entry) {
	for _, e := range entries {
		if isClosed(e.installed) {
			sample := e.volume.GetSample()
			c.mutex.Lock()
			record := c.rememberLocked(e.manifest)
			record.sample, record.storedPermille = sample, max(record.storedPermille, e.residency.StoredPermille)
			c.mutex.Unlock()
		}
		c.retireEntry(e)
	}
}

// Drop forgets every version. One that has sandboxes is closed when the last exits.
func (c *Cache) Drop() {
	c.retireAll()
	c.checkStored(math.MaxInt, func(chunk.Hash, *storedVersion) bool { return false })
}

func (c *Cache) retireAll() {
	c.mutex.Lock()
	entries := slices.Collect(maps.Values(c.entries))
	c.mutex.Unlock()
	for _, e := range entries {
		c.retireEntry(e)
	}
}

// Close closes every version. All sandboxes must have exited, and no other call may be in progress.
func (c *Cache) Close() {
	c.stopStoring()
	c.retireAll()
	c.goroutines.Wait()
}

func (c *Cache) acquireEntry(version *wire.Version, isStart bool) *entry {
	manifest := chunk.Hash(version.Manifest)
	c.mutex.Lock()
	e, found := c.entries[manifest]
	if !found {
		e = newEntry(c, version)
		c.entries[manifest] = e
		c.goroutines.Go(e.run)
	}
	e.referenceCount++
	if isStart {
		e.startCount++
	}
	c.mutex.Unlock()
	if !found {
		c.config.OnChange(manifest)
	}
	return e
}

func (c *Cache) releaseEntry(e *entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e.referenceCount--
	e.lastUsedAt = time.Now()
	if e.referenceCount == 0 && c.entries[e.manifest] != e {
		e.cancel(errClosed)
	}
}

// retireEntry makes later restores open the version again, and closes e once it has no user.
func (c *Cache) retireEntry(e *entry) {
	c.mutex.Lock()
	if c.entries[e.manifest] == e {
		delete(c.entries, e.manifest)
	}
	if e.referenceCount == 0 {
		e.cancel(errClosed)
	}
	c.mutex.Unlock()
	c.config.OnChange(e.manifest)
}

// observeStage records a stage that began at startedAt and returns the time at which it ended.
func (c *Cache) observeStage(stage string, startedAt time.Time) time.Time {
	now := time.Now()
	c.config.StageSeconds.WithLabelValues(stage).Observe(now.Sub(startedAt).Seconds())
	return now
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
