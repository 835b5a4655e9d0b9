package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// PreseedTimeout bounds the delay that preseeding adds to a deploy. Deliveries continue after it.
	PreseedTimeout = 8 * time.Second
	// filledPermille is the share of a version from which a fill counts as finished.
	filledPermille = 950
	maxPeerCount   = 2
	// A deploy does not wait for the slowest one in stragglerDivisor of its hosts. Starts pass them over until they are ready.
	stragglerDivisor = 5
)

// prefetch is a command to open a version, and perhaps to restore sandboxes.
type prefetch struct {
	id           uint64
	version      *Version
	sandboxCount int
	// awaitsFill delays done while the host fills the version.
	awaitsFill bool
	// result is nil until the host has answered. done receives nil if its session ends first.
	result *wire.PrefetchResult
	done   func(*wire.PrefetchResult)
}

func (h *Host) startPrefetch(command *wire.Prefetch, awaitsFill bool, done func(*wire.PrefetchResult)) {
	v := h.cell.GetVersion(command.Version)
	h.lastPrefetchID++
	command.Id, command.Peers = h.lastPrefetchID, h.ListPeers(v)
	h.prefetches = append(h.prefetches, &prefetch{id: command.Id, version: v, sandboxCount: int(command.SandboxCount), awaitsFill: awaitsFill, done: done})
	h.updateHolding(v, func(held *holding) {
		held.prefetchingCount++
		held.prewarmingCount += int(command.SandboxCount)
	})
	h.Commander.Send(&wire.HostCommands{Prefetches: []*wire.Prefetch{command}})
}

// finishPrefetches follows the versions of a report, or the end of the session.
func (h *Host) finishPrefetches(results []*wire.PrefetchResult) {
	h.prefetches = slices.DeleteFunc(h.prefetches, func(p *prefetch) bool {
		if index := slices.IndexFunc(results, func(result *wire.PrefetchResult) bool { return result.Id == p.id }); index >= 0 {
			p.result = results[index]
			h.updateHolding(p.version, func(held *holding) {
				held.prefetchingCount--
				held.prewarmingCount -= p.sandboxCount
			})
		}
		isFilling := p.result.GetSucceeded() && h.Load.ResidencyBytes > 0 && h.planned[p.version.key].GetLevel() == wire.PlanLevel_PLAN_LEVEL_RESIDENT &&
			!h.isFilled(p.version)
		if p.result == nil && !h.isRemoved || p.awaitsFill && isFilling {
			return false
		}
		p.done(p.result)
		return true
	})
}

// isFilled reports whether the host has stored v, and installed it if it has ample memory for that.
func (h *Host) isFilled(v *Version) bool {
	held := v.getHolding(h)
	needsInstalling := v.descriptor.SnapshotBytes <= h.Load.ResidencyBytes/2
	return held.isStored() && (!needsInstalling || held.installedPermille >= filledPermille)
}

// ListPeers returns the addresses of hosts that have run v, if h has neither run nor installed it.
func (h *Host) ListPeers(v *Version) (addresses []string) {
	if held := v.getHolding(h); held.runCount > 0 || held.installedPermille >= filledPermille {
		return nil
	}
	c := h.cell
	c.scanStart++
	for offset := 0; offset < len(c.hosts) && len(addresses) < maxPeerCount; offset++ {
		peer := c.hosts[(c.scanStart+offset)%len(c.hosts)]
		if held := v.getHolding(peer); held.isOpen() && held.runCount > 0 {
			addresses = append(addresses, peer.Member.Address)
		}
	}
	return addresses
}

func (p *Planner) setNextVersion(f *function, descriptor *wire.Version, now time.Time) {
	previous := f.next
	f.next, f.nextAt = descriptor, now
	for _, c := range p.cells {
		if set := c.sets[f]; set != nil {
			for _, r := range set.replicas {
				r.host.sendPlanEntry(f, descriptor)
				r.host.sendPlanEntry(f, previous)
			}
		}
	}
}

// Preseed prepares the active cells for a version that is about to become current. The function's replicas fill it.
// Hosts with sandboxes of the current version open it, or else its first home host. Preseed returns the number of
// hosts, and calls done once for each: when a replica in demand is filled, or another host has the working set,
// or only stragglers are left.
func (p *Planner) Preseed(descriptor *wire.Version, done func(), now time.Time) (hostCount int) {
	f := p.getFunction(descriptor.Function)
	p.demand.track(f)
	p.setNextVersion(f, descriptor, now)
	homeCell := p.findHomeCells(f)[0]
	filling, opening := &quorum{done: done}, &quorum{done: done}
	for _, c := range p.cells {
		set, current := c.sets[f], c.findVersion(f.version)
		isAwaited := func(h *Host) bool { return set.findReplica(h) != nil && set.quota > 0 }
		targets := slices.DeleteFunc(slices.Clone(c.hosts), func(h *Host) bool {
			held := current.getHolding(h)
			return !c.isActive || !h.canHold(descriptor) || !isAwaited(h) && held.busyCount+held.idleCount == 0
		})
		if home := c.findHomeHosts(f, descriptor)[0]; c.isActive && c.name == homeCell && len(targets) == 0 && home != nil {
			targets = append(targets, home)
		}
		for _, h := range targets {
			group := opening
			if isAwaited(h) {
				group = filling
			}
			group.hostCount++
			h.startPrefetch(&wire.Prefetch{Version: descriptor}, isAwaited(h), group.finishHost)
		}
		hostCount += len(targets)
	}
	return hostCount
}

// quorum calls done hostCount times, the last ones as soon as only stragglers are left.
type quorum struct {
	done                     func()
	hostCount, finishedCount int
}

func (q *quorum) finishHost(*wire.PrefetchResult) {
	stragglerCount := q.hostCount / stragglerDivisor
	if q.finishedCount++; q.finishedCount > q.hostCount-stragglerCount {
		return
	}
	for range 1 + stragglerCount*countIf(q.finishedCount == q.hostCount-stragglerCount) {
		q.done()
	}
}

// Prewarm grows the function's replica set to twice the slots of the requested idle sandboxes, and spreads them
// evenly over it. It returns the number of hosts asked, and calls done once for each with its ready sandboxes.
func (c *Cell) Prewarm(request *wire.PrewarmCellRequest, done func(sandboxCount int), now time.Time) (hostCount int) {
	v := c.GetVersion(request.Version)
	f := v.function
	if f.version.GetGeneration() < request.Version.Generation || f.version == nil { // The catalog's update is on its way.
		c.planner.updateFunction(f, &wire.FunctionState{Version: request.Version, History: f.history, OtherVersions: f.otherVersions, RereadVersions: f.rereadVersions})
	}
	if c.sets[f] == nil {
		c.sets[f] = &replicaSet{cell: c, function: f}
	}
	// Prewarming evicts only the idle sandboxes that no other prewarm holds.
	countRoom := func(h *Host) int {
		count := h.getFreeSlots()
		for other, held := range h.holdings {
			count -= held.prewarmedCount * countIf(other != v)
		}
		return max(0, count) * countIf(h.canHold(request.Version) && !h.Load.IsSuspended)
	}
	set, remaining := c.sets[f], int(request.SandboxCount)
	var targets []*Host
	room := 0
	for _, r := range set.replicas {
		targets, room = append(targets, r.host), room+countRoom(r.host)
	}
	for room < 2*remaining {
		h := set.findBestHost(func(h *Host) bool { return countRoom(h) > 0 }, now)
		if h == nil {
			break
		}
		set.addHost(h, now)
		targets, room = append(targets, h), room+countRoom(h)
	}
	set.prewarmedQuota = float64(len(targets)) * min(1, float64(2*remaining)/float64(max(1, room)))
	set.quota, set.prewarmedUntil = max(set.quota, set.prewarmedQuota), now.Add(time.Duration(request.HoldMs)*time.Millisecond)
	c.planner.OnChange()

	// Hosts with little room go first, so that the others take up what they cannot.
	slices.SortStableFunc(targets, func(a, b *Host) int { return cmp.Compare(countRoom(a), countRoom(b)) })
	capRemainder := remaining
	if limit := request.Version.GetConfig().GetMaxConcurrency(); limit > 0 {
		capRemainder = max(0, int(limit)-int(request.OtherSandboxCount)-c.CountSandboxes(f.name))
	}
	for index, h := range targets {
		prewarmedCount, share := v.getHolding(h).prewarmedCount, remaining/(len(targets)-index)
		if capRemainder < remaining { // The other hosts cannot make up for the sandboxes that this one holds.
			share = max(share, min(prewarmedCount, remaining))
		}
		if sandboxCount := min(countRoom(h), share, prewarmedCount+capRemainder); sandboxCount > 0 {
			capRemainder -= max(0, sandboxCount-prewarmedCount)
			remaining, hostCount = remaining-sandboxCount, hostCount+1
			command := &wire.Prefetch{Version: request.Version, SandboxCount: uint32(sandboxCount), HoldMs: request.HoldMs}
			h.startPrefetch(command, false, func(result *wire.PrefetchResult) { done(int(result.GetSandboxCount())) })
		}
	}
	return hostCount
}
