package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	defaultLinkBitsPerSecond = 1_000_000_000
	// defaultCoreCount applies to a host that reports none.
	defaultCoreCount = 2
	// evictionNoticePeriod is how long the status shows that a host has evicted chunks that it owned.
	evictionNoticePeriod = 5 * time.Minute
)

// Options tunes a Cell or a Fleet. The zero value is the production setting.
type Options struct {
	// LinkBitsPerSecond is a host's link rate, from which delivery times are estimated.
	LinkBitsPerSecond int64
	// IgnoreCache places by load alone. It is the reference in journal/placement-policy.md, where it
	// multiplies cold starts, and has no use in production.
	IgnoreCache bool
	// DisableDeliveryAhead forms no replica set from demand, so a host gets only the chunks that its own
	// sandboxes fault on. It saves the bytes, memory and CPU of fills but puts remote faults into every
	// burst; see journal/replica-sets.md. Set it only where link bytes cost more than latency.
	DisableDeliveryAhead bool
	// DisableReserveAhead reserves a slot only when an invocation has arrived. It saves the restores
	// that are left over when a burst ends, and adds up to two round trips and a restore to each start
	// of the burst; see journal/reserving-ahead.md. Set it only to measure that difference.
	DisableReserveAhead bool
}

// Commander sends commands to one host, in order. Its methods must not call back into the Cell.
type Commander interface {
	Reserve(*wire.Reservation)
	CancelReservation(reservationID uint64)
	Prefetch(*wire.Prefetch)
}

// Counters are a Cell's totals since it was created.
type Counters struct {
	Placed, Refused, Hedged, Unacknowledged, Rejected, DeliveredAhead uint64
}

// Cell is a scheduler's soft state for one cell, rebuilt from the hosts' reports.
type Cell struct {
	Counters Counters

	name    string
	options Options
	hosts   []*Host
	// slots and freeSlots are the sums of Host.usableSlots and Host.freeSlots.
	slots, freeSlots int
	// congestedCount counts the hosts that report a start capacity, or that are exhausted while they restore.
	congestedCount int
	// scanStart rotates the first host of each scan, which spreads ties.
	scanStart int

	versions map[VersionKey]*version
	// changedVersions holds the versions whose warmth may differ from the last summary.
	changedVersions map[VersionKey]struct{}
	changed         bool
	// isSummaryUrgent is set when a function's load has doubled since the last summary.
	isSummaryUrgent bool
	summarizedAt    time.Time
	usages          map[string]*usage // by function

	sets map[string]*replicaSet // by function
	// demand is the last report of any placer, which arrived at demandAt.
	demand              *wire.FleetDemand
	demandAt, plannedAt time.Time
	isPlanStale         bool

	// unanswered holds the placements that await an acknowledgement, and queued the accepted
	// invocations that await a slot. Both are in arrival order.
	unanswered, queued []*placement
	hedger             Hedger
	lastPrefetchID     uint64

	fairness fairness
	drained  decayingCount
}

// Host is one host's session with a Cell.
type Host struct {
	member    *wire.Member
	commander Commander
	draining  bool

	busyCount, restoringCount int
	exhausted                 bool
	// fault says why the host cannot start any sandbox.
	fault string
	// startCapacity is the number of further reservations that the host has the CPU for, or zero for any.
	startCapacity int
	// ackedAt is when the host last granted a reservation, unless it has rejected one since.
	ackedAt, heardAt time.Time
	// silent is set when an acknowledgement is overdue, and cleared by the next report.
	silent bool
	// peerBytes and cacheBytes are only passed on to the status.
	peerBytes, cacheBytes uint64

	coreCount      int
	residencyBytes uint64
	// recentCPU sums the estimated CPU seconds of recent starts.
	recentCPU decayingCount
	// evictedAt is when evictedOwnedBytes last rose.
	evictedOwnedBytes uint64
	evictedAt         time.Time

	// sets lists the replica sets that the host belongs to, and reservedShare sums their weights.
	sets          []*replicaSet
	reservedShare float64
	fillWaiters   []fillWaiter

	holdings             map[VersionKey]*holding
	unacknowledged       map[uint64]*placement
	prefetches           map[uint64]prefetchTask
	prefetchBlockedUntil time.Time
}

// version sums the holdings of one version over the cell.
type version struct {
	key VersionKey
	// function is empty until a request has named the version.
	function                          string
	holderCount, busyCount, idleCount int
	cachedCount, usedCount            int
	summarizedWarmth                  wire.Warmth
}

// holding is what one host has of one version: as reported, and as commanded since.
type holding struct {
	busyCount, idleCount              int
	cached, loading                   bool
	storedPermille, installedPermille int
	// used is set from the first sandbox until the host drops the version, and runCount counts the
	// reservations meanwhile.
	runCount         int
	used             bool
	reservingCount   int
	prefetchingCount int
	// arrivingSince is when the working set was first known to be on its way.
	arrivingSince time.Time
}

func (h *holding) isArriving() bool {
	return !h.cached && (h.loading || h.busyCount > 0 || h.reservingCount > 0 || h.prefetchingCount > 0)
}

func (h *holding) freeIdleCount() int { return max(0, h.idleCount-h.reservingCount) }

func (h *Host) usedSlots() int { return h.busyCount + len(h.unacknowledged) }

func (h *Host) usableSlots() int {
	if h.draining || h.fault != "" {
		return 0
	}
	return int(h.member.Slots)
}

func (h *Host) freeSlots() int {
	if h.exhausted {
		return 0
	}
	count := h.usableSlots() - h.usedSlots()
	if h.startCapacity > 0 {
		count = min(count, h.startCapacity-len(h.unacknowledged))
	}
	return max(0, count)
}

func (h *Host) isCongested() bool {
	return !h.draining && (h.startCapacity > 0 || h.exhausted && h.restoringCount > 0)
}

func (h *Host) getUtilization() float64 {
	return float64(h.usedSlots()) / float64(max(1, h.member.Slots))
}

// canStart reports whether the host has a free slot and the CPU features that a version needs.
func (h *Host) canStart(v *wire.Version) bool {
	return h.freeSlots() > 0 && HasCPUFeatures(h.member.CpuFeatures, v)
}

// HasCPUFeatures reports whether a CPU with the features in available can run a version.
func HasCPUFeatures(available uint64, v *wire.Version) bool {
	return v.RequiredCpuFeatures&^available == 0
}

// NewCell returns a cell without hosts.
func NewCell(name string, options Options) *Cell {
	options.LinkBitsPerSecond = cmp.Or(options.LinkBitsPerSecond, defaultLinkBitsPerSecond)
	return &Cell{
		name:            name,
		options:         options,
		hedger:          NewHedger(HedgeDelay),
		versions:        make(map[VersionKey]*version),
		changedVersions: make(map[VersionKey]struct{}),
		usages:          make(map[string]*usage),
		sets:            make(map[string]*replicaSet),
		fairness:        newFairness(),
		drained:         decayingCount{window: time.Second},
	}
}

// AddHost starts a session. The caller passes the host's first report to ApplyReport next.
func (c *Cell) AddHost(member *wire.Member, commander Commander) *Host {
	h := &Host{
		member:         member,
		commander:      commander,
		draining:       member.Draining,
		exhausted:      true,
		coreCount:      defaultCoreCount,
		recentCPU:      decayingCount{window: cpuWindow},
		holdings:       make(map[VersionKey]*holding),
		unacknowledged: make(map[uint64]*placement),
		prefetches:     make(map[uint64]prefetchTask),
	}
	c.hosts = append(c.hosts, h)
	c.slots += h.usableSlots()
	c.changed = true
	return h
}

// RemoveHost ends a session and moves the placements that were waiting for that host.
func (c *Cell) RemoveHost(h *Host, now time.Time) {
	c.SetDraining(h, true)
	c.hosts = slices.DeleteFunc(c.hosts, func(other *Host) bool { return other == h })
	for _, p := range slices.Clone(c.unanswered) {
		if h.unacknowledged[p.request.ReservationId] == p {
			c.applyAck(h, &wire.ReservationAck{ReservationId: p.request.ReservationId}, now)
		}
	}
	for _, task := range h.prefetches {
		task.done(nil)
	}
	h.releaseFillWaiters(func(fillWaiter) bool { return true })
	for key := range h.holdings {
		c.updateHolding(h, key, now, func(held *holding) { *held = holding{} })
	}
}

// SetDraining stops or resumes placements on a host.
func (c *Cell) SetDraining(h *Host, draining bool) {
	if h.draining != draining {
		c.updateHost(h, func() { h.draining = draining })
		for len(h.sets) > 0 {
			h.sets[0].removeHost(h)
			c.isPlanStale = true
		}
	}
}

// ApplyReport takes in a host's report, and gives the slots that it frees to queued invocations.
func (c *Cell) ApplyReport(h *Host, report *wire.HostReport, now time.Time) {
	if report.Load.GetEvictedOwnedBytes() > h.evictedOwnedBytes && !h.heardAt.IsZero() {
		h.evictedAt = now
	}
	h.evictedOwnedBytes, h.residencyBytes = report.Load.GetEvictedOwnedBytes(), report.Load.GetResidencyBytes()
	h.coreCount = cmp.Or(int(report.Load.GetCoreCount()), defaultCoreCount)
	h.heardAt, h.silent = now, false
	if drainedCount := h.busyCount + len(report.Acks) - int(report.Load.GetBusyCount()); drainedCount > 0 {
		c.drained.add(float64(drainedCount), now)
	}
	c.updateHost(h, func() {
		h.busyCount = int(report.Load.GetBusyCount())
		h.restoringCount = int(report.Load.GetRestoringCount())
		h.exhausted, h.fault = report.Load.GetExhausted(), report.Load.GetFault()
		h.startCapacity = int(report.Load.GetStartCapacity())
		h.peerBytes, h.cacheBytes = report.Load.GetPeerBytes(), report.Load.GetCacheBytes()
	})
	for _, state := range report.Versions {
		c.updateHolding(h, state.Key, now, func(held *holding) {
			held.busyCount, held.idleCount = int(state.BusyCount), int(state.IdleCount)
			held.cached, held.loading = state.Cached, state.Loading
			held.storedPermille, held.installedPermille = int(state.StoredPermille), int(state.InstalledPermille)
		})
	}
	for _, ack := range report.Acks {
		c.applyAck(h, ack, now)
	}
	for _, result := range report.PrefetchResults {
		c.finishPrefetch(h, result, now)
	}
	h.releaseFillWaiters(func(waiter fillWaiter) bool { return h.isFilled(waiter.key) })
	c.placeQueued(now)
}

// updateHost runs change and keeps the cell's slot totals equal to the sums over its hosts.
func (c *Cell) updateHost(h *Host, change func()) {
	c.slots -= h.usableSlots()
	c.freeSlots -= h.freeSlots()
	c.congestedCount -= countIf(h.isCongested())
	change()
	c.congestedCount += countIf(h.isCongested())
	c.fairness.isShortOfCPU = c.isShortOfCPU()
	c.slots += h.usableSlots()
	c.freeSlots += h.freeSlots()
	c.changed = true
}

func (c *Cell) isShortOfCPU() bool { return 2*c.congestedCount > len(c.hosts) }

// updateHolding runs change and keeps the totals of the version and its function up to date.
func (c *Cell) updateHolding(h *Host, key VersionKey, now time.Time, change func(*holding)) {
	v := c.getVersion(key)
	held := h.holdings[key]
	if held == nil {
		held = new(holding)
		h.holdings[key] = held
		v.holderCount++
	}
	before := *held
	change(held)
	held.used = held.used && held.cached || held.busyCount+held.idleCount+held.reservingCount > 0
	held.runCount *= countIf(held.used)
	switch {
	case !held.isArriving():
		held.arrivingSince = time.Time{}
	case !before.isArriving():
		held.arrivingSince = now
	}

	busyChange := held.busyCount + held.reservingCount - before.busyCount - before.reservingCount
	v.busyCount += busyChange
	c.addBusy(v.function, busyChange)
	v.idleCount += held.freeIdleCount() - before.freeIdleCount()
	v.cachedCount += countIf(held.cached) - countIf(before.cached)
	v.usedCount += countIf(held.used && held.cached) - countIf(before.used && before.cached)
	if *held == (holding{}) {
		delete(h.holdings, key)
		v.holderCount--
	}
	c.changedVersions[key] = struct{}{}
}

func (c *Cell) getVersion(key VersionKey) *version {
	v := c.versions[key]
	if v == nil {
		v = &version{key: key}
		c.versions[key] = v
	}
	return v
}

// resolveVersion returns the totals of a version, and attributes its slots to its function.
func (c *Cell) resolveVersion(descriptor *wire.Version) *version {
	v := c.getVersion(KeyOf(descriptor.Manifest))
	if v.function == "" {
		v.function = descriptor.Function
		c.addBusy(v.function, v.busyCount)
	}
	if set := c.sets[descriptor.Function]; set != nil && descriptor.Generation > set.version.Generation {
		set.replaceVersion(descriptor)
		c.isPlanStale = true
	}
	return v
}

// DescribeHosts returns the status of every host. The fields about a version refer to manifest.
func (c *Cell) DescribeHosts(manifest []byte, now time.Time) []*wire.HostStatus {
	statuses := make([]*wire.HostStatus, 0, len(c.hosts))
	for _, h := range c.hosts {
		status := &wire.HostStatus{
			Name:       h.member.Name,
			Cell:       c.name,
			Slots:      h.member.Slots,
			BusyCount:  uint32(h.busyCount),
			Draining:   h.draining,
			PeerBytes:  h.peerBytes,
			CacheBytes: h.cacheBytes,
			Fault:      h.fault,

			IsEvictingOwnedChunks: now.Sub(h.evictedAt) < evictionNoticePeriod,
		}
		for _, held := range h.holdings {
			status.IdleCount += uint32(held.idleCount)
		}
		if held := h.holdings[KeyOf(manifest)]; held != nil {
			status.HasVersion, status.IsVersionArriving = held.cached, held.isArriving()
			status.StoredPermille, status.InstalledPermille = uint32(held.storedPermille), uint32(held.installedPermille)
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
