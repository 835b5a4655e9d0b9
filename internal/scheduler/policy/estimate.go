package policy

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// The terms of the delay estimate, from measurements on two-core hosts; see journal/replica-sets.md.
const (
	// startCPUTime is one restore and first invocation on a resident version, and reuseCPUTime one
	// invocation in an idle sandbox.
	startCPUTime = 10 * time.Millisecond
	reuseCPUTime = time.Millisecond
	// remoteStallTime and remoteCPUTime are the page faults of one invocation of a large version on a host
	// that has only its working set. localStallTime is the same faults when the disk cache serves them.
	remoteStallTime = 230 * time.Millisecond
	remoteCPUTime   = 70 * time.Millisecond
	localStallTime  = 20 * time.Millisecond
	// largeVersionBytes is the stored size from which those apply in full, and minSizeFactor the share of
	// them that applies to the smallest version.
	largeVersionBytes = 64 << 20
	minSizeFactor     = 0.25
	// halvingRunCount is the number of runs whose faults halve those of a large version on a host.
	halvingRunCount = 16
	// deliverySetupTime covers the round trips for the manifest and the working-set index.
	deliverySetupTime = 10 * time.Millisecond

	// cpuWindow is the window over which a host's starts count towards its CPU utilization.
	cpuWindow = 100 * time.Millisecond
	// saturatedUtilization is the CPU utilization above which queueing is extrapolated linearly.
	saturatedUtilization = 0.8
	// fullHostPenalty, times slot utilization, orders hosts that are otherwise equal.
	fullHostPenalty = 2 * time.Millisecond
	// reservedHostPenalty, times the share of a host that replica sets reserve, keeps other functions off it.
	reservedHostPenalty = 20 * time.Millisecond
	// openingCostFactor is the delay that opening a large version causes to other starts, in first starts.
	openingCostFactor = 2

	// The following penalties rank a host after all others without ruling it out, so that neither
	// can cause a refusal.
	avoidedPenalty = time.Hour
	silentPenalty  = 2 * avoidedPenalty
)

// chooseHost returns the host with the lowest estimated delay that p has not tried, or nil.
func (c *Cell) chooseHost(p *placement, now time.Time) *Host {
	var best *Host
	var bestEstimate time.Duration
	set := c.sets[p.version.function]
	excludedAddresses := c.listExcludedAddresses(p.request)
	c.scanStart++
	for offset := range c.hosts {
		h := c.hosts[(c.scanStart+offset)%len(c.hosts)]
		if !h.canStart(p.request.Version) || slices.Contains(p.tried, h) || !p.request.Accepted && c.isTakingOverflow(h) {
			continue
		}
		if slices.Contains(excludedAddresses, h.member.Address) {
			continue
		}
		estimate := c.estimateDelay(h, p, set, now)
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

// listExcludedAddresses returns the request's exclusions, or none if they leave it no host to wait for.
func (c *Cell) listExcludedAddresses(request *wire.PlaceRequest) []string {
	if len(request.ExcludedAddresses) == 0 || !slices.ContainsFunc(c.hosts, func(h *Host) bool {
		return h.usableSlots() > 0 && HasCPUFeatures(h.member.CpuFeatures, request.Version) && !slices.Contains(request.ExcludedAddresses, h.member.Address)
	}) {
		return nil
	}
	return request.ExcludedAddresses
}

// isTakingOverflow reports whether most hosts are short of CPU and h has maxOverflowCount restores
// already. It would otherwise get all of their traffic before it could report that it is short too.
func (c *Cell) isTakingOverflow(h *Host) bool {
	const maxOverflowCount = 8
	return c.isShortOfCPU() && h.restoringCount+len(h.unacknowledged) >= maxOverflowCount
}

// estimateDelay returns the time for which p would wait on h for CPU, its working set and page faults,
// plus the cost to the replica sets that h belongs to. set is that of p's function, or nil.
func (c *Cell) estimateDelay(h *Host, p *placement, set *replicaSet, now time.Time) time.Duration {
	estimate := scaleDuration(fullHostPenalty, h.getUtilization())
	held, descriptor := h.holdings[p.version.key], p.request.Version
	if c.options.IgnoreCache || held != nil && held.freeIdleCount() > 0 {
		return estimate
	}
	estimate += h.estimateCPUDelay(estimateCPUTime(held, descriptor), now) + estimateStallTime(held, descriptor)
	if !slices.Contains(h.sets, set) {
		estimate += scaleDuration(reservedHostPenalty, h.reservedShare)
	}
	delivery := c.estimateDeliveryTime(descriptor)
	switch {
	case held != nil && held.cached:
		return estimate
	case held != nil && held.isArriving():
		// A delivery that is overdue is not about to finish, so its remainder has a floor.
		return estimate + max(delivery-now.Sub(held.arrivingSince), delivery/2)
	default:
		// Opening a large version delays the other starts of a host that a set has, or is about to get.
		contention := max(h.reservedShare, float64(countIf(set.isInDemand())))
		interference := scaleDuration(delivery+estimateStallTime(nil, descriptor), openingCostFactor*getSizeFactor(descriptor)*contention)
		return estimate + delivery + interference
	}
}

// estimateCPUDelay returns the time that cpuTime takes, behind the restores in progress and beside
// the first invocations of the sandboxes that started recently.
func (h *Host) estimateCPUDelay(cpuTime time.Duration, now time.Time) time.Duration {
	const idleShare = 1 - saturatedUtilization
	utilization := h.recentCPU.getRate(now) / float64(h.coreCount)
	slowdown := 1/max(1-utilization, idleShare) + max(0, utilization-saturatedUtilization)/(idleShare*idleShare)
	return scaleDuration(cpuTime, slowdown) + scaleDuration(startCPUTime, float64(h.restoringCount+len(h.unacknowledged))/float64(h.coreCount))
}

// getMissingShare returns the share of a version's faults that leave the host. h may be nil.
func (h *holding) getMissingShare(descriptor *wire.Version) float64 {
	if h == nil {
		return 1
	}
	missingShare := 1 - float64(h.storedPermille)/1000
	if h.used && h.cached {
		return missingShare / (1 + float64(max(1, h.runCount))/(halvingRunCount*getSizeFactor(descriptor)))
	}
	return missingShare
}

func getSizeFactor(descriptor *wire.Version) float64 {
	return min(max(float64(descriptor.StoredBytes)/largeVersionBytes, minSizeFactor), 1)
}

func estimateStallTime(held *holding, descriptor *wire.Version) time.Duration {
	uninstalledShare := 1.0
	if held != nil {
		uninstalledShare -= float64(held.installedPermille) / 1000
	}
	stall := scaleDuration(remoteStallTime, held.getMissingShare(descriptor)) + scaleDuration(localStallTime, uninstalledShare)
	return scaleDuration(stall, getSizeFactor(descriptor))
}

func estimateCPUTime(held *holding, descriptor *wire.Version) time.Duration {
	if held != nil && held.freeIdleCount() > 0 {
		return reuseCPUTime
	}
	return startCPUTime + scaleDuration(remoteCPUTime, held.getMissingShare(descriptor)*getSizeFactor(descriptor))
}

func (c *Cell) estimateDeliveryTime(descriptor *wire.Version) time.Duration {
	return deliverySetupTime + scaleDuration(time.Second, float64(descriptor.WorkingSetBytes)*8/float64(c.options.LinkBitsPerSecond))
}

func (c *Cell) getMeanUtilization() float64 {
	return 1 - float64(c.freeSlots)/float64(max(1, c.slots))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
