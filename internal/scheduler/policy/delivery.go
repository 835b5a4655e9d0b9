package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	recentWindow = 100 * time.Millisecond
	// noiseCount is how many nearly simultaneous restores are still taken as chance.
	noiseCount = 2
	// A version with fewer restores per second and fewer busy slots than these is best kept on one host.
	sparseRate      = 8
	sparseBusyCount = 8
	// maxGrowthFactor bounds how far a rising rate is extrapolated.
	maxGrowthFactor = 2
	// horizonMargin is added to twice the delivery time to give the horizon of the projection.
	horizonMargin = 250 * time.Millisecond
	// restoresPerHostSecond keeps a warm host's restore queue nearly always empty.
	restoresPerHostSecond = 25
	// restoresPerDelivery keeps a short spike from causing more deliveries than starts.
	restoresPerDelivery = 2
	// plannedSkew is the share of the cell's mean free capacity by which warm hosts are planned to run
	// above the mean. New hosts are thus warm before affinityCap pushes load onto them, and a burst
	// leaves slots on every host for the other versions that are cached there.
	plannedSkew = affinityCap / 2

	maxPrefetchesPerHost = 2
	prefetchBackoff      = time.Second
	preseedHostCount     = 2
)

// demand tracks a version's restores over a short and a long window. Their ratio is the growth.
type demand struct {
	recent, sustained decayingCount
}

func newDemand() demand {
	return demand{recent: decayingCount{window: recentWindow}, sustained: decayingCount{window: time.Second}}
}

// projectRate returns the restores per second to prepare for.
func (d *demand) projectRate(now time.Time) float64 {
	recentRate := (d.recent.getCount(now) - noiseCount) / d.recent.window.Seconds()
	sustainedRate := d.sustained.getRate(now)
	growth := min(max(recentRate/sustainedRate, 1), maxGrowthFactor)
	return max(recentRate*growth, sustainedRate-noiseCount)
}

func (v *version) isSparse(now time.Time) bool {
	return v.busyCount < sparseBusyCount && v.demand.sustained.getRate(now) < sparseRate
}

type prefetchTask struct {
	key VersionKey
	// done receives nil if the host's session has ended.
	done func(*wire.PrefetchResult)
}

// RecordDemand counts one restore of a version, placed here or hinted by a placer, and starts
// delivery to as many more hosts as the projected demand needs.
func (c *Cell) RecordDemand(descriptor *wire.Version, now time.Time) {
	v := c.resolveVersion(descriptor)
	v.demand.recent.add(1, now)
	v.demand.sustained.add(1, now)
	rate := v.demand.projectRate(now)
	if c.options.DisableDeliveryAhead || rate <= 0 || v.holderCount == len(c.hosts) {
		return
	}

	missingSlots := rate * (2*c.estimateDeliveryTime(descriptor) + horizonMargin).Seconds()
	missingHosts := rate / restoresPerHostSecond
	allowedHosts := v.demand.sustained.getCount(now) / restoresPerDelivery
	plannedUtilization := c.getMeanUtilization() + plannedSkew*(1-c.getMeanUtilization())
	countAsWarm := func(h *Host) {
		missingSlots -= max(0, plannedUtilization-h.getUtilization()) * float64(h.member.Slots)
		missingHosts--
		allowedHosts--
	}
	var coldHosts []*Host
	for _, h := range c.hosts {
		switch {
		case h.silent || !h.canStart(descriptor):
		case h.holdings[v.key] != nil && h.getUtilization() < plannedUtilization:
			countAsWarm(h)
		case h.holdings[v.key] == nil && len(h.prefetches) < maxPrefetchesPerHost && !now.Before(h.prefetchBlockedUntil):
			coldHosts = append(coldHosts, h)
		}
	}
	for len(coldHosts) > 0 && allowedHosts >= 1 && (missingSlots > 0 || missingHosts > 0) {
		h := slices.MinFunc(coldHosts, compareForDelivery)
		coldHosts = slices.DeleteFunc(coldHosts, func(other *Host) bool { return other == h })
		countAsWarm(h)
		c.Counters.DeliveredAhead++
		c.startPrefetch(h, &wire.Prefetch{Version: descriptor}, func(*wire.PrefetchResult) {}, now)
	}
}

// compareForDelivery puts first the hosts with a free link, then free slots, then a small cache.
func compareForDelivery(a, b *Host) int {
	return cmp.Or(
		cmp.Compare(countIf(a.silent), countIf(b.silent)),
		cmp.Compare(len(a.prefetches), len(b.prefetches)),
		cmp.Compare(a.getUtilization(), b.getUtilization()),
		cmp.Compare(len(a.holdings), len(b.holdings)),
	)
}

// listDeliveryTargets returns the hosts that may run a version, best first.
func (c *Cell) listDeliveryTargets(descriptor *wire.Version) []*Host {
	targets := slices.DeleteFunc(slices.Clone(c.hosts), func(h *Host) bool {
		return h.draining || !HasCPUFeatures(h.member.CpuFeatures, descriptor)
	})
	slices.SortStableFunc(targets, compareForDelivery)
	return targets
}

// Preseed delivers a new version to the hosts that run the previous one, and to at least two hosts.
// During a burst that includes the hosts readied ahead of it, and the new version inherits its demand.
// Preseed returns the number of hosts, and calls done once for each.
func (c *Cell) Preseed(request *wire.PreseedRequest, done func(succeeded bool), now time.Time) int {
	isInBurst := false
	if previous := c.versions[KeyOf(request.PreviousManifest)]; previous != nil {
		isInBurst = !previous.isSparse(now)
		c.resolveVersion(request.Version).demand = previous.demand
	}
	var chosen, others []*Host
	for _, h := range c.listDeliveryTargets(request.Version) {
		if held := h.holdings[KeyOf(request.PreviousManifest)]; held != nil && (isInBurst || held.busyCount+held.idleCount > 0) {
			chosen = append(chosen, h)
		} else {
			others = append(others, h)
		}
	}
	chosen = append(chosen, others[:min(len(others), max(0, preseedHostCount-len(chosen)))]...)
	for _, h := range chosen {
		c.startPrefetch(h, &wire.Prefetch{Version: request.Version}, func(result *wire.PrefetchResult) { done(result.GetSucceeded()) }, now)
	}
	return len(chosen)
}

// Prewarm spreads idle sandboxes evenly over the hosts' free slots. It returns the number of hosts
// asked, and calls done once for each with the number of sandboxes that are ready there.
func (c *Cell) Prewarm(request *wire.PrewarmCellRequest, done func(sandboxCount int), now time.Time) int {
	targets := c.listDeliveryTargets(request.Version)
	// Hosts with few free slots go first, so that the others take up what they cannot.
	slices.SortStableFunc(targets, func(a, b *Host) int { return cmp.Compare(a.freeSlots(), b.freeSlots()) })
	remaining, hostCount := int(request.SandboxCount), 0
	for index, h := range targets {
		sandboxCount := min(h.freeSlots(), remaining/(len(targets)-index))
		if sandboxCount == 0 {
			continue
		}
		remaining -= sandboxCount
		hostCount++
		prefetch := &wire.Prefetch{Version: request.Version, SandboxCount: uint32(sandboxCount), HoldMs: request.HoldMs}
		c.startPrefetch(h, prefetch, func(result *wire.PrefetchResult) { done(int(result.GetSandboxCount())) }, now)
	}
	return hostCount
}

func (c *Cell) startPrefetch(h *Host, prefetch *wire.Prefetch, done func(*wire.PrefetchResult), now time.Time) {
	c.lastPrefetchID++
	prefetch.Id = c.lastPrefetchID
	key := c.resolveVersion(prefetch.Version).key
	h.prefetches[prefetch.Id] = prefetchTask{key: key, done: done}
	c.updateHolding(h, key, now, func(held *holding) { held.prefetchingCount++ })
	h.commander.Prefetch(prefetch)
}

func (c *Cell) finishPrefetch(h *Host, result *wire.PrefetchResult, now time.Time) {
	task, found := h.prefetches[result.Id]
	if !found {
		return
	}
	delete(h.prefetches, result.Id)
	c.updateHolding(h, task.key, now, func(held *holding) { held.prefetchingCount-- })
	if !result.Succeeded {
		h.prefetchBlockedUntil = now.Add(prefetchBackoff)
	}
	task.done(result)
}
