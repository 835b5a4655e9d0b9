package policy

import (
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// relaxedSummaryInterval applies while a stale summary cannot cause a refusal or a restore.
	relaxedSummaryInterval = 20 * time.Millisecond
	// A cell is nearly full unless minSurplusSlots and one slot in surplusDivisor are free and unreserved.
	minSurplusSlots, surplusDivisor = 8, 8

	// retryDrainFraction is the share of the slots that should have drained when a client retries.
	retryDrainFraction = 0.1
	minRetryAfter      = 50 * time.Millisecond
	maxRetryAfter      = 2 * time.Second
)

// getSurplusSlots returns how many more slots may be taken before the cell is nearly full.
func (c *Cell) getSurplusSlots() int {
	return c.total.freeSlots - c.shares.unusedSlots - minSurplusSlots - c.total.slots/surplusDivisor
}

// TakeSummary returns a summary with the warmth that changed since the previous one, or nil if none is due.
func (c *Cell) TakeSummary(now time.Time) *wire.CellSummary {
	c.checkSilence(now)
	c.expireWaitingFunctions(now)
	warmth := c.placement.TakeWarmthChanges()
	if warmth == nil && !c.placement.HasCappedCountChanged && (!c.isChanged || c.getSurplusSlots() > 0 && now.Sub(c.summarizedAt) < relaxedSummaryInterval) {
		return nil
	}
	c.isChanged, c.summarizedAt = false, now
	summary := c.summarize(warmth, c.placement.TakeSandboxCountChanges())
	summary.UnusedReservations, summary.WaitingFunctions = c.shares.unusedReservations.takeChanges(), c.waitingFunctions.takeChanges()
	return summary
}

// GetCompleteSummary returns the first summary of a store's stream, to which those from TakeSummary are deltas.
func (c *Cell) GetCompleteSummary() *wire.CellSummary {
	summary := c.summarize(c.placement.ListWarmth(), c.placement.ListSandboxCounts())
	summary.UnusedReservations, summary.WaitingFunctions = maps.Clone(c.shares.unusedReservations.counts), maps.Clone(c.waitingFunctions.counts)
	return summary
}

func (c *Cell) summarize(warmth map[placement.VersionKey]wire.Warmth, sandboxCounts map[string]uint32) *wire.CellSummary {
	summary := &wire.CellSummary{
		Cell: c.name, HostCount: uint32(len(c.hosts)), Slots: uint32(c.total.slots), FreeSlots: uint32(c.total.freeSlots),
		UnreservedFreeSlots: uint32(max(0, c.total.freeSlots-c.shares.unusedSlots)), UnreservedFreeBytes: uint64(max(0, c.total.freeBytes-c.shares.unusedBytes)),
		IsNearlyFull: c.getSurplusSlots() <= 0, IsSilent: c.isSilent, Warmth: warmth, SandboxCounts: sandboxCounts,
	}
	for _, h := range c.hosts {
		summary.StartCount += uint32(h.CountRestores())
		slots, featureSets := h.getCapacityIgnoringDrain().slots, &summary.CpuFeatures
		if h.IsDraining {
			summary.DrainingSlots, featureSets = summary.DrainingSlots+uint32(slots), &summary.DrainingCpuFeatures
		}
		if slots > 0 && !slices.Contains(*featureSets, h.Member.CpuFeatures) {
			*featureSets = append(*featureSets, h.Member.CpuFeatures)
		}
	}
	return summary
}

// estimateRetryAfter follows the rate at which slots have been freed.
func (c *Cell) estimateRetryAfter(now time.Time) time.Duration {
	seconds := retryDrainFraction * float64(c.total.slots) / max(c.drained.GetRate(time.Second, now), 0.01)
	return min(max(time.Duration(seconds*float64(time.Second)), minRetryAfter), maxRetryAfter)
}
