package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// The price of a fill is the stall, in seconds, that it must be expected to save for each second of link time.
// See journal/measured-placement.md for the values.
const (
	// idlePrice applies to capacity that nothing else needs. It is low because a surge comes unannounced.
	idlePrice = 0.02
	// displacementPrice applies where another version must leave the host, and may have to return.
	displacementPrice = 1
	// contentionPrice applies for the share of the time in which hosts open versions or wait for faults, which fills slow down.
	contentionPrice = 4
	// pauseHysteresis is the factor by which the price must exceed the saving to stop a fill that has begun.
	pauseHysteresis = 1.5

	// A set may always have minQuotaLimit hosts, and the slots for slotHeadroom times its demand.
	minQuotaLimit, slotHeadroom = 3, 3
	// A host from which work would take maxSpareSlowdown times as long has nothing to spare.
	maxSpareSlowdown = 2
	// openingTurnCount is the number of turns in which a set fetches a version's working set ahead of its starts.
	openingTurnCount = 5
	// holdTime is how long a set keeps the hosts that its demand no longer needs, unless others do.
	holdTime = 5 * time.Minute
)

// replicaSet is the hosts of one cell that keep a function's current version resident. It belongs to the
// function, so a new version inherits its hosts.
//
// The quotas divide the cell in proportion to demand, so that a host fills one large version and not all.
// A host leaves a set only when it must stop a fill for another, when its space is worth more to another, or after holdTime.
type replicaSet struct {
	cell     *Cell
	function *function
	replicas []*replica
	// quota is the number of hosts that the function's demand justifies in this cell.
	quota float64
	// neededAt is when the set last had no surplus hosts.
	neededAt time.Time
	// isSaturated is set unless a host with a slot and CPU time to spare has installed the version.
	isSaturated bool
	// prewarmedQuota is the least quota until prewarmedUntil.
	prewarmedQuota float64
	prewarmedUntil time.Time
}

type replica struct {
	host *Host
	// openedKey is the last version that the host was told to open.
	openedKey VersionKey
	// isPaused is set while the host's faults are cheaper than its fill.
	isPaused bool
}

// countWorthwhileHosts returns the number of hosts over which f's demand can be spread before a fill saves less than its price.
func (p *Planner) countWorthwhileHosts(f *function) float64 {
	demand := f.getSignificantDemand()
	if demand == 0 || f.version == nil || p.options.DisableDeliveryAhead {
		return 0
	}
	costs := p.getCosts(f, f.version)
	return demand * (costs.stall + costs.opening) / (idlePrice * (costs.transfer + costs.opening))
}

// planResidency resizes every set, starts and stops their fills, and returns its work.
func (c *Cell) planResidency(now time.Time) (work int) {
	hostCount := float64(len(c.hosts))
	for _, f := range c.planner.demand.hot {
		// A quota below one host is met where the function runs, and in that share of the other cells.
		if v := c.findVersion(f.version); c.sets[f] == nil && (v != nil && v.busyCount > 0 || f.hostShare*hostCount >= hashToFraction(f.hash, c.hash)) {
			c.sets[f] = &replicaSet{cell: c, function: f}
		}
	}
	speculativeHostCount, meanSlotCount := c.measureCapacity()
	for f, set := range c.sets {
		if set.quota = f.hostShare * hostCount; speculativeHostCount < hostCount {
			neededSlotCount := slotHeadroom * f.total * hostCount / float64(max(1, c.planner.fleetHostCount))
			set.quota = min(set.quota, max(minQuotaLimit, f.loadShare*speculativeHostCount, neededSlotCount/meanSlotCount))
		}
		if now.Before(set.prewarmedUntil) {
			set.quota = max(set.quota, set.prewarmedQuota)
		}
	}
	sets := slices.SortedFunc(maps.Values(c.sets), func(a, b *replicaSet) int {
		return cmp.Or(cmp.Compare(b.quota, a.quota), cmp.Compare(a.function.name, b.function.name))
	})
	// Every set gets its minimum before any takes the spare hosts.
	for _, set := range sets {
		work += set.grow(set.discountQuota(2, significantChange), now, func(*Host) bool { return true })
	}
	maxReservedShare := significantChange + float64(countIf(c.planner.demand.areSetsOverlapping))
	for _, set := range sets {
		work += set.grow(set.discountQuota(0.5, 0), now, func(h *Host) bool { return h.getReservedShare() < maxReservedShare })
		set.shrink(now)
		set.commandFills(now)
		set.updateSaturation(now)
		work += len(set.replicas)
	}
	return work + len(c.planner.demand.hot) + len(sets)
}

func (s *replicaSet) updateSaturation(now time.Time) {
	v, isSaturated := s.cell.findVersion(s.function.version), s.quota > 0
	if v == nil {
		return
	}
	for h, held := range v.holdings {
		if held.installedPermille >= filledPermille && h.IsEligible() && h.getFreeSlots() > 0 && h.getSlowdown(now) < maxSpareSlowdown {
			isSaturated = false
			break
		}
	}
	if isSaturated != s.isSaturated {
		s.isSaturated, s.cell.changedVersions[v] = isSaturated, struct{}{}
	}
}

// discountQuota subtracts deviationCount standard deviations of the measured demand, and at least minShare, so
// that sets do not take hosts by chance and lose them to each other again.
func (s *replicaSet) discountQuota(deviationCount, minShare float64) (hostCount int) {
	share := max(minShare, deviationCount/math.Sqrt(max(1, s.function.total)))
	return max(countIf(s.quota > 0), int(math.Round(s.quota*(1-share))))
}

// hasSurplus reports whether the set keeps its quota, to the nearest host, with one host fewer.
func (s *replicaSet) hasSurplus() bool {
	return s.quota == 0 || len(s.replicas) > 1 && float64(len(s.replicas)-1) >= math.Round(s.quota)
}

// getReservedShare returns the share of the host that its sets need.
func (h *Host) getReservedShare() (share float64) {
	for _, set := range h.sets {
		share += min(1, set.quota/float64(len(set.replicas)))
	}
	return share
}

// findReplica returns nil for a nil set too.
func (s *replicaSet) findReplica(h *Host) *replica {
	if s == nil || !slices.Contains(h.sets, s) {
		return nil
	}
	return s.replicas[slices.IndexFunc(s.replicas, func(r *replica) bool { return r.host == h })]
}

// grow adds the best hosts that isAllowed accepts until there are hostCount, and returns its work.
func (s *replicaSet) grow(hostCount int, now time.Time, isAllowed func(*Host) bool) (work int) {
	for len(s.replicas) < hostCount && s.function.version != nil {
		work += len(s.cell.hosts)
		h := s.findBestHost(func(h *Host) bool { return isAllowed(h) && s.canDisplace(s.listDisplaced(h)) }, now)
		if h == nil {
			break
		}
		s.addHost(h, now)
	}
	return work
}

// findBestHost returns the best host to add among those that isAllowed accepts, or nil.
func (s *replicaSet) findBestHost(isAllowed func(*Host) bool, now time.Time) (best *Host) {
	bestCost, v := math.Inf(1), s.cell.findVersion(s.function.version)
	for _, h := range s.cell.hosts {
		if h.canHold(s.function.version) && !slices.Contains(h.sets, s) {
			if cost := getJoinCost(h, v, now); cost < bestCost && isAllowed(h) {
				best, bestCost = h, cost
			}
		}
	}
	return best
}

// getJoinCost puts first the hosts that other sets need least, that have v already, that other load has not reached, and
// whose machine is fast and has few other replicas.
func getJoinCost(h *Host, v *Version, now time.Time) float64 {
	held := v.getHolding(h)
	otherUtilization := h.getUtilization() - float64(held.busyCount+held.pendingCount)/float64(max(1, h.Member.Slots))
	missingShare := (held.getMissingShare() + float64(countIf(!held.isOpen() && !held.isOpening()))) / 2
	crowding := float64(h.machine.replicaCount) / float64(max(1, h.machine.hostCount))
	// A slow host is no worse than one that another set needs, because its slots would otherwise stay unused.
	slowness := min(1, 1/h.getSpeed()-1+h.getFetchLag(now)*held.getMissingShare()+h.getReservedShare())
	// Hosts that are otherwise equal differ in the versions that they could be asked for later.
	return h.getReservedShare() + missingShare + otherUtilization + crowding + slowness + float64(len(h.sets))/maxStoredCount
}

// listDisplaced returns the sets that must leave h to make room for s, those of the least demand first. One
// version always fits, because a host fills as much of it as it can.
func (s *replicaSet) listDisplaced(h *Host) []*replicaSet {
	memoryBytes, diskBytes := s.function.version.SnapshotBytes, s.function.version.StoredBytes
	sets := slices.SortedStableFunc(slices.Values(h.sets), func(a, b *replicaSet) int {
		return cmp.Compare(b.function.getLastingDemand(), a.function.getLastingDemand())
	})
	for index, other := range sets {
		memoryBytes, diskBytes = memoryBytes+other.function.version.GetSnapshotBytes(), diskBytes+other.function.version.GetStoredBytes()
		// A host that offers no memory loads only working sets. Half of the disk is left to home copies.
		if h.Load.ResidencyBytes > 0 && (memoryBytes > h.Load.ResidencyBytes || diskBytes > h.Load.PlanBytes/2) {
			return sets[index:]
		}
	}
	return nil
}

func (d *functionDemand) getLastingDemand() float64 { return max(d.total, d.longTermAverage) }

// canDisplace reports whether the stall that s saves on one more host exceeds what the others lose, by the price.
func (s *replicaSet) canDisplace(others []*replicaSet) bool {
	p := s.cell.planner
	costs := p.getCosts(s.function, s.function.version)
	gain := s.function.getSignificantDemand()*costs.stall/float64(len(s.replicas)+1) - displacementPrice*costs.transfer
	for _, other := range others {
		if f := other.function; f.version != nil {
			gain -= f.getLastingDemand() * p.getCosts(f, f.version).stall / float64(len(other.replicas))
		}
	}
	return len(others) == 0 || gain > 0
}

// addHost also stops the unfinished fills of h for sets that can spare it.
func (s *replicaSet) addHost(h *Host, now time.Time) {
	for _, other := range s.listDisplaced(h) {
		other.removeHost(h)
	}
	for _, other := range slices.Clone(h.sets) {
		if other.hasSurplus() && s.cell.findVersion(other.function.version).getHolding(h).installedPermille < filledPermille {
			other.removeHost(h)
		}
	}
	s.replicas, s.neededAt, h.sets = append(s.replicas, &replica{host: h, isPaused: true}), now, append(h.sets, s)
	s.cell.FillCount++
	h.machine.replicaCount++
}

func (s *replicaSet) removeHost(h *Host) {
	s.replicas = slices.DeleteFunc(s.replicas, func(r *replica) bool { return r.host == h })
	h.sets = slices.DeleteFunc(h.sets, func(other *replicaSet) bool { return other == s })
	h.machine.replicaCount--
	h.sendPlanEntries(s.function)
}

func (s *replicaSet) shrink(now time.Time) {
	descriptor := s.function.version
	for index := len(s.replicas) - 1; index >= 0; index-- {
		if h := s.replicas[index].host; descriptor == nil || !h.canHold(descriptor) {
			s.removeHost(h)
		}
	}
	if s.quota > 0 && float64(len(s.replicas)) <= math.Ceil(s.quota*(1+significantChange)) {
		s.neededAt = now
	}
	for v := s.cell.findVersion(descriptor); now.Sub(s.neededAt) >= holdTime && float64(len(s.replicas)) > math.Ceil(s.quota); {
		s.removeHost(slices.MaxFunc(s.replicas, func(a, b *replica) int { return cmp.Compare(getJoinCost(a.host, v, now), getJoinCost(b.host, v, now)) }).host)
	}
	if len(s.replicas) == 0 && (s.quota == 0 || descriptor == nil) {
		delete(s.cell.sets, s.function)
	}
}

// commandOpenings has the replicas open v, and returns the share of them that have not finished. Those that lack
// it take turns, after the hosts on which a start waits: each chunk that one reads also costs its owner CPU time.
func (s *replicaSet) commandOpenings(v *Version) (unopenedShare float64) {
	openingCount, deferredCount := 0, 0
	for _, r := range s.replicas {
		openingCount += countIf(v.getHolding(r.host).isOpening())
	}
	for _, r := range s.replicas {
		held := v.getHolding(r.host)
		isClosed := !held.isOpen() && !held.isOpening()
		switch {
		case r.openedKey == v.key:
		case isClosed && held.getMissingShare() > 0 && openingCount > len(s.replicas)/openingTurnCount:
			deferredCount++
		default:
			r.openedKey, openingCount = v.key, openingCount+countIf(isClosed)
			r.host.startPrefetch(&wire.Prefetch{Version: s.function.version}, false, func(*wire.PrefetchResult) { s.cell.planner.OnChange() })
		}
	}
	return float64(openingCount+deferredCount) / float64(len(s.replicas))
}

// commandFills has every replica open the version, and fill it unless its faults are cheaper.
func (s *replicaSet) commandFills(now time.Time) {
	if len(s.replicas) == 0 {
		return
	}
	c, descriptor := s.cell, s.function.version
	v, costs := c.GetVersion(descriptor), c.planner.getCosts(s.function, descriptor)
	waitingShare := c.recentStall.GetRate(cpuWindow, now)/float64(len(c.hosts)) + s.commandOpenings(v)
	price := contentionPrice * min(1, waitingShare) * costs.transfer
	// Fills raise the measured stall, which must not justify more of them.
	stall := min(costs.stall, priorStallShare*costs.transfer)
	for _, r := range s.replicas {
		h, held := r.host, v.getHolding(r.host)
		// This is the integral of the stall over the runs that the host has slots for. What is left to save and what
		// is left to fill shrink together, so progress changes nothing until the version is on disk.
		saved := stall * halvingRunCount * math.Log1p(float64(h.getFreeSlots())/float64(halvingRunCount+held.runCount))
		if held.getMissingShare() == 0 {
			saved *= localFaultShare
		}
		if !r.isPaused {
			saved *= pauseHysteresis
		}
		if isPaused := saved < price && held.installedPermille < filledPermille; isPaused != r.isPaused {
			r.isPaused = isPaused
			h.sendPlanEntries(s.function)
		}
	}
}
