package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// surgeFactor is the multiple of its present load for which a function is kept resident.
	surgeFactor = 200
	// prewarmFactor is the same for prewarmed sandboxes, whose number is the expected peak.
	prewarmFactor = 2

	// A set takes hosts that others reserve only if it is below its quota by minTolerance, and by
	// toleratedDeviations standard deviations of its measured demand.
	minTolerance        = 0.15
	toleratedDeviations = 1.5
	// A set also grows when its slot utilization is above crowdedUtilization, and above the cell's by
	// crowdedMargin.
	crowdedUtilization = 0.8
	crowdedMargin      = 0.1
	// A set shrinks to its quota after it has exceeded that by shrinkRatio for shrinkDelay.
	shrinkRatio = 1.25
	shrinkDelay = time.Minute

	minPlanInterval = 5 * time.Millisecond
	demandTimeout   = 3 * DemandRefreshInterval
)

// ApplyDemand takes in a placer's report. The next Tick updates the replica sets.
func (c *Cell) ApplyDemand(demand *wire.FleetDemand, now time.Time) {
	if c.options.DisableDeliveryAhead {
		return
	}
	for _, function := range demand.Functions {
		if function.Version != nil {
			c.getSet(function.Version, now)
		}
	}
	c.demand, c.demandAt, c.isPlanStale = demand, now, true
}

// planReplicas resizes every set, and commands the fills.
func (c *Cell) planReplicas(now time.Time) {
	sets := c.resizeSets(now)
	for _, set := range sets {
		c.commandFills(set, now)
	}
}

// resizeSets returns the sets, the largest quota first.
func (c *Cell) resizeSets(now time.Time) []*replicaSet {
	c.isPlanStale, c.plannedAt, c.changed = false, now, true
	c.updateQuotas(now)
	sets := slices.SortedFunc(maps.Values(c.sets), func(a, b *replicaSet) int {
		return cmp.Or(cmp.Compare(b.quota, a.quota), cmp.Compare(a.version.Function, b.version.Function))
	})
	// Every set gets its minimum before any takes spare hosts, and its whole hosts before any rounds up.
	for _, set := range sets {
		c.growSet(set, now, func() bool { return len(set.replicas) < c.getMinHostCount(set, now) }, func(*Host) bool { return true })
	}
	for _, round := range []func(float64) float64{math.Floor, math.Ceil} {
		for _, set := range sets {
			c.growSet(set, now,
				func() bool { return set.quota > 1 && float64(len(set.replicas)) < round(set.quota) },
				func(h *Host) bool { return h.sumWeights()+set.getWeight(len(set.replicas)+1) <= maxReservedShare })
		}
	}
	cellUtilization := getSlotUtilization(len(c.hosts), func(index int) *Host { return c.hosts[index] })
	for _, set := range sets {
		c.growSet(set, now,
			func() bool { return c.isCrowded(set, cellUtilization, now) },
			func(h *Host) bool { return h.getUtilization() <= cellUtilization })
		c.shrinkSet(set, now)
	}
	for _, h := range c.hosts {
		h.reservedShare = min(1, h.sumWeights())
	}
	return sets
}

// updateQuotas gives each function the hosts that a surge needs, by slots or by CPU. If those exceed the
// cell, all are reduced in proportion. Functions without a set count too, which leaves hosts to them.
func (c *Cell) updateQuotas(now time.Time) {
	var hostCount, coreCount float64
	for _, h := range c.hosts {
		if !h.draining {
			hostCount, coreCount = hostCount+1, coreCount+float64(h.coreCount)
		}
	}
	if now.Sub(c.demandAt) > demandTimeout {
		c.demand = nil
	}
	total := 0.0
	for _, set := range c.sets {
		set.quota, set.sampleCount, set.coldCPUShare = 0, math.Inf(1), 0
		if now.Before(set.prewarmedUntil) && c.slots > 0 {
			set.quota = prewarmFactor * hostCount * float64(set.prewarmedCount) / float64(c.slots)
			total += set.quota
		}
	}
	for _, function := range c.demand.GetFunctions() {
		fleetSlots := float64(max(1, int(c.demand.Slots), c.slots))
		slotShare := float64(function.BusyCount) / fleetSlots
		startsPerCore := float64(function.StartRate) * float64(c.slots) / fleetSlots / max(1, coreCount)
		quota := surgeFactor * hostCount * max(slotShare, startsPerCore*startCPUTime.Seconds()/saturatedUtilization)
		if set := c.sets[function.Function]; set == nil {
			total += quota
		} else if quota > set.quota {
			total += quota - set.quota
			set.quota, set.sampleCount = quota, countSamples(function)
			set.coldCPUShare = startsPerCore * estimateCPUTime(nil, set.version).Seconds()
		}
	}
	if total > hostCount {
		for _, set := range c.sets {
			set.quota *= hostCount / total
		}
	}
}

// getMinHostCount returns the size below which a set takes hosts whatever else they serve. A quota below
// one host is met in the cells where the function runs and, if the fleet needs several, in that share of the others.
func (c *Cell) getMinHostCount(set *replicaSet, now time.Time) int {
	function := set.version.Function
	needsSeveralHosts := set.quota*float64(c.demand.GetSlots()) >= 2*float64(c.slots)
	isSelected := set.quota >= 1 || c.usages[function].hasLoad(now) || needsSeveralHosts && set.quota >= hashToFraction(c.name, function)
	if set.quota == 0 || !isSelected {
		return 0
	}
	tolerance := max(minTolerance, toleratedDeviations/math.Sqrt(set.sampleCount))
	return max(1, int(math.Round(set.quota*(1-tolerance))))
}

// isCrowded reports whether a set that is still starting sandboxes will run out of slots before the cell does.
func (c *Cell) isCrowded(set *replicaSet, cellUtilization float64, now time.Time) bool {
	utilization := getSlotUtilization(len(set.replicas), func(index int) *Host { return set.replicas[index].host })
	return set.quota > 0 && utilization > max(crowdedUtilization, cellUtilization+crowdedMargin) &&
		c.getUsage(set.version.Function).starts.getRate(now) >= minStartRate
}

// getSlotUtilization ignores start capacity, because a further fill does not help hosts that are short of CPU.
func getSlotUtilization(hostCount int, getHost func(index int) *Host) float64 {
	var usedSlots, slots int
	for index := range hostCount {
		if h := getHost(index); !h.draining {
			usedSlots, slots = usedSlots+h.usedSlots(), slots+h.usableSlots()
		}
	}
	return float64(usedSlots) / float64(max(1, slots))
}

// growSet adds the cheapest hosts that isAllowed accepts for as long as isTooSmall is true.
func (c *Cell) growSet(set *replicaSet, now time.Time, isTooSmall func() bool, isAllowed func(*Host) bool) {
	for isTooSmall() {
		h := c.findCheapestHost(set, func(h *Host) bool {
			return !h.silent && !now.Before(h.prefetchBlockedUntil) && isAllowed(h) && h.hasRoom(set)
		})
		if h == nil {
			return
		}
		set.addHost(h, now)
	}
}

func (c *Cell) shrinkSet(set *replicaSet, now time.Time) {
	if set.quota > 0 && float64(len(set.replicas)) <= math.Ceil(set.quota*shrinkRatio) {
		set.neededAt = now
	}
	if now.Sub(set.neededAt) < shrinkDelay {
		return
	}
	for float64(len(set.replicas)) > math.Ceil(set.quota) {
		set.removeHost(slices.MaxFunc(set.replicas, func(a, b replica) int {
			return cmp.Compare(set.getJoinCost(a.host), set.getJoinCost(b.host))
		}).host)
	}
	if set.quota == 0 {
		delete(c.sets, set.version.Function)
	}
}
