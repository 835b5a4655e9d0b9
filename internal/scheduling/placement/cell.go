package placement

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/burst-runtime/burst/internal/scheduling/decay"
	"github.com/burst-runtime/burst/internal/wire"
)

// evictionNoticePeriod is how long the status shows that a host has evicted chunks that it owned.
const evictionNoticePeriod = 5 * time.Minute

// VersionKey abbreviates a manifest hash in reports and summaries. Those are hints: a collision
// costs a slower start, because the host checks the whole hash.
type VersionKey = uint64

// KeyOf returns the key of a manifest hash.
func KeyOf(manifest []byte) VersionKey {
	var prefix [8]byte
	copy(prefix[:], manifest)
	return binary.BigEndian.Uint64(prefix[:])
}

// HasCPUFeatures reports whether a CPU with the features in available can run a version.
func HasCPUFeatures(available uint64, v *wire.Version) bool {
	return v.RequiredCpuFeatures&^available == 0
}

// Commander sends commands to one host, in order.
type Commander interface {
	// Send makes the host report soon, even if commands is empty. It must not call back.
	Send(commands *wire.HostCommands)
}

// Cell is what the hosts of one cell hold, as they have reported it.
type Cell struct {
	// OnBusyChange is called when the busy and pending slots of a version change. descriptor is nil for a caller that
	// only hosts have named, which a new scheduler meets after a deploy. It must not call back.
	OnBusyChange func(descriptor *wire.Version, change int)
	// FillCount counts the times that a host has joined a replica set.
	FillCount uint64
	// HasCappedCountChanged is set while TakeSandboxCountChanges would return a function with a max concurrency.
	HasCappedCountChanged bool

	planner  *Planner
	name     string
	hash     uint64
	isActive bool
	hosts    []*Host
	// scanStart rotates the first host of each scan, which spreads ties.
	scanStart int

	versions map[VersionKey]*Version
	// changedVersions holds the versions whose warmth may differ from the last summary.
	changedVersions map[*Version]struct{}
	// These are by function.
	sandboxCounts, announcedCounts map[string]int
	changedSandboxCounts           map[string]uint32

	sets map[*function]*replicaSet
	// recentStall sums the seconds for which recent runs are expected to wait for pages.
	recentStall   decay.Sum
	areHomesStale bool
	// latestOpeningBeganAt is the latest beginning of an opening that has succeeded.
	latestOpeningBeganAt time.Time
}

// Host is one host's session with a Cell. Only its methods change the exported fields.
type Host struct {
	Member     *wire.Member
	Commander  Commander
	IsDraining bool
	// Load is nil until the first report.
	Load *wire.HostLoad

	cell      *Cell
	machine   *machine
	hash      uint64
	isRemoved bool
	evictedAt time.Time
	holdings  map[*Version]*holding
	// pendingCount counts the placements that have not started. newRestoreCount counts the restores that were placed
	// since the last report: they begin at once, so a later report includes them while they are still pending.
	pendingCount, newRestoreCount int
	// placedWork sums the CPU seconds of recent placements. unexplainedLoad is the rest of the last reported
	// load, and loadLag what its moving average has yet to follow.
	placedWork, loadLag decay.Sum
	unexplainedLoad     float64
	// localStall sums the seconds for which the host has lately served faults from its disk. Nothing else shows a slow disk.
	localStall decay.Sum
	// awaitingCount counts the runs of the versions that the host is fetching for their handlers.
	awaitingCount int
	// openings is in the order of their beginning. finishedLag is the result of getFetchLag when the last one ended.
	openings    []opening
	finishedLag decay.Sum

	sets []*replicaSet
	storagePlan
	storingState
	// prefetches holds the commands that someone may wait for.
	prefetches     []*prefetch
	lastPrefetchID uint64
}

// Version sums the holdings of one version over a cell.
type Version struct {
	cell *Cell
	key  VersionKey
	// function and descriptor are nil until a request or the catalog has named the version.
	function   *function
	descriptor *wire.Version
	// makesNoCalls is what the host of the first run has reported.
	makesNoCalls bool

	holdings         map[*Host]*holding
	busyCount        int
	summarizedWarmth wire.Warmth
	// uncountedSandboxes is zero once function is set.
	uncountedSandboxes int
}

// holding is what one host has of one version: as reported, and as commanded since. The zero value is nothing.
type holding struct {
	state                                wire.VersionState
	busyCount, idleCount, prewarmedCount int
	exitingCount                         int
	storedPermille, installedPermille    int
	usage                                *wire.VersionUsage
	// runCount outlasts the closing of the version, as do the chunks that those runs have fetched.
	runCount int
	// unsettledRuns counts the runs whose stall is probably not reported in full.
	unsettledRuns decay.Sum
	// recentStall sums the seconds for which the runs have lately waited for pages.
	recentStall decay.Sum
	// pendingReuseCount of the pendingCount placements take an idle sandbox.
	pendingCount, pendingReuseCount, prefetchingCount int
	// prewarmingCount sums the sandbox counts of unanswered prefetches.
	prewarmingCount int
}

func (h *holding) getFreeIdleCount() int { return max(0, h.idleCount-h.pendingReuseCount) }

func (h *holding) isOpen() bool { return h.state == wire.VersionState_VERSION_STATE_OPEN }

func (h *holding) isStored() bool { return h.storedPermille >= filledPermille }

func (h *holding) countAwaiting() int { return h.busyCount * countIf(h.usage.GetIsAwaited()) }

func (h *holding) isOpening() bool {
	return !h.isOpen() && (h.state == wire.VersionState_VERSION_STATE_LOADING || h.busyCount+h.pendingCount+h.prefetchingCount > 0)
}

func newCell(planner *Planner, name string) *Cell {
	return &Cell{
		OnBusyChange: func(*wire.Version, int) {}, planner: planner, name: name, hash: xxhash.Sum64String(name), versions: make(map[VersionKey]*Version),
		changedVersions: make(map[*Version]struct{}), sets: make(map[*function]*replicaSet),
		sandboxCounts: make(map[string]int), announcedCounts: make(map[string]int), changedSandboxCounts: make(map[string]uint32),
	}
}

// IsActive reports whether this planner commands the cell's hosts.
func (c *Cell) IsActive() bool { return c.isActive }

// setActive starts or stops commanding the hosts. Their plans remain until the next active planner replaces them.
func (c *Cell) setActive(isActive bool) {
	if c.isActive == isActive {
		return
	}
	c.isActive, c.areHomesStale = isActive, true
	for _, v := range c.versions {
		if v.function != nil {
			c.planner.addDemand(v.function, v.busyCount*(countIf(isActive)-countIf(!isActive)), 0, time.Time{})
		}
	}
	clear(c.sets)
	for _, h := range c.hosts {
		h.machine.replicaCount -= len(h.sets)
		h.sets, h.planned, h.isReset = nil, nil, false
		h.turnRenewedAt, h.isNextKnown = time.Time{}, false
		h.markStale()
	}
	c.planner.OnChange()
}

// AddHost starts a session. The caller passes the host's first report to ApplyReport next.
func (c *Cell) AddHost(member *wire.Member, commander Commander) *Host {
	h := &Host{
		cell: c, Member: member, hash: xxhash.Sum64String(member.Name), Commander: commander, IsDraining: member.Draining,
		holdings: make(map[*Version]*holding), machine: c.planner.getMachine(member), storingState: storingState{abandoned: make(map[VersionKey]bool)},
	}
	c.hosts = append(c.hosts, h)
	return h
}

// Remove ends the session. Later calls of the host's methods have no effect.
func (h *Host) Remove() {
	for v := range h.holdings {
		h.updateHolding(v, func(held *holding) { *held = holding{} })
	}
	h.isRemoved, h.planned = true, nil
	h.cell.hosts = slices.DeleteFunc(h.cell.hosts, func(other *Host) bool { return other == h })
	h.handleEligibilityChange()
	h.finishPrefetches(nil)
}

// SetDraining takes a host out of the plans, or returns it to them.
func (h *Host) SetDraining(isDraining bool) {
	h.IsDraining = isDraining
	h.handleEligibilityChange()
}

// IsEligible reports whether the host may be given work.
func (h *Host) IsEligible() bool { return h.IsWorking() && !h.IsDraining }

// IsWorking is IsEligible, also for a draining host.
func (h *Host) IsWorking() bool { return h.Load != nil && h.Load.Fault == "" && !h.isRemoved }

func (h *Host) canHold(descriptor *wire.Version) bool {
	return h.IsEligible() && HasCPUFeatures(h.Member.CpuFeatures, descriptor)
}

func (h *Host) handleEligibilityChange() {
	for len(h.sets) > 0 && !h.IsEligible() {
		h.sets[0].removeHost(h)
	}
	h.cell.areHomesStale = true
	h.markStale()
	h.cell.planner.OnChange()
}

// ApplyReport takes in the load, the versions and the prefetch results of a report.
func (h *Host) ApplyReport(report *wire.HostReport, now time.Time) {
	previous, wasEligible := h.Load, h.IsEligible()
	if h.Load = report.Load; h.Load == nil {
		h.Load = &wire.HostLoad{}
	}
	if previous != nil && h.Load.EvictedOwnedBytes > previous.EvictedOwnedBytes {
		h.evictedAt = now
	}
	if h.IsEligible() != wasEligible || h.Load.PlanBytes != previous.GetPlanBytes() {
		h.handleEligibilityChange()
	}
	if report.NeedsPlan {
		h.isReset = false
		h.markStale()
		h.cell.planner.OnChange()
	}
	h.newRestoreCount = 0
	h.recordLoad(now)
	for _, state := range report.Versions {
		v := h.cell.getVersionByKey(state.Key)
		if v.busyCount == 0 {
			v.makesNoCalls = state.MakesNoCalls
		}
		h.recordOpening(v, state, now)
		if v.getHolding(h).isStored() != (state.StoredPermille >= filledPermille) {
			h.recordStoredChange(v.key, now)
		}
		if state.UnfinishedRunCpuUs > 0 && v.function != nil {
			v.function.costs.unfinishedCPU.add((time.Duration(state.UnfinishedRunCpuUs) * time.Microsecond).Seconds(), 1)
		}
		h.updateHolding(v, func(held *holding) {
			if previous != nil {
				h.recordUsage(v, held, state.Usage, now)
			}
			held.state, held.usage, held.exitingCount = state.State, state.Usage, int(state.ExitingCount)
			held.busyCount, held.idleCount, held.prewarmedCount = int(state.BusyCount), int(state.IdleCount), int(state.PrewarmedCount)
			held.storedPermille, held.installedPermille = int(state.StoredPermille), int(state.InstalledPermille)
			// Runs that still wait have saved the next none of its faults. Counting them would draw more starts to the wait.
			if v.hasShortRuns(now) {
				held.runCount = max(held.runCount, int(state.Usage.GetEndedCount()))
			} else if !state.Usage.GetIsAwaited() {
				held.runCount = max(held.runCount, int(state.Usage.GetRunCount()))
			}
		})
	}
	h.finishPrefetches(report.PrefetchResults)
}

// HasOpened reports whether a restore of v on the host would begin at once.
func (h *Host) HasOpened(v *Version) bool { return v.getHolding(h).isOpen() }

// GetStoredPermille returns the host's share of a version, and whether this planner may start that there.
func (h *Host) GetStoredPermille(descriptor *wire.Version) (permille int, canStart bool) {
	return h.cell.findVersion(descriptor).getHolding(h).storedPermille, h.cell.isActive && h.canHold(descriptor)
}

// HasIdleSandbox reports whether the next placement of v on the host would need no restore.
func (h *Host) HasIdleSandbox(v *Version) bool { return v.getHolding(h).getFreeIdleCount() > 0 }

// CountRestores returns those in progress, as reported and as placed since.
func (h *Host) CountRestores() int { return int(h.Load.GetRestoringCount()) + h.newRestoreCount }

// GetStartWait returns the wait in the host's wire.StartQueue of a version, as a share of MaxStartWait.
func (h *Host) GetStartWait(key VersionKey) float64 {
	for _, queue := range h.Load.GetStartQueues() {
		if queue.VersionKey == key {
			return float64(int(queue.Length)+h.newRestoreCount) / float64(max(1, queue.Limit))
		}
	}
	return 0
}

// GetPendingCount returns the number of placements of v on the host that have not started.
func (h *Host) GetPendingCount(v *Version) int { return v.getHolding(h).pendingCount }

// GetPendingReuseCount returns the number of the host's idle sandboxes of v that placements count on.
func (h *Host) GetPendingReuseCount(v *Version) int { return v.getHolding(h).pendingReuseCount }

// ReleasePending ends a placement of ChooseHosts, which a report has included or which will not start.
func (h *Host) ReleasePending(v *Version, isRestore bool) {
	h.updateHolding(v, func(held *holding) {
		held.pendingCount--
		held.pendingReuseCount -= countIf(!isRestore)
	})
}

// updateHolding runs change and keeps the totals of the host, the version and its function up to date.
func (h *Host) updateHolding(v *Version, change func(*holding)) {
	if h.isRemoved {
		return
	}
	held := v.holdings[h]
	if held == nil {
		held = new(holding)
		v.holdings[h], h.holdings[v] = held, held
	}
	before := *held
	change(held)
	busyChange, pendingChange := held.busyCount-before.busyCount, held.pendingCount-before.pendingCount
	h.pendingCount += pendingChange
	h.awaitingCount += held.countAwaiting() - before.countAwaiting()
	h.newRestoreCount += max(0, pendingChange-(held.pendingReuseCount-before.pendingReuseCount))
	v.busyCount += busyChange
	v.addToFunction(busyChange, pendingChange)
	v.addSandboxes(held.countSandboxes() - before.countSandboxes())
	if held.state == wire.VersionState_VERSION_STATE_ABSENT && held.countSandboxes()+held.prefetchingCount == 0 {
		delete(v.holdings, h)
		delete(h.holdings, v)
	}
	h.cell.changedVersions[v] = struct{}{}
}

// unnamedVersion stands for the versions without a descriptor that make no calls. No function has its name.
var unnamedVersion = &wire.Version{Function: "?"}

func (v *Version) addToFunction(busyChange, pendingChange int) {
	descriptor := v.descriptor
	if descriptor == nil && v.makesNoCalls {
		descriptor = unnamedVersion
	}
	if busyChange+pendingChange != 0 {
		v.cell.OnBusyChange(descriptor, busyChange+pendingChange)
	}
	if busyChange != 0 && v.function != nil && v.cell.isActive {
		v.cell.planner.addDemand(v.function, busyChange, 0, time.Time{})
	}
}

// getHolding returns an empty holding for a nil version too.
func (v *Version) getHolding(h *Host) *holding {
	if v != nil {
		if held := v.holdings[h]; held != nil {
			return held
		}
	}
	return &emptyHolding
}

var emptyHolding holding

// GetVersion returns the totals of a version. They are valid until TakeWarmthChanges, or while a placement is pending.
func (c *Cell) GetVersion(descriptor *wire.Version) *Version {
	v := c.getVersionByKey(KeyOf(descriptor.Manifest))
	if v.function == nil {
		v.addToFunction(-v.busyCount, 0)
		v.function, v.descriptor = c.planner.getFunction(descriptor.Function), descriptor
		v.addToFunction(v.busyCount, 0)
	}
	v.addSandboxes(0)
	return v
}

// GetCurrentVersion returns nil unless the catalog has named a version of function.
func (c *Cell) GetCurrentVersion(function string) *wire.Version {
	if f := c.planner.functions[function]; f != nil {
		return f.version
	}
	return nil
}

func (c *Cell) getVersionByKey(key VersionKey) *Version {
	v := c.versions[key]
	if v == nil {
		v = &Version{cell: c, key: key, holdings: make(map[*Host]*holding)}
		if f := c.planner.byKey[key]; f != nil {
			v.function, v.descriptor = f, f.version
		}
		c.versions[key], c.changedVersions[v] = v, struct{}{}
	}
	return v
}

// findVersion returns nil if no host has the version.
func (c *Cell) findVersion(descriptor *wire.Version) *Version {
	return c.versions[KeyOf(descriptor.GetManifest())]
}

// getWarmth returns that of the warmest host. Stores send a full share of a surge to each of the warmest cells, so a
// version that a set has only opened counts for nothing, and one without a copy to spare for no more than a stored one.
func (v *Version) getWarmth() (warmth wire.Warmth) {
	set := v.cell.sets[v.function]
	for _, held := range v.holdings {
		switch {
		case held.getFreeIdleCount() > 0:
			return wire.Warmth_WARMTH_IDLE
		case held.isOpen() && held.isStored() && (set == nil || !set.isSaturated):
			warmth = wire.Warmth_WARMTH_USED
		case held.isStored() || held.isOpen() && (set == nil || held.usage.GetEndedCount() > 0):
			warmth = max(warmth, wire.Warmth_WARMTH_CACHED)
		}
	}
	return warmth
}

// TakeWarmthChanges returns what differs from its previous call, and forgets the versions that no host holds.
func (c *Cell) TakeWarmthChanges() (changes map[VersionKey]wire.Warmth) {
	for v := range c.changedVersions {
		if warmth := v.getWarmth(); warmth != v.summarizedWarmth {
			if changes == nil {
				changes = make(map[VersionKey]wire.Warmth)
			}
			changes[v.key], v.summarizedWarmth = warmth, warmth
		}
		if len(v.holdings) == 0 && c.versions[v.key] == v {
			delete(c.versions, v.key)
		}
	}
	clear(c.changedVersions)
	return changes
}

// ListWarmth returns the state to which the next TakeWarmthChanges is a delta.
func (c *Cell) ListWarmth() map[VersionKey]wire.Warmth {
	warmth := make(map[VersionKey]wire.Warmth)
	for _, v := range c.versions {
		if v.summarizedWarmth != wire.Warmth_WARMTH_COLD {
			warmth[v.key] = v.summarizedWarmth
		}
	}
	return warmth
}

// DescribeHosts returns the status of the hosts of the active cells. The fields about a version refer to manifest.
func (p *Planner) DescribeHosts(manifest []byte, now time.Time) (statuses []*wire.HostStatus) {
	awaitedDigests := p.computeAwaitedDigests()
	for _, c := range p.cells {
		for _, h := range c.hosts {
			if c.isActive {
				status := h.describe(c.versions[KeyOf(manifest)].getHolding(h), now)
				status.LacksAwaitedCopies = !p.hasFunctions || awaitedDigests[h] != 0 && awaitedDigests[h] != h.Load.GetSettledCopiesDigest()
				statuses = append(statuses, status)
			}
		}
	}
	return statuses
}

func (h *Host) describe(held *holding, now time.Time) *wire.HostStatus {
	status := &wire.HostStatus{
		Name: h.Member.Name, Cell: h.cell.name, Slots: h.Member.Slots, Draining: h.IsDraining,
		BusyCount: h.Load.GetBusyCount(), PeerBytes: h.Load.GetPeerBytes(), CacheBytes: h.Load.GetCacheBytes(), Fault: h.Load.GetFault(),
		IsEvictingOwnedChunks: now.Sub(h.evictedAt) < evictionNoticePeriod, CertificateExpiryUnix: h.Load.GetCertificateExpiryUnix(),

		HasVersion: held.isOpen() || held.state == wire.VersionState_VERSION_STATE_STORED, IsVersionArriving: held.isOpening(),
		StoredPermille: uint32(held.storedPermille), InstalledPermille: uint32(held.installedPermille), PrewarmedCount: uint32(held.prewarmedCount),
	}
	for _, other := range h.holdings {
		status.IdleCount += uint32(other.idleCount)
	}
	return status
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// SumOverRuns adds up getValue for each reported run. Its argument is nil for a version that nobody has named yet.
func (h *Host) SumOverRuns(getValue func(*wire.Version) int64) (total int64) {
	for v, held := range h.holdings {
		if held.busyCount > 0 {
			total += int64(held.busyCount) * getValue(v.descriptor)
		}
	}
	return total
}

// MayRunCallerOf reports whether one of the host's runs may call the function callee.
func (h *Host) MayRunCallerOf(callee string) bool {
	for v, held := range h.holdings {
		if held.busyCount > 0 && (v.descriptor == nil && !v.makesNoCalls || slices.Contains(v.descriptor.GetConfig().GetAllowInvoke(), callee)) {
			return true
		}
	}
	return false
}
