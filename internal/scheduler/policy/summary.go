package policy

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduler/placement"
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

// TakeSummary returns a summary with the warmth that changed since the previous one, or nil if none
// is due.
func (c *Cell) TakeSummary(now time.Time) *wire.CellSummary {
	if !c.changed {
		return nil
	}
	warmth := c.placement.TakeWarmthChanges()
	if warmth == nil && !c.isNearlyFull() && now.Sub(c.summarizedAt) < relaxedSummaryInterval {
		return nil
	}
	c.changed, c.summarizedAt = false, now
	return c.summarize(warmth, now)
}

// GetCompleteSummary returns the first summary of a placer session, to which those from TakeSummary
// are deltas.
func (c *Cell) GetCompleteSummary(now time.Time) *wire.CellSummary {
	return c.summarize(c.placement.ListWarmth(), now)
}

func (c *Cell) summarize(warmth map[placement.VersionKey]wire.Warmth, now time.Time) *wire.CellSummary {
	summary := &wire.CellSummary{
		Cell:         c.name,
		HostCount:    uint32(len(c.hosts)),
		Slots:        uint32(c.slots),
		FreeSlots:    uint32(c.freeSlots),
		RetryAfterMs: uint32(c.estimateRetryAfter(now).Milliseconds()),
		Headroom:     uint32(c.fairness.getHeadroom(c.slots, now)),
		Warmth:       warmth,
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

func (c *Cell) isNearlyFull() bool {
	return 1-float64(c.freeSlots)/float64(max(1, c.slots)) >= nearlyFullUtilization
}

// estimateRetryAfter follows the rate at which slots have been freed.
func (c *Cell) estimateRetryAfter(now time.Time) time.Duration {
	seconds := retryDrainFraction * float64(c.slots) / max(c.drained.getRate(now), 0.01)
	return min(max(time.Duration(seconds*float64(time.Second)), minRetryAfter), maxRetryAfter)
}

// RemoveInactive forgets the functions that no request has named for a while. The caller runs it every few seconds.
func (c *Cell) RemoveInactive(now time.Time) { c.fairness.removeInactive(now) }
