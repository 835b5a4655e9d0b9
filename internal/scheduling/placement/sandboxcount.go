package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// countSandboxes includes those that pending placements and prewarms will restore. A reuse restores if its idle sandbox has gone.
func (h *holding) countSandboxes() int {
	return h.busyCount + h.exitingCount + h.pendingCount + h.getFreeIdleCount() + max(0, h.prewarmingCount-h.prewarmedCount)
}

// addSandboxes keeps the sum of v's function up to date, from the time at which the function is known.
func (v *Version) addSandboxes(change int) {
	if v.uncountedSandboxes += change; v.function == nil || v.uncountedSandboxes == 0 {
		return
	}
	c, name := v.cell, v.function.name
	if c.sandboxCounts[name] += v.uncountedSandboxes; c.sandboxCounts[name] == 0 {
		delete(c.sandboxCounts, name)
	}
	v.uncountedSandboxes, c.changedSandboxCounts[name] = 0, uint32(c.sandboxCounts[name]+c.announcedCounts[name])
	c.HasCappedCountChanged = c.HasCappedCountChanged || cmp.Or(v.function.version, v.descriptor).GetConfig().GetMaxConcurrency() > 0
}

// CountSandboxes returns the number of function's sandboxes in the cell, over all versions and in any state.
func (c *Cell) CountSandboxes(function string) int { return c.sandboxCounts[function] }

// GetAnnouncedCount returns the last count of SetAnnouncedCount.
func (c *Cell) GetAnnouncedCount(function string) int { return c.announcedCounts[function] }

// SetAnnouncedCount makes TakeSandboxCountChanges add count to the sandboxes of function.
func (c *Cell) SetAnnouncedCount(function string, count int) {
	if count == c.announcedCounts[function] {
		return
	}
	if c.announcedCounts[function] = count; count == 0 {
		delete(c.announcedCounts, function)
	}
	c.changedSandboxCounts[function], c.HasCappedCountChanged = uint32(c.sandboxCounts[function]+count), true
}

// TakeSandboxCountChanges returns CountSandboxes for the functions for which it has changed since the previous call.
func (c *Cell) TakeSandboxCountChanges() map[string]uint32 {
	changes := c.changedSandboxCounts
	c.changedSandboxCounts, c.HasCappedCountChanged = map[string]uint32{}, false
	return changes
}

// ListSandboxCounts returns CountSandboxes for the functions that have a sandbox.
func (c *Cell) ListSandboxCounts() map[string]uint32 {
	counts := map[string]uint32{}
	for function, count := range c.sandboxCounts {
		counts[function] = uint32(count)
	}
	return counts
}

// EvictIdle tells hosts to end up to count idle sandboxes of function that no placement needs. They count until
// a report shows that they have exited, and a repeated call meanwhile selects the same ones.
func (c *Cell) EvictIdle(function string, count int) {
	c.evictIdle(function, count, func(*Host, *Version) int { return 0 })
}

// evictIdle is EvictIdle, but leaves each holding countKept idle sandboxes. It returns the number that it has selected.
func (c *Cell) evictIdle(function string, count int, countKept func(*Host, *Version) int) (selectedCount int) {
	for _, h := range c.hosts {
		var versions []*Version
		for v, held := range h.holdings {
			if v.function != nil && v.function.name == function && held.getFreeIdleCount() > countKept(h, v) {
				versions = append(versions, v)
			}
		}
		slices.SortFunc(versions, func(a, b *Version) int { return cmp.Compare(a.key, b.key) })
		for _, v := range versions {
			if selectedCount >= count {
				return selectedCount
			}
			held := h.holdings[v]
			evictedCount := min(count-selectedCount, held.getFreeIdleCount()-countKept(h, v))
			selectedCount += evictedCount
			h.Commander.Send(&wire.HostCommands{Evictions: []*wire.Eviction{{VersionKey: v.key, KeptIdleCount: uint32(held.idleCount - evictedCount)}}})
		}
	}
	return selectedCount
}

// EvictForPrewarm evicts the function's idle sandboxes that keep request from its count within the max concurrency. For a
// count of zero it evicts those of draining hosts, which would keep other cells from theirs. It reports whether an exit
// is pending, in which case the caller repeats it after the hosts' next reports.
func (c *Cell) EvictForPrewarm(request *wire.PrewarmCellRequest) (isPending bool) {
	limit, name := int(request.Version.GetConfig().GetMaxConcurrency()), request.Version.Function
	if limit == 0 {
		return false
	}
	requested := c.GetVersion(request.Version)
	isAffected := func(h *Host) bool { return request.SandboxCount > 0 || h.IsDraining }
	countKept := func(h *Host, v *Version) int {
		if !isAffected(h) {
			return math.MaxInt
		}
		return v.getHolding(h).prewarmedCount * countIf(v == requested && h.canHold(request.Version))
	}
	missingCount, exitingCount := int(request.SandboxCount+request.OtherSandboxCount)+c.CountSandboxes(name)-limit, 0
	if request.SandboxCount == 0 {
		missingCount = c.CountSandboxes(name)
	}
	for _, h := range c.hosts {
		if isAffected(h) {
			missingCount -= countKept(h, requested)
			for v, held := range h.holdings {
				exitingCount += held.exitingCount * countIf(v.function == requested.function)
			}
		}
	}
	return missingCount > 0 && c.evictIdle(name, missingCount-exitingCount, countKept)+exitingCount > 0
}
