package versions

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/swarm"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

const (
	// Residency is measured every fillMeasureInterval during a fill with demand, and every measureInterval between fills.
	fillMeasureInterval = 100 * time.Millisecond
	measureInterval     = 2 * time.Second
	// maxSmallStateBytes costs about as much CPU time in bulk as the 100 faults of a first invocation.
	maxSmallStateBytes = 8 << 20
)

// Residency is the share of a version, in thousandths and weighted by expected use, that a fault would find.
type Residency struct {
	StoredPermille, InstalledPermille int
}

var errFillSuperseded = errors.New("the version needs no fill, or one of another priority")

var fullResidency = Residency{StoredPermille: 1000, InstalledPermille: 1000}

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
	for _, other := range c.listUnusedLocked() {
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

// markAwaited has the version filled at once, for handlers that keep faulting on it.
func (e *entry) markAwaited() {
	e.isAwaited.Store(true)
	sendSignal(e.fillChanged)
}

func (e *entry) getFillPriority() (priority swarm.Priority, isNeeded bool) {
	if e.isAwaited.Load() {
		return swarm.FillNow, true
	}
	return swarm.FillSpare, e.cache.plan.isResident(e.manifest)
}

// maintainResidency fills the version whenever that is needed, and measures its residency, until the entry is closed.
func (e *entry) maintainResidency() {
	if e.storeSmallState() {
		_ = e.startMeasuring(e.rankRanges())
	} else if len(e.version.WorkingSets) == 1 && !e.volume.HasSample() && e.volume.HasEagerTable() && !e.cache.config.DisableFill {
		e.storeNeighbours()
	}
	retries := map[swarm.Priority]*backoff{swarm.FillSpare: {}, swarm.FillNow: {}}
	ticker := time.NewTicker(measureInterval)
	defer ticker.Stop()
	for {
		if priority, isNeeded := e.getFillPriority(); e.isComplete(priority) || e.cache.config.DisableFill {
			e.isAwaited.Store(false)
		} else if isNeeded && retries[priority].isDue(time.Now()) {
			err := e.fill(priority)
			if errors.Is(err, errFillSuperseded) {
				continue
			}
			if err != nil && e.ctx.Err() == nil {
				e.cache.config.Logger.Warn("fill failed", "version", e.manifest, "error", err)
			}
			e.isAwaited.Store(false)
			if retries[priority].postpone(time.Now()); priority == swarm.FillNow && err == nil {
				continue // A resident version is extracted next.
			}
		}
		e.stopExtraction()
		select {
		case <-e.fillChanged:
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

// isComplete reports whether a fill of priority would do nothing. Sandboxes from before an extraction still use the page cache.
func (e *entry) isComplete(priority swarm.Priority) bool {
	switch {
	case e.getResidency() != fullResidency:
		return false
	case priority == swarm.FillNow:
		return e.volume.GetExtractedBytes() == 0
	}
	return e.dataFiles == nil || e.isExtracted() && !e.hasFaultingSandboxes() || e.hasNoExtractionRoom
}

func (e *entry) rankRanges() manifest.Ranking { return e.volume.Manifest().Rank(e.volume.GetSample()) }

func (e *entry) startMeasuring(ranking manifest.Ranking) error {
	probes, err := newProbeSet(e.ctx, e.volume, ranking.Weighted, e.listWorthInstalling(ranking))
	if err != nil {
		return err
	}
	e.probes = probes
	e.cache.saveProbes(e.manifest, probes.hashes)
	e.measureResidency()
	return nil
}

// fill measures the version's residency while fillCaches runs, and stops that when the priority changes.
func (e *entry) fill(priority swarm.Priority) error {
	ranking := e.rankRanges()
	if err := e.startMeasuring(ranking); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(e.ctx)
	defer cancel(nil)
	result := make(chan error, 1)
	go func() { result <- e.fillCaches(ctx, ranking, priority) }()
	ticker := time.NewTicker(fillMeasureInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if !e.isSpeculative() {
				e.measureResidency()
			}
		case <-e.fillChanged:
		case err := <-result:
			e.measureResidency()
			return cmp.Or(context.Cause(ctx), err)
		}
		if current, isNeeded := e.getFillPriority(); !isNeeded || current != priority {
			cancel(errFillSuperseded)
		}
	}
}

// fillCaches installs each chunk as it reaches the disk cache: the link limits one, and a processor the other.
func (e *entry) fillCaches(ctx context.Context, ranking manifest.Ranking, priority swarm.Priority) error {
	config, startedAt := &e.cache.config, time.Now()
	fittingShare := min(1, float64(config.Disk.GetPinCapacityBytes())/float64(max(1, e.version.StoredBytes)))
	fittingCount := int(fittingShare * float64(e.volume.Manifest().DataChunkCount()))
	_, code := e.volume.ListNeighbours()
	hashes, _, err := e.volume.ListChunkHashes(ctx, slices.Concat(code, ranking.Weighted[:min(fittingCount, len(ranking.Weighted))]))
	if err != nil {
		return err
	}
	// The disk cache is worth filling even if the installation fails.
	installCtx, stopInstalling := context.WithCancel(ctx)
	defer stopInstalling()
	fetched := make(chan error, 1)
	e.isFetching.Store(true)
	go func() {
		defer config.Processors.Boost()()
		err := config.Delivery.Fill(ctx, e.manifest, hashes, priority)
		if err == nil {
			e.cache.observeStage("fill_disk", startedAt)
			e.isFetching.Store(false)
		} else {
			stopInstalling()
		}
		fetched <- err
	}()
	if err = e.install(installCtx, e.listWorthInstalling(ranking), priority == swarm.FillNow); err == nil {
		e.cache.observeStage("fill_memory", startedAt)
	}
	return cmp.Or(<-fetched, err)
}

// install extracts the data files if they fit, and puts the other ranges in the page cache. Handlers that wait, which an
// extraction cannot help, get all ranges in the page cache instead. If many more begin meanwhile, the extraction follows at their
// priority: they would leave an idle one no time, although it halves theirs.
func (e *entry) install(ctx context.Context, ranges []manifest.Range, isAwaited bool) error {
	initialRestoreCount := e.usage.restoreCount.Load()
	if !isAwaited {
		if err := e.extractDataFiles(ctx, false); err != nil || e.hasNoExtractionRoom && e.isSpeculative() {
			return err
		}
	}
	if !isAwaited && e.isExtracted() && !e.hasFaultingSandboxes() {
		ranges = e.removeDataRanges(ranges)
	} else {
		defer func() { e.filledFaultCount = e.volume.GetExtractedFaultCount() }()
	}
	chunkSize := int64(e.volume.Manifest().ChunkSize())
	ranges = ranges[:e.cache.claimMemory(e, int64(len(ranges))*chunkSize)/chunkSize]
	err := e.volume.Fill(ctx, ranges, imagefs.InstallOptions{IsAwaited: isAwaited, IsSpeculative: e.isSpeculative, IsFetching: e.isFetching.Load})
	if err != nil || !isAwaited || e.usage.restoreCount.Load()-initialRestoreCount < minRepayingRestoreCount {
		return err
	}
	e.stopExtraction()
	return e.extractDataFiles(ctx, true)
}

// storeSmallState brings the state of a small version to the disk cache, so that even the first invocation in
// the fleet, for which no host has a sample, makes few remote faults. After an error, faults fetch the rest.
func (e *entry) storeSmallState() (isStored bool) {
	config := &e.cache.config
	ranges := e.volume.Manifest().ListSmallState(int(min(maxSmallStateBytes, config.Disk.GetPinCapacityBytes())))
	if len(ranges) == 0 || config.DisableFill {
		return false
	}
	hashes, _, err := e.volume.ListChunkHashes(e.ctx, ranges)
	return err == nil && config.Delivery.Subscribe(e.ctx, e.manifest, slices.DeleteFunc(hashes, config.Delivery.HasChunk), chunk.AccessPrivate, func(int, []byte) {}) == nil
}

// storeNeighbours brings the state beside the working set to the disk cache, which saves a first invocation
// about a fifth of its faults. In a surge, the bytes would delay the other faults by as much, so it takes spare time only.
// That can be seconds, so it stops once the version is awaited.
func (e *entry) storeNeighbours() {
	state, _ := e.volume.ListNeighbours()
	if len(state) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if hashes, _, err := e.volume.ListChunkHashes(ctx, state); err == nil {
			_ = e.cache.config.Delivery.Fill(ctx, e.manifest, hashes, swarm.FillSpare) // Faults fetch what is missing.
		}
	}()
	for !isClosed(ended) {
		if e.isAwaited.Load() {
			cancel()
		}
		select {
		case <-e.fillChanged:
		case <-ended:
		}
	}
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
		InstalledPermille: getPermille(e.volume.CountInstalledPages(probes.pages), len(probes.pages)),
	}
	e.cache.mutex.Lock()
	previous := e.residency
	e.residency = current
	e.cache.mutex.Unlock()
	if current != previous {
		e.cache.config.OnChange(e.manifest)
	}
}
