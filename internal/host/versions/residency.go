package versions

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// fillHoldTime is how long after the last command or sandbox no other version displaces a filled one.
	fillHoldTime = time.Minute
	// A filled version that is incomplete is filled again after minRefillDelay, and after twice as long each
	// time, so that a host whose caches cannot hold it does not fetch it continuously.
	minRefillDelay = 5 * time.Second
	maxRefillDelay = 10 * time.Minute
	fillRetryDelay = time.Second
	// A fill waits up to maxFillDelay for quietInterval without a fault.
	quietInterval = 100 * time.Millisecond
	maxFillDelay  = time.Second
	// Residency is measured every fillMeasureInterval during a fill, and every measureInterval otherwise.
	fillMeasureInterval = 100 * time.Millisecond
	measureInterval     = 2 * time.Second
	// cacheShareDivisor makes a fill take at most half of the disk cache.
	cacheShareDivisor = 2
	// maxSmallStateBytes costs about as much CPU time in bulk as the 100 faults of a first invocation.
	maxSmallStateBytes = 8 << 20
)

// Residency is the share of a version, in thousandths and weighted by expected use, that a fault would find.
type Residency struct {
	StoredPermille, InstalledPermille int
}

var fullResidency = Residency{StoredPermille: 1000, InstalledPermille: 1000}

// Fill opens version and starts making all of it resident, as far as the disk cache and the memory budget allow.
func (c *Cache) Fill(version *wire.Version) {
	e := c.acquireEntry(version, false)
	defer c.releaseEntry(e)
	e.isReplica.Store(true)
	e.requestFill()
}

// SetMemoryBudget limits the pages that fills install, for all versions together.
func (c *Cache) SetMemoryBudget(byteCount int64) { c.memoryBudget.Store(byteCount) }

// claimMemory returns how much of requestedBytes e may install. It closes filled versions that are out of use to make room.
func (c *Cache) claimMemory(e *entry, requestedBytes int64) int64 {
	c.mutex.Lock()
	availableBytes := c.memoryBudget.Load() + e.claimedBytes
	for _, other := range c.entries {
		availableBytes -= other.claimedBytes
	}
	var displaced []*entry
	for _, other := range c.listUnusedLocked(time.Now()) {
		if availableBytes < requestedBytes && other != e && other.claimedBytes > 0 {
			availableBytes, displaced = availableBytes+other.claimedBytes, append(displaced, other)
		}
	}
	grantedBytes := max(0, min(requestedBytes, availableBytes))
	e.claimedBytes = max(e.claimedBytes, grantedBytes)
	c.mutex.Unlock()
	c.evictEntries(displaced)
	return grantedBytes
}

func (e *entry) requestFill() {
	select {
	case e.fillRequested <- struct{}{}:
	default:
	}
}

// maintainResidency fills the version on request, and measures its residency, until the entry is closed.
func (e *entry) maintainResidency() {
	if e.storeSmallState() {
		_ = e.startMeasuring(e.rankRanges())
	} else if len(e.version.WorkingSets) == 1 && !e.volume.HasSample() && e.volume.HasEagerTable() && !e.cache.config.DisableFill {
		state, _ := e.volume.ListNeighbours()
		_ = e.storeRanges(state, discardChunk)
	}
	var nextFillAt time.Time
	refillDelay, ticker := minRefillDelay, time.NewTicker(measureInterval)
	defer ticker.Stop()
	for {
		select {
		case <-e.fillRequested:
			if e.cache.config.DisableFill || time.Now().Before(nextFillAt) || e.getResidency() == fullResidency {
				continue
			}
			if err := e.fill(); err == nil {
				nextFillAt, refillDelay = time.Now().Add(refillDelay), min(2*refillDelay, maxRefillDelay)
			} else if e.ctx.Err() == nil {
				e.cache.config.Logger.Warn("fill failed", "version", e.manifest, "error", err)
				nextFillAt = time.Now().Add(fillRetryDelay)
			}
		case <-ticker.C:
			if e.probes != nil {
				e.measureResidency()
			} else if e.volume.HasEagerTable() {
				_ = e.startMeasuring(e.rankRanges())
			}
		case <-e.ctx.Done():
			return
		}
	}
}

func (e *entry) rankRanges() manifest.Ranking { return e.volume.Manifest().Rank(e.volume.GetSample()) }

func (e *entry) startMeasuring(ranking manifest.Ranking) error {
	probes, err := newProbeSet(e.ctx, e.volume, ranking)
	if err != nil {
		return err
	}
	e.probes = probes
	e.cache.saveProbes(e, probes.hashes)
	e.measureResidency()
	return nil
}

// waitFirstInvocation returns when the volume is quiet or has a sample. Every invocation waits for the pages
// of the first, one fault after another, and the fills of a cell make each fault many times slower.
func (e *entry) waitFirstInvocation() {
	deadline, previousStall := time.Now().Add(maxFillDelay), time.Duration(-1)
	for !e.volume.HasSample() && e.volume.StallTime() != previousStall && time.Now().Before(deadline) {
		previousStall = e.volume.StallTime()
		select {
		case <-time.After(quietInterval):
		case <-e.ctx.Done():
			return
		}
	}
}

// fill measures the version's residency while fillCaches runs.
func (e *entry) fill() error {
	e.waitFirstInvocation()
	startedAt, ranking := time.Now(), e.rankRanges()
	if err := e.startMeasuring(ranking); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- e.fillCaches(ranking, startedAt) }()
	for {
		select {
		case <-time.After(fillMeasureInterval):
			e.measureResidency()
		case err := <-result:
			e.measureResidency()
			return err
		}
	}
}

// fillCaches fills the disk cache first, because a remote fault costs at least ten times as much as a local one.
func (e *entry) fillCaches(ranking manifest.Ranking, startedAt time.Time) error {
	storedCount := e.limitToCacheShare(len(ranking.Weighted) + len(ranking.Unused))
	endBoost := e.cache.config.Processors.Boost()
	_, code := e.volume.ListNeighbours()
	err := e.storeRanges(slices.Concat(code, ranking.Weighted[:min(storedCount, len(ranking.Weighted))]), nil)
	if endBoost(); err != nil {
		return err
	}
	e.cache.observeStage("fill_disk", startedAt)

	ranges, chunkSize := ranking.ListWorthInstalling(), int64(e.volume.Manifest().ChunkSize())
	if err := e.volume.Fill(e.ctx, ranges[:e.cache.claimMemory(e, int64(len(ranges))*chunkSize)/chunkSize]); err != nil {
		return err
	}
	e.cache.observeStage("fill_memory", startedAt)
	// That the installer has finished shows that the host has CPU time to spare.
	return e.storeRanges(ranking.Unused[:max(0, storedCount-len(ranking.Weighted))], nil)
}

// limitToCacheShare returns how many of the version's chunkCount chunks fit its share of the disk cache.
func (e *entry) limitToCacheShare(chunkCount int) int {
	share := float64(e.cache.config.CacheBytes/cacheShareDivisor) / float64(max(1, e.version.StoredBytes))
	return int(float64(chunkCount) * min(1, share))
}

// storeSmallState brings the state of a small version to the disk cache, so that even the first invocation in
// the fleet, for which no host has a sample, makes few remote faults. After an error, faults fetch the rest.
func (e *entry) storeSmallState() (isStored bool) {
	config := &e.cache.config
	ranges := e.volume.Manifest().ListSmallState(int(min(maxSmallStateBytes, config.CacheBytes/cacheShareDivisor)))
	return len(ranges) > 0 && !config.DisableFill && e.storeRanges(ranges, discardChunk) == nil
}

func discardChunk(int, []byte) {}

// storeRanges brings the chunks of ranges to the disk cache. If deliver is nil they are a fill, which every
// other transfer precedes.
func (e *entry) storeRanges(ranges []manifest.Range, deliver func(int, []byte)) error {
	config := &e.cache.config
	if len(ranges) == 0 {
		return nil
	}
	hashes, _, err := e.volume.ListChunkHashes(e.ctx, ranges)
	if err != nil {
		return err
	}
	return config.Delivery.Subscribe(e.ctx, e.manifest, slices.DeleteFunc(hashes, config.Delivery.HasChunk), deliver)
}

func (e *entry) getResidency() Residency {
	e.cache.mutex.Lock()
	defer e.cache.mutex.Unlock()
	return e.residency
}

func (e *entry) measureResidency() {
	probes := e.probes
	if probes == nil {
		return
	}
	current := Residency{
		StoredPermille:    e.cache.measureStored(probes.hashes),
		InstalledPermille: getPermille(e.volume.CountCachedPages(probes.pages), len(probes.pages)),
	}
	e.cache.mutex.Lock()
	previous := e.residency
	e.residency = current
	e.cache.mutex.Unlock()
	if current != previous {
		e.cache.config.OnChange(e.manifest)
	}
}
