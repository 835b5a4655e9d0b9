package versions

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// Level says how much of a version a host is to hold.
type Level int

// Each level includes those before it.
const (
	LevelNone Level = iota
	// LevelStored is the whole version on disk, fetched within the store-ahead budget.
	LevelStored
	// LevelResident is the version open and in the page cache, fetched with all spare capacity.
	LevelResident
)

// PlanEntry is a scheduler's decision on one version. The host stores versions by descending Priority, until its disk cache is full.
type PlanEntry struct {
	Version  *wire.Version
	Level    Level
	Priority float32
	// OtherHomeAddress, if set, is a host that has the whole version, or is to have it too.
	OtherHomeAddress string
	// IsAwaited marks a home copy on a new host. Until it is stored, neither a pause nor a busy processor delays it, or the
	// versions that come before it, unless MayYield is set.
	IsAwaited, MayYield bool
}

// plan is the set of versions that the host is to hold, and the state of the goroutine that stores them.
//
// That goroutine pins one version after another in the disk cache, and fetches what is missing. Pins are never removed
// singly. When those of a version that has left the plan or been outranked take space that is needed, a new generation
// begins: all versions are pinned again in order, and what remains unpinned is released.
//
// Invariant: in a generation that is not stale, no version that is due and unpinned outranks a pinned one in a full cache.
type plan struct {
	changed chan struct{}
	// settledDigest is the result of GetSettledCopiesDigest.
	settledDigest atomic.Uint64

	// mutex is taken after Cache.mutex.
	mutex sync.Mutex
	items map[chunk.Hash]*planItem
	// isFull is set once the cache has refused a pin of this generation, and isStale while it may hold filled
	// chunks that no item needs and that are not released, such as those of an earlier process.
	isFull, isStale bool
	// hasUnreleased is set from the start of a generation until nothing more can be pinned in it.
	hasUnreleased bool
	pausedUntil   time.Time
}

type planItem struct {
	PlanEntry
	isPinned bool
	// isSettled means that the version was stored, or that the cache had no room for it. It outlasts a generation.
	isSettled bool
	// dataBytes is the result of measureDataBytes, once the version has been stored.
	dataBytes int64
	// isInstalledAhead makes the host treat the version as resident.
	isInstalledAhead bool
	// stopStoring is nil until the version has been pinned in part.
	stopStoring           context.CancelFunc
	storeRetry, openRetry backoff
}

// UpdatePlan adds or replaces entries, and removes those of LevelNone. With isReset it removes all others. It does not block.
func (c *Cache) UpdatePlan(isReset bool, entries []PlanEntry) {
	c.plan.update(isReset, entries)
	c.updateSettledDigest()
	c.openResidentVersions(time.Now())
}

// PauseStoring interrupts storing ahead for duration, which replaces that of an earlier pause. Fills of resident versions go on.
func (c *Cache) PauseStoring(duration time.Duration) {
	c.plan.mutex.Lock()
	defer c.plan.mutex.Unlock()
	c.plan.pausedUntil = time.Now().Add(duration)
	time.AfterFunc(duration, func() { sendSignal(c.plan.changed) })
	c.plan.stopStoringLocked(c.plan.getUrgentPriorityLocked())
}

// stopStoringLocked interrupts the storing of a version whose priority is below keptPriority.
func (p *plan) stopStoringLocked(keptPriority float32) {
	for _, item := range p.items {
		if item.stopStoring != nil && item.Priority < keptPriority {
			item.stopStoring()
		}
	}
}

// getUrgentPriorityLocked returns the least priority of an awaited version that may not yield and is not settled, or math.MaxFloat32.
func (p *plan) getUrgentPriorityLocked() float32 {
	var priority float32 = math.MaxFloat32
	for _, item := range p.items {
		if item.IsAwaited && !item.MayYield && !item.isSettled {
			priority = min(priority, item.Priority)
		}
	}
	return priority
}

// GetSettledCopiesDigest returns wire.HostLoad's SettledCopiesDigest.
func (c *Cache) GetSettledCopiesDigest() uint64 { return c.plan.settledDigest.Load() }

func (c *Cache) updateSettledDigest() {
	var digest uint64
	c.plan.mutex.Lock()
	for hash, item := range c.plan.items {
		if item.IsAwaited && (item.isSettled || c.config.DisableFill) {
			digest ^= placement.KeyOf(hash[:])
		}
	}
	hasChanged := c.plan.settledDigest.Swap(digest) != digest
	c.plan.mutex.Unlock()
	if hasChanged {
		c.config.OnSettledCopiesChange()
	}
}

// GetPlanCapacity returns the bytes of distinct chunks that the plan's versions may take on disk.
func (c *Cache) GetPlanCapacity() int64 { return c.config.Disk.GetPinCapacityBytes() }

func (p *plan) update(isReset bool, entries []PlanEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer sendSignal(p.changed)
	defer p.preemptStoringLocked(p.getUrgentPriorityLocked())
	isListed := make(map[chunk.Hash]bool, len(entries))
	for _, updated := range entries {
		hash := chunk.Hash(updated.Version.Manifest)
		if isListed[hash] = true; updated.Level == LevelNone {
			p.removeLocked(hash)
		} else if item := p.items[hash]; item != nil {
			if updated.Level != item.Level {
				item.openRetry = backoff{}
			}
			item.PlanEntry = updated
		} else {
			p.items[hash] = &planItem{PlanEntry: updated}
		}
	}
	if isReset {
		p.isStale = true
		for hash := range p.items {
			if !isListed[hash] {
				p.removeLocked(hash)
			}
		}
	}
}

// preemptStoringLocked interrupts storing that began at the background rate, if more versions have become urgent.
func (p *plan) preemptStoringLocked(previousUrgentPriority float32) {
	if p.getUrgentPriorityLocked() < previousUrgentPriority {
		p.stopStoringLocked(previousUrgentPriority)
	}
}

func (p *plan) removeLocked(hash chunk.Hash) {
	if item := p.items[hash]; item != nil && item.stopStoring != nil {
		item.stopStoring()
		p.isStale = true
	}
	delete(p.items, hash)
}

// markIncomplete has a version stored again, whose chunks were corrupt, dropped or not written.
func (p *plan) markIncomplete(hash chunk.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if item := p.items[hash]; item != nil && item.isPinned {
		defer p.preemptStoringLocked(p.getUrgentPriorityLocked())
		item.isPinned, item.isSettled, p.isStale = false, false, true
		item.storeRetry.postpone(time.Now())
	}
}

func (p *plan) isResident(hash chunk.Hash) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.items[hash] != nil && p.items[hash].isResident()
}

func (item *planItem) isResident() bool { return item.Level == LevelResident || item.isInstalledAhead }

// openResidentVersions opens those that are not open, and starts their fills.
func (c *Cache) openResidentVersions(now time.Time) {
	var versions []*wire.Version
	c.mutex.Lock()
	c.plan.mutex.Lock()
	for hash, item := range c.plan.items {
		if !item.isResident() {
			continue
		}
		if e := c.entries[hash]; e != nil {
			sendSignal(e.fillChanged)
		} else if item.openRetry.isDue(now) && (item.Level == LevelResident || !now.Before(c.plan.pausedUntil)) {
			item.openRetry.postpone(now)
			versions = append(versions, item.Version)
		}
	}
	c.plan.mutex.Unlock()
	c.mutex.Unlock()
	for _, version := range versions {
		c.releaseEntry(c.acquireEntry(version, false))
	}
}

// storePlannedVersions runs until ctx ends.
func (c *Cache) storePlannedVersions(ctx context.Context) {
	for ctx.Err() == nil {
		if !c.storeNextVersion(ctx) {
			select {
			case <-c.plan.changed:
			case <-time.After(measureInterval):
			case <-ctx.Done():
			}
		}
	}
}

// storeNextVersion reports whether there was anything to do.
func (c *Cache) storeNextVersion(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	item, planned, isUrgent, shouldRelease := c.plan.selectNext(c.config.Disk, cancel)
	c.updateSettledDigest()
	if shouldRelease {
		c.config.Disk.ReleaseUnpinned()
	}
	if item == nil {
		return shouldRelease
	}
	err := c.storeVersion(ctx, planned, isUrgent)
	var dataBytes int64
	if err == nil {
		dataBytes = c.measureDataBytes(ctx, planned.Version)
	}
	c.plan.mutex.Lock()
	defer c.plan.mutex.Unlock()
	item.dataBytes = max(item.dataBytes, dataBytes)
	item.isPinned, c.plan.isFull = err == nil, errors.Is(err, cache.ErrFull)
	item.isSettled = item.isSettled || item.isPinned
	if err != nil && !c.plan.isFull && ctx.Err() == nil {
		c.config.Logger.Warn("version not stored ahead", "version", chunk.Hash(planned.Version.Manifest), "error", err)
		item.storeRetry.postpone(time.Now())
	}
	return true
}

// selectNext returns the item to store, if any, and begins a generation if that needs one. stop ends the storing.
func (p *plan) selectNext(disk Disk, stop context.CancelFunc) (next *planItem, planned PlanEntry, isUrgent, shouldRelease bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next, leastPinnedPriority := p.findBestLocked()
	urgentPriority := p.getUrgentPriorityLocked()
	if time.Now().Before(p.pausedUntil) && (next == nil || next.Priority < urgentPriority) {
		return nil, PlanEntry{}, false, false
	}
	isOutranked := p.isFull && next != nil && next.Priority > leastPinnedPriority
	if !p.hasUnreleased && (isOutranked || p.isStale && (p.isFull || disk.SizeBytes() > disk.GetPinCapacityBytes())) {
		disk.UnpinAll()
		for _, item := range p.items {
			item.isPinned = false
		}
		p.isFull, p.isStale, p.hasUnreleased = false, false, true
		next, _ = p.findBestLocked()
	}
	if next == nil || p.isFull {
		if p.isFull && !p.hasUnreleased {
			for _, item := range p.items {
				item.isSettled = item.isSettled || item.IsAwaited
			}
		}
		shouldRelease, p.hasUnreleased = p.hasUnreleased, false
		return nil, PlanEntry{}, false, shouldRelease
	}
	next.stopStoring = stop
	return next, next.PlanEntry, next.Priority >= urgentPriority, false
}

// findBestLocked returns the unpinned item of the highest priority that is due.
func (p *plan) findBestLocked() (best *planItem, leastPinnedPriority float32) {
	now := time.Now()
	leastPinnedPriority = math.MaxFloat32
	for _, item := range p.items {
		if item.isPinned {
			leastPinnedPriority = min(leastPinnedPriority, item.Priority)
		} else if item.storeRetry.isDue(now) && (best == nil || item.Priority > best.Priority) {
			best = item
		}
	}
	return best, leastPinnedPriority
}

func (c *Cache) storeVersion(ctx context.Context, planned PlanEntry, isUrgent bool) error {
	hash := chunk.Hash(planned.Version.Manifest)
	hashes, err := manifest.ListChunks(ctx, c.config.Delivery.Source(hash), planned.Version)
	if err != nil {
		return err
	}
	store := c.config.Delivery.StoreAhead
	if isUrgent {
		store = c.config.Delivery.StoreUrgently
	}
	err = store(ctx, hash, hashes, planned.OtherHomeAddress)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	probes := make([]chunk.Hash, probeCount)
	for index := range probes {
		probes[index] = hashes[index*len(hashes)/probeCount]
	}
	c.saveProbes(hash, probes)
	return err
}
