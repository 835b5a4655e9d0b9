package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// PreseedTimeout bounds the delay that preseeding adds to a deploy. Deliveries continue after it.
	PreseedTimeout = 8 * time.Second
	// filledPermille is the stored share at which a deploy stops waiting for a host.
	filledPermille = 950
	// fillRepeatInterval is well below the minute for which a host keeps a filled version open.
	fillRepeatInterval = 20 * time.Second
	// A set whose first starts need surgeCPUShare of the cell's CPU fills only from the age of surgeFillDelay.
	surgeCPUShare  = 0.1
	surgeFillDelay = 500 * time.Millisecond
	// prefetchBackoff is the least time before a host that failed or dropped a fill is sent another.
	prefetchBackoff = time.Second
	maxPeerCount    = 2
)

type prefetchTask struct {
	key VersionKey
	// done receives nil if the host's session has ended.
	done func(*wire.PrefetchResult)
}

// fillWaiter is a deploy that waits for one host to fill its version.
type fillWaiter struct {
	key      VersionKey
	deadline time.Time
	done     func()
}

// isFilled is also true if the host fills nothing, or has dropped the version.
func (h *Host) isFilled(key VersionKey) bool {
	return h.residencyBytes == 0 || h.holdings[key] == nil || h.holdings[key].storedPermille >= filledPermille
}

func (h *Host) releaseFillWaiters(isReleased func(fillWaiter) bool) {
	h.fillWaiters = slices.DeleteFunc(h.fillWaiters, func(waiter fillWaiter) bool {
		if !isReleased(waiter) {
			return false
		}
		waiter.done()
		return true
	})
}

// isSurgingFromSilence reports whether fills would delay the working sets and first faults of the set's own hosts.
func (s *replicaSet) isSurgingFromSilence(now time.Time) bool {
	// Demand is reported some milliseconds after its first starts.
	const reportDelay = 2 * minDemandInterval
	age := now.Sub(s.createdAt)
	return age < surgeFillDelay && s.coldCPUShare*float64(startWindow)/float64(age+reportDelay) > surgeCPUShare
}

// commandFills sends the fill command to the replicas that have not had it lately, or have dropped the
// version. A host that fails it leaves the set. In a surge from silence, the hosts load only the working set at first.
func (c *Cell) commandFills(set *replicaSet, now time.Time) {
	if !set.isInDemand() {
		return
	}
	key, mayFill := KeyOf(set.version.Manifest), !set.isSurgingFromSilence(now)
	c.isPlanStale = c.isPlanStale || !mayFill
	for index := range set.replicas {
		r := &set.replicas[index]
		h, age := r.host, now.Sub(r.commandedAt)
		switch held := h.holdings[key]; {
		case r.commandedKey != key || r.commandedAt.IsZero() || mayFill && !r.isFilling:
			c.Counters.DeliveredAhead += uint64(countIf(mayFill))
		case held == nil && age < prefetchBackoff, held != nil && (age < fillRepeatInterval || held.prefetchingCount > 0):
			continue
		}
		r.commandedKey, r.commandedAt, r.isFilling = key, now, mayFill
		c.startPrefetch(h, &wire.Prefetch{Version: set.version, Fill: mayFill}, func(result *wire.PrefetchResult) {
			if !result.GetSucceeded() {
				set.removeHost(h)
				c.isPlanStale = true
			}
		}, now)
	}
}

// Preseed prepares the cell for a new version. The function's replica set fills it, and other hosts with
// sandboxes of the previous version load it. The home cell retains its chunks, and loads it on one host at
// least. Outside the set, only a small version is filled. Preseed returns the number of hosts, and calls done
// once for each: when a replica is filled, or another host has the working set.
func (c *Cell) Preseed(request *wire.PreseedRequest, isHome bool, done func(), now time.Time) int {
	set, key := c.sets[request.Version.Function], KeyOf(request.Version.Manifest)
	isReplica := func(h *Host) bool { return set.isInDemand() && slices.Contains(h.sets, set) }
	targets := slices.DeleteFunc(slices.Clone(c.hosts), func(h *Host) bool {
		previous := h.holdings[KeyOf(request.PreviousManifest)]
		return !h.canHold(request.Version) || !isReplica(h) && (previous == nil || previous.busyCount+previous.idleCount == 0)
	})
	if isHome && len(targets) == 0 {
		if h := c.findCheapestHost(&replicaSet{version: request.Version}, func(h *Host) bool { return !h.silent }); h != nil {
			targets = append(targets, h)
		}
	}
	isSmall := request.Version.StoredBytes < largeVersionBytes
	for index, h := range targets {
		isAwaited := isReplica(h)
		prefetch := &wire.Prefetch{Version: request.Version, Fill: isAwaited || isSmall, Retain: isHome && index == 0}
		c.startPrefetch(h, prefetch, func(result *wire.PrefetchResult) {
			if isAwaited && result.GetSucceeded() {
				h.fillWaiters = append(h.fillWaiters, fillWaiter{key: key, deadline: now.Add(PreseedTimeout), done: done})
			} else {
				done()
			}
		}, now)
	}
	return len(targets)
}

// Prewarm grows the function's replica set to hold the requested idle sandboxes, and spreads them evenly
// over it. It returns the number of hosts asked, and calls done once for each with its ready sandboxes.
func (c *Cell) Prewarm(request *wire.PrewarmCellRequest, done func(sandboxCount int), now time.Time) int {
	set, key := c.getSet(request.Version, now), KeyOf(request.Version.Manifest)
	set.prewarmedCount = int(request.SandboxCount)
	set.prewarmedUntil = now.Add(max(time.Duration(request.HoldMs)*time.Millisecond, shrinkDelay))
	c.resizeSets(now)
	c.isPlanStale = true

	// Prewarming evicts no idle sandbox.
	countRoom := func(h *Host) int {
		count := h.usableSlots() - h.usedSlots()
		for otherKey, held := range h.holdings {
			count -= held.idleCount * countIf(otherKey != key)
		}
		return max(0, min(count, h.freeSlots())) * countIf(h.canHold(request.Version))
	}
	var targets []*Host
	remaining, room, hostCount := int(request.SandboxCount), 0, 0
	for _, r := range set.replicas {
		targets, room = append(targets, r.host), room+countRoom(r.host)
	}
	for room < remaining {
		h := c.findCheapestHost(set, func(h *Host) bool { return countRoom(h) > 0 })
		if h == nil {
			break
		}
		set.addHost(h, now)
		targets, room = append(targets, h), room+countRoom(h)
	}
	// Hosts with little room go first, so that the others take up what they cannot.
	slices.SortStableFunc(targets, func(a, b *Host) int { return cmp.Compare(countRoom(a), countRoom(b)) })
	for index, h := range targets {
		sandboxCount := min(countRoom(h), remaining/(len(targets)-index))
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

// listPeers returns the addresses of hosts that have run v, if h has neither run nor filled it.
func (c *Cell) listPeers(h *Host, v *version) (addresses []string) {
	if held := h.holdings[v.key]; v.usedCount == 0 || held != nil && (held.used || held.storedPermille >= filledPermille) {
		return nil
	}
	c.scanStart++
	for offset := 0; offset < len(c.hosts) && len(addresses) < maxPeerCount; offset++ {
		peer := c.hosts[(c.scanStart+offset)%len(c.hosts)]
		if held := peer.holdings[v.key]; held != nil && held.used && held.cached && !peer.silent {
			addresses = append(addresses, peer.member.Address)
		}
	}
	return addresses
}

func (c *Cell) startPrefetch(h *Host, prefetch *wire.Prefetch, done func(*wire.PrefetchResult), now time.Time) {
	v := c.resolveVersion(prefetch.Version)
	c.lastPrefetchID++
	prefetch.Id, prefetch.Peers = c.lastPrefetchID, c.listPeers(h, v)
	h.prefetches[prefetch.Id] = prefetchTask{key: v.key, done: done}
	c.updateHolding(h, v.key, now, func(held *holding) { held.prefetchingCount++ })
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
