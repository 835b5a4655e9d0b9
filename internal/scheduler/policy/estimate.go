package policy

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// The terms of the start time estimate. Only their ratios matter.
const (
	// restoreTime is one restore, and also what each restore ahead in the queue adds.
	restoreTime = 3 * time.Millisecond
	// deliverySetupTime covers the round trips for the manifest and the working-set index.
	deliverySetupTime = 10 * time.Millisecond
	// firstUseTime stands for the page faults outside the working set in a host's first run. A burst
	// pays it on every host anyway, so it counts only for sparse traffic.
	firstUseTime = 20 * time.Millisecond
	// fullHostPenalty, times utilization, orders hosts that are otherwise equal. It is below
	// restoreTime so that an idle sandbox wins on any host under the affinity cap.
	fullHostPenalty = 2 * time.Millisecond

	// The following penalties rank a host after all others without ruling it out, so that none of
	// them can cause a refusal.
	overCapPenalty = time.Minute
	avoidedPenalty = 2 * overCapPenalty
	silentPenalty  = 2 * avoidedPenalty

	// affinityCap is how far above the cell's mean utilization cached bytes may attract load.
	affinityCap = 0.5
)

// chooseHost returns the host with the lowest estimated start time that p has not tried, or nil.
func (c *Cell) chooseHost(p *placement, now time.Time) *Host {
	var best *Host
	var bestEstimate time.Duration
	utilizationCap := c.getMeanUtilization() + affinityCap
	isSparse := p.version.isSparse(now)
	c.scanStart++
	for offset := range c.hosts {
		h := c.hosts[(c.scanStart+offset)%len(c.hosts)]
		if !h.canStart(p.request.Version) || slices.Contains(p.tried, h) || !p.request.Accepted && c.isTakingOverflow(h) {
			continue
		}
		estimate := c.estimateStartTime(h, p, isSparse, now)
		if h.getUtilization() > utilizationCap {
			estimate += overCapPenalty
		}
		if slices.Contains(p.request.AvoidEpochs, h.member.Epoch) {
			estimate += avoidedPenalty
		}
		if h.silent {
			estimate += silentPenalty
		}
		if best == nil || estimate < bestEstimate {
			best, bestEstimate = h, estimate
		}
	}
	return best
}

// isTakingOverflow reports whether most hosts are short of CPU and h has maxOverflowCount restores
// already. It would otherwise get all of their traffic before it could report that it is short too.
func (c *Cell) isTakingOverflow(h *Host) bool {
	const maxOverflowCount = 8
	return c.isShortOfCPU() && h.restoringCount+len(h.unacknowledged) >= maxOverflowCount
}

func (c *Cell) estimateStartTime(h *Host, p *placement, isSparse bool, now time.Time) time.Duration {
	estimate := time.Duration(h.getUtilization() * float64(fullHostPenalty))
	if c.options.IgnoreCache {
		return estimate
	}
	held := h.holdings[p.version.key]
	if held != nil && held.freeIdleCount() > 0 {
		return estimate
	}
	estimate += restoreTime * time.Duration(1+h.restoringCount+len(h.unacknowledged))
	if isSparse && (held == nil || !held.used) {
		estimate += firstUseTime
	}
	delivery := c.estimateDeliveryTime(p.request.Version)
	switch {
	case held != nil && held.cached:
		return estimate
	case held != nil && held.isArriving():
		// A delivery that is overdue is not about to finish, so its remainder has a floor.
		return estimate + max(delivery-now.Sub(held.arrivingSince), delivery/2)
	default:
		return estimate + delivery
	}
}

func (c *Cell) estimateDeliveryTime(descriptor *wire.Version) time.Duration {
	seconds := float64(descriptor.WorkingSetBytes) * 8 / float64(c.options.LinkBitsPerSecond)
	return deliverySetupTime + time.Duration(seconds*float64(time.Second))
}

func (c *Cell) getMeanUtilization() float64 {
	return 1 - float64(c.freeSlots)/float64(max(1, c.slots))
}
