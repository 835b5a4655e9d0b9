package policy

import (
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxSetsPerHost bounds the fills that one host runs for small versions.
	maxSetsPerHost = 16
	// maxReservedShare is the most that sets reserve of a host while they have a choice.
	maxReservedShare = 1.05
)

// replicaSet is the hosts of one cell that keep a function's current version resident. It belongs to the
// function, so a new version inherits its hosts and its demand.
type replicaSet struct {
	version  *wire.Version
	replicas []replica
	// quota is the number of hosts that the function's demand justifies in this cell.
	quota float64
	// sampleCount is the number of invocations from which quota was measured.
	sampleCount float64
	// coldCPUShare is the part of the cell's CPU that its restores of the last second would take on hosts
	// that lack the version.
	coldCPUShare float64
	createdAt    time.Time
	// neededAt is when the set last had no surplus hosts.
	neededAt time.Time
	// prewarmedCount sandboxes count as demand until prewarmedUntil.
	prewarmedCount int
	prewarmedUntil time.Time
}

// replica is one member of a set, and the last command that it was sent.
type replica struct {
	host         *Host
	commandedKey VersionKey
	isFilling    bool
	commandedAt  time.Time
}

func (s *replicaSet) isInDemand() bool { return s != nil && s.quota > 0 }

// getWeight returns the share of each host that the set reserves if it has hostCount hosts.
func (s *replicaSet) getWeight(hostCount int) float64 { return min(1, s.quota/float64(hostCount)) }

// hasSurplus reports whether the set keeps its quota, to the nearest host, with one host fewer.
func (s *replicaSet) hasSurplus() bool {
	return s.quota == 0 || len(s.replicas) > 1 && float64(len(s.replicas)-1) >= math.Round(s.quota)
}

// addHost takes h from the sets that have a surplus, if it cannot serve them all.
func (s *replicaSet) addHost(h *Host, now time.Time) {
	s.replicas, s.neededAt = append(s.replicas, replica{host: h}), now
	h.sets = append(h.sets, s)
	for _, other := range slices.Clone(h.sets) {
		if other != s && other.hasSurplus() && (other.quota == 0 || h.sumWeights() > maxReservedShare || !h.hasRoom(nil)) {
			other.removeHost(h)
		}
	}
}

func (s *replicaSet) removeHost(h *Host) {
	s.replicas = slices.DeleteFunc(s.replicas, func(r replica) bool { return r.host == h })
	h.sets = slices.DeleteFunc(h.sets, func(other *replicaSet) bool { return other == s })
}

// replaceVersion drops the hosts that lack a CPU feature of the new version.
func (s *replicaSet) replaceVersion(descriptor *wire.Version) {
	s.version = descriptor
	for _, r := range slices.Clone(s.replicas) {
		if !r.host.canHold(descriptor) {
			s.removeHost(r.host)
		}
	}
}

func (h *Host) sumWeights() (share float64) {
	for _, set := range h.sets {
		share += set.getWeight(len(set.replicas))
	}
	return share
}

// hasRoom reports whether the host's sets fit it. With a candidate, that replaces the sets that have a
// surplus. One version always fits, because a host fills as much of it as its memory allows.
func (h *Host) hasRoom(candidate *replicaSet) bool {
	var setCount int
	var byteCount uint64
	if candidate != nil {
		setCount, byteCount = 1, candidate.version.SnapshotBytes
	}
	for _, set := range h.sets {
		if candidate == nil || !set.hasSurplus() {
			setCount, byteCount = setCount+1, byteCount+set.version.SnapshotBytes
		}
	}
	// A host that offers no memory loads only working sets.
	return setCount <= 1 || setCount <= maxSetsPerHost && (h.residencyBytes == 0 || byteCount <= h.residencyBytes)
}

// getJoinCost orders the hosts that could join a set: those that other sets need least, that hold the
// version already, that have no other large version, and that have free slots come first.
func (s *replicaSet) getJoinCost(h *Host) float64 {
	key := KeyOf(s.version.Manifest)
	held := h.holdings[key]
	cost := h.sumWeights() + held.getMissingShare(s.version)/2
	for _, other := range h.sets {
		if !other.hasSurplus() {
			cost += (getSizeFactor(s.version) - minSizeFactor) * (getSizeFactor(other.version) - minSizeFactor)
		}
	}
	otherBusyCount := h.usedSlots()
	if held != nil {
		otherBusyCount -= held.busyCount + held.reservingCount
		cost -= 0.1
	}
	return cost + float64(otherBusyCount)/float64(max(1, h.member.Slots)) + 0.001*float64(len(h.holdings))
}

// findCheapestHost returns the best host to add to set among those that isAllowed accepts, or nil.
func (c *Cell) findCheapestHost(set *replicaSet, isAllowed func(*Host) bool) (best *Host) {
	var bestCost float64
	for _, h := range c.hosts {
		if !h.canHold(set.version) || slices.Contains(h.sets, set) || !isAllowed(h) {
			continue
		}
		if cost := set.getJoinCost(h); best == nil || cost < bestCost {
			best, bestCost = h, cost
		}
	}
	return best
}

func (h *Host) canHold(descriptor *wire.Version) bool {
	return !h.draining && HasCPUFeatures(h.member.CpuFeatures, descriptor)
}

// getSet returns the set of descriptor's function, which it creates if necessary.
func (c *Cell) getSet(descriptor *wire.Version, now time.Time) *replicaSet {
	if c.sets[descriptor.Function] == nil {
		c.sets[descriptor.Function] = &replicaSet{version: descriptor, createdAt: now}
	}
	c.resolveVersion(descriptor)
	return c.sets[descriptor.Function]
}
