package policy

import (
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// relaxedSummaryInterval applies while a stale summary cannot cause a refusal or a restore.
	relaxedSummaryInterval = 20 * time.Millisecond
	// nearlyFullUtilization is where free slots start to be summarized at every tick.
	nearlyFullUtilization = 0.85

	// retryDrainFraction is the share of the slots that should have drained when a client retries.
	retryDrainFraction = 0.1
	minRetryAfter      = 50 * time.Millisecond
	maxRetryAfter      = 2 * time.Second
)

func (c *Cell) getWarmth(v *version) wire.Warmth {
	switch {
	case v.idleCount > 0:
		return wire.Warmth_WARMTH_IDLE
	case v.usedCount > 0 && !c.sets[v.function].isInDemand():
		return wire.Warmth_WARMTH_USED
	case v.cachedCount > 0:
		return wire.Warmth_WARMTH_CACHED
	default:
		return wire.Warmth_WARMTH_COLD
	}
}

// TakeSummary returns a summary with the warmth and loads that changed since the previous one, or nil if none
// is due.
func (c *Cell) TakeSummary(now time.Time) *wire.CellSummary {
	if !c.changed {
		return nil
	}
	var warmth map[VersionKey]wire.Warmth
	for key := range c.changedVersions {
		if v := c.versions[key]; c.getWarmth(v) != v.summarizedWarmth {
			if warmth == nil {
				warmth = make(map[VersionKey]wire.Warmth)
			}
			v.summarizedWarmth = c.getWarmth(v)
			warmth[key] = v.summarizedWarmth
		}
	}
	clear(c.changedVersions)
	if warmth == nil && !c.isSummaryUrgent && !c.isNearlyFull() && now.Sub(c.summarizedAt) < relaxedSummaryInterval {
		return nil
	}
	c.changed, c.isSummaryUrgent, c.summarizedAt = false, false, now
	return c.summarize(warmth, c.takeChangedLoads(now), now)
}

// GetCompleteSummary returns the first summary of a placer session, to which those from TakeSummary
// are deltas.
func (c *Cell) GetCompleteSummary(now time.Time) *wire.CellSummary {
	warmth := make(map[VersionKey]wire.Warmth)
	for key, v := range c.versions {
		if v.summarizedWarmth != wire.Warmth_WARMTH_COLD {
			warmth[key] = v.summarizedWarmth
		}
	}
	loads := make(map[string]*wire.FunctionLoad)
	for function, u := range c.usages {
		loads[function] = u.getSummarizedLoad(now)
	}
	return c.summarize(warmth, loads, now)
}

func (c *Cell) summarize(warmth map[VersionKey]wire.Warmth, loads map[string]*wire.FunctionLoad, now time.Time) *wire.CellSummary {
	summary := &wire.CellSummary{
		Cell:         c.name,
		HostCount:    uint32(len(c.hosts)),
		Slots:        uint32(c.slots),
		FreeSlots:    uint32(c.freeSlots),
		RetryAfterMs: uint32(c.estimateRetryAfter(now).Milliseconds()),
		Headroom:     uint32(c.fairness.getHeadroom(c.slots, now)),
		Warmth:       warmth,
		Loads:        loads,
	}
	if c.isNearlyFull() {
		summary.LimitedFunctions = c.fairness.listLimited(c.slots, now)
	}
	for _, h := range c.hosts {
		summary.RestoringCount += uint32(h.restoringCount + len(h.unacknowledged))
		if !h.draining && !slices.Contains(summary.CpuFeatures, h.member.CpuFeatures) {
			summary.CpuFeatures = append(summary.CpuFeatures, h.member.CpuFeatures)
		}
	}
	return summary
}

func (c *Cell) isNearlyFull() bool { return c.getMeanUtilization() >= nearlyFullUtilization }

// estimateRetryAfter follows the rate at which slots have been freed.
func (c *Cell) estimateRetryAfter(now time.Time) time.Duration {
	seconds := retryDrainFraction * float64(c.slots) / max(c.drained.getRate(now), 0.01)
	return min(max(time.Duration(seconds*float64(time.Second)), minRetryAfter), maxRetryAfter)
}

// RemoveInactive forgets the versions and functions that no host holds and no request has named for a
// while. The caller runs it every few seconds.
func (c *Cell) RemoveInactive(now time.Time) {
	c.fairness.removeInactive(now)
	maps.DeleteFunc(c.usages, func(_ string, u *usage) bool { return u.isInactive(now) })
	for _, h := range c.hosts {
		h.releaseFillWaiters(func(waiter fillWaiter) bool { return now.After(waiter.deadline) })
	}
	c.isPlanStale = len(c.sets) > 0
	for key, v := range c.versions {
		_, isChanged := c.changedVersions[key]
		if v.holderCount == 0 && !isChanged {
			delete(c.versions, key)
		}
	}
}
