package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/burst-runtime/burst/internal/wire"
)

// Each host stores the current versions in the order of its own priorities, as far as its disk allows. A priority
// is the function's weight divided by a hash of function and host. So the number of copies is proportional to the
// weight, hosts need not agree on anything, and a change of one host or function moves no other copy.
//
// A version's stall grows with its size as its cost does, so the weight is the peak demand alone.
const (
	// homeCopyCount hosts store a version whatever else needs the space, which spares the origin while one restarts.
	homeCopyCount = 2
	// Home copies have the priorities from 1 to homeCopyCount, and the others less.
	residentPriority = homeCopyCount + 1
	// rereadPriority puts a replaced version after all home copies, and before the other copies, whose priorities are below 0.5.
	rereadPriority = 0.75
	// minSurgeDemand is the weight of every function whose home copies can serve its peak, so ordinary traffic moves no copy.
	minSurgeDemand = 16
	// maxStoredCount bounds the scheduler's memory for a host with a large disk.
	maxStoredCount = 1024
	// firstCandidateCount is about the number of functions that a first plan considers before it looks at more.
	firstCandidateCount = 64
)

// storagePlan is one host's part of the plans.
type storagePlan struct {
	// stored holds the priority of each function whose current version the host is to store.
	stored map[*function]float32
	// minPriority is what a further function must exceed, or zero if the disk has room.
	minPriority float32
	// planned holds what this planner has told the host. isReset is set once that is its whole plan.
	planned          map[VersionKey]*wire.PlanEntry
	isReset, isStale bool
}

// FindHomeCell returns the index of the cell that keeps a function's first home copy, by rendezvous hashing
// weighted by host count. Successive versions share a cell, as they share chunks.
func FindHomeCell(function string, cellCount int, describeCell func(index int) (name string, hostCount int)) (homeIndex int) {
	functionHash, bestScore := xxhash.Sum64String(function), 0.0
	for index := range cellCount {
		if score := newHomeCandidate(describeCell(index)).getScore(functionHash); score > bestScore {
			homeIndex, bestScore = index, score
		}
	}
	return homeIndex
}

// homeCandidate is a cell's part of the rendezvous hashing.
type homeCandidate struct {
	hash   uint64
	weight float64
}

func newHomeCandidate(name string, hostCount int) homeCandidate {
	return homeCandidate{xxhash.Sum64String(name), getHomeWeight(hostCount)}
}

func (c homeCandidate) getScore(functionHash uint64) float64 {
	return c.weight / -math.Log(hashToFraction(functionHash, c.hash))
}

// getHomeWeight rounds to a power of two, so that one host's failure moves no home.
func getHomeWeight(hostCount int) float64 {
	return math.Exp2(math.Round(math.Log2(float64(hostCount))))
}

// hashToFraction returns a number that is uniform in (0, 1). It is the finalizer of SplitMix64.
func hashToFraction(a, b uint64) float64 {
	x := a + b*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return (float64((x^x>>31)>>12) + 0.5) / (1 << 52)
}

// findHomeCells returns the cell of each home copy. The second is the best cell of another zone, or else the first again.
func (p *Planner) findHomeCells(f *function) (names [homeCopyCount]string) {
	if len(p.fleet) == 0 {
		return names
	}
	first, second := 0, -1
	var firstScore, secondScore float64
	for index, candidate := range p.homeCandidates {
		score, isOtherZone := candidate.getScore(f.hash), p.fleet[index].Zone != p.fleet[first].Zone
		switch {
		case score > firstScore && isOtherZone:
			first, firstScore, second, secondScore = index, score, first, firstScore
		case score > firstScore:
			first, firstScore = index, score
		case score > secondScore && isOtherZone:
			second, secondScore = index, score
		}
	}
	if second < 0 {
		second = first
	}
	return [...]string{p.fleet[first].Name, p.fleet[second].Name}
}

func (p *Planner) assignHomeCells(f *function) {
	if names := p.findHomeCells(f); names != f.homeCells {
		f.homeCells = names
		p.assignHomeHosts(f)
	}
}

func (p *Planner) assignHomeHosts(f *function) {
	hosts := p.GetCell(f.homeCells[0]).findHomeHosts(f, f.version)
	if f.homeCells[1] != f.homeCells[0] {
		hosts[1] = p.GetCell(f.homeCells[1]).findHomeHosts(f, f.version)[0]
	}
	f.setHomeHosts(hosts)
}

// planHomes follows a change of the cell's hosts, and returns its work.
func (c *Cell) planHomes() (work int) {
	if !c.areHomesStale {
		return 0
	}
	c.areHomesStale = false
	for _, f := range c.planner.deployed {
		if slices.Contains(f.homeCells[:], c.name) {
			c.planner.assignHomeHosts(f)
			work += len(c.hosts)
		}
	}
	return work
}

// findHomeHosts returns the hosts on which f has its highest priorities, the best first.
func (c *Cell) findHomeHosts(f *function, descriptor *wire.Version) (hosts [homeCopyCount]*Host) {
	for _, h := range c.hosts {
		if !h.canHold(descriptor) {
			continue
		}
		for index := 0; index < len(hosts) && h != nil; index++ {
			if hosts[index] == nil || hashToFraction(f.hash, h.hash) < hashToFraction(f.hash, hosts[index].hash) {
				hosts[index], h = h, hosts[index]
			}
		}
	}
	return hosts
}

func (f *function) setHomeHosts(hosts [homeCopyCount]*Host) {
	if hosts != f.homeHosts {
		for _, h := range slices.Concat(hosts[:], f.homeHosts[:]) {
			h.markStale()
		}
		f.updateLoss()
		f.homeHosts, f.awaitsHomeCopies = hosts, f.version != nil && f.hasHomeCopies
	}
}

// updateLoss sets hasLostHomeCopy before homeHosts change. An earlier loss is over if all that this planner knows have the version.
func (f *function) updateLoss() {
	var isLost, isKnown, isIncomplete bool
	for _, h := range f.homeHosts {
		if h != nil {
			isLost, isKnown = isLost || !h.IsEligible(), true
			isIncomplete = isIncomplete || !h.cell.findVersion(f.version).getHolding(h).isStored()
		}
	}
	f.hasLostHomeCopy = isLost || f.hasLostHomeCopy && (isIncomplete || !isKnown)
}

// isCopyAwaited reports whether h is to replace a home copy of f's current version.
func (h *Host) isCopyAwaited(f *function) bool {
	return f.awaitsHomeCopies && slices.Contains(f.homeHosts[:], h) && h.getStoragePriority(f) >= 1
}

// computeAwaitedDigests returns the HostLoad.SettledCopiesDigest that each host reports once it has its awaited copies.
func (p *Planner) computeAwaitedDigests() map[*Host]uint64 {
	for _, c := range p.cells {
		if c.isActive {
			c.planHomes()
		}
	}
	digests := map[*Host]uint64{}
	for _, f := range p.deployed {
		for _, h := range f.homeHosts {
			if h != nil && h.isCopyAwaited(f) {
				digests[h] ^= KeyOf(f.version.Manifest)
			}
		}
	}
	return digests
}

// getStoragePriority returns zero if h is not to store f's current version.
func (h *Host) getStoragePriority(f *function) float32 {
	if f.version == nil || !h.canHold(f.version) {
		return 0
	}
	if index := slices.Index(f.homeHosts[:], h); index >= 0 && f.hasHomeCopies {
		return float32(homeCopyCount - index)
	}
	if f.version.Config.GetNoPreseed() || h.cell.planner.options.DisableDeliveryAhead {
		return 0
	}
	// The logarithm keeps the order, and the value is below 64.
	return float32(math.Log2(f.storageWeight/minSurgeDemand/hashToFraction(f.hash, h.hash)) / 128)
}

// updateStoredFunction follows a change of f, whose version was previous.
func (h *Host) updateStoredFunction(f *function, previous *wire.Version) {
	if h.isReset && (h.stored[f] > 0 || h.getStoragePriority(f) > h.minPriority) {
		h.markStale()
	}
	if previous != nil {
		h.sendPlanEntry(f, f.version)
		h.sendPlanEntry(f, previous)
	}
}

// markStale has the host's storage planned again. h may be nil.
func (h *Host) markStale() {
	if h != nil && !h.isStale {
		h.isStale, h.cell.planner.staleHosts = true, append(h.cell.planner.staleHosts, h)
	}
}

// storageCandidate is a function that a host would store if it had the room.
type storageCandidate struct {
	function *function
	priority float32
}

// listStorageCandidates returns the beginning of the host's order: its home copies, and about share of the other functions.
func (h *Host) listStorageCandidates(share float64) (candidates []storageCandidate) {
	for _, f := range h.cell.planner.deployed {
		if hashToFraction(f.hash, h.hash)*minSurgeDemand > share*f.storageWeight && !slices.Contains(f.homeHosts[:], h) {
			continue
		}
		if priority := h.getStoragePriority(f); priority > 0 {
			candidates = append(candidates, storageCandidate{f, priority})
		}
	}
	slices.SortFunc(candidates, func(a, b storageCandidate) int { return cmp.Compare(b.priority, a.priority) })
	return candidates
}

// selectStored sets stored and minPriority. Home copies may exceed the disk by their nominal sizes, because versions share chunks.
func (h *Host) selectStored(candidates []storageCandidate) {
	usedBytes := uint64(0)
	h.stored, h.minPriority = make(map[*function]float32, len(h.stored)), 0
	for _, next := range candidates {
		size := next.function.version.StoredBytes
		for _, other := range next.function.otherVersions {
			size += other.StoredBytes
		}
		if next.priority >= 1 || usedBytes+size <= h.Load.PlanBytes && len(h.stored) < maxStoredCount {
			h.stored[next.function], usedBytes = next.priority, usedBytes+size
		} else if size <= h.Load.PlanBytes {
			h.minPriority = next.priority
			break
		}
	}
}

// planStorage returns its work.
func (h *Host) planStorage(now time.Time) (work int) {
	if h.isStale = false; !h.cell.isActive || h.isRemoved || h.Load == nil {
		return 1
	}
	work = h.cell.planHomes()
	previous, functionCount := h.stored, len(h.cell.planner.deployed)
	var candidates []storageCandidate
	// Most functions come after the end of the disk, and need neither a priority nor sorting.
	for share := float64(2*len(previous)+firstCandidateCount) / float64(max(1, functionCount)); ; share *= 8 {
		candidates = h.listStorageCandidates(share)
		work += functionCount/4 + len(candidates)
		if h.selectStored(candidates); h.minPriority > 0 || share >= 1 {
			break
		}
	}
	if !h.isReset && h.needsTurn() && len(h.stored) > 0 {
		h.setPaused(true, now)
	}
	if !h.isReset {
		h.isReset, h.planned, h.isNextKnown = true, nil, false
		clear(h.abandoned)
		h.Commander.Send(&wire.HostCommands{Plan: []*wire.PlanEntry{{}}}) // An entry without a version empties the plan.
		for _, set := range h.sets {
			h.sendPlanEntries(set.function)
		}
	}
	for _, next := range candidates {
		if previous[next.function] > 0 || h.stored[next.function] > 0 {
			h.sendPlanEntries(next.function)
		}
		delete(previous, next.function)
	}
	for _, f := range slices.SortedFunc(maps.Keys(previous), func(a, b *function) int { return cmp.Compare(a.hash, b.hash) }) {
		h.sendPlanEntries(f)
	}
	return work + 1
}

func (h *Host) sendPlanEntries(f *function) {
	h.sendPlanEntry(f, f.version)
	h.sendPlanEntry(f, f.next)
	for _, other := range slices.Concat(f.otherVersions, f.rereadVersions) {
		h.sendPlanEntry(f, other)
	}
}

// sendPlanEntry tells the host how much of a version of f it is to hold, if that has changed. descriptor may be nil.
func (h *Host) sendPlanEntry(f *function, descriptor *wire.Version) {
	if descriptor == nil || !h.cell.isActive || h.isRemoved {
		return
	}
	key, r := KeyOf(descriptor.Manifest), h.cell.sets[f].findReplica(h)
	isCurrent := f.version != nil && key == KeyOf(f.version.Manifest)
	level, priority := wire.PlanLevel_PLAN_LEVEL_NONE, float32(0)
	switch {
	case r != nil && (isCurrent && !r.isPaused || !isCurrent && f.next != nil && key == KeyOf(f.next.Manifest)):
		level, priority = wire.PlanLevel_PLAN_LEVEL_RESIDENT, residentPriority
	case h.stored[f] > 0 && (isCurrent || h.canHold(descriptor) && containsVersion(f.otherVersions, key)):
		level, priority = wire.PlanLevel_PLAN_LEVEL_STORED, h.stored[f]
	case h.stored[f] >= 1 && h.canHold(descriptor) && containsVersion(f.rereadVersions, key):
		level, priority = wire.PlanLevel_PLAN_LEVEL_STORED, rereadPriority
	}
	otherHomeAddress := ""
	if level == wire.PlanLevel_PLAN_LEVEL_STORED {
		otherHomeAddress = h.findSourceAddress(f, key)
	}
	isAwaited := isCurrent && level != wire.PlanLevel_PLAN_LEVEL_NONE && h.isCopyAwaited(f)
	mayYield := isAwaited && h.cell.planner.usesTurns() && (!f.hasLostHomeCopy || !h.hasTurn())
	if sent := h.planned[key]; sent.GetIsAwaited() != isAwaited || sent.GetMayYield() != mayYield || sent.GetLevel() != level || sent.GetPriority() != priority || sent.GetOtherHomeAddress() != otherHomeAddress {
		if h.planned == nil {
			h.planned = make(map[VersionKey]*wire.PlanEntry)
		}
		entry := &wire.PlanEntry{Version: descriptor, Level: level, Priority: priority, OtherHomeAddress: otherHomeAddress, IsAwaited: isAwaited, MayYield: mayYield}
		if h.planned[key] = entry; level == wire.PlanLevel_PLAN_LEVEL_NONE {
			delete(h.planned, key)
			delete(h.abandoned, key)
		}
		h.isNextKnown = false
		h.Commander.Send(&wire.HostCommands{Plan: []*wire.PlanEntry{entry}})
	}
}

func containsVersion(versions []*wire.Version, key VersionKey) bool {
	return slices.ContainsFunc(versions, func(version *wire.Version) bool { return KeyOf(version.Manifest) == key })
}

// findSourceAddress returns the host from which h is to fetch a version of f, or "" if its chunks are to come through their
// owners. That is cheaper only if many hosts fetch it together, as after a surge or while the disks have room for every version.
func (h *Host) findSourceAddress(f *function, key VersionKey) string {
	var source *Host
	homeIndex := slices.Index(f.homeHosts[:], h)
	if homeIndex >= 0 {
		source = f.homeHosts[(homeIndex+1)%homeCopyCount]
	}
	isRare := homeIndex >= 0 || h.hasTurn() && h.minPriority > 0 && f.storageWeight == minSurgeDemand
	if isRare && !h.hasStored(key) && (source == nil || !source.hasStored(key)) {
		source = cmp.Or(h.findHolder(key), source)
	}
	if source == nil {
		return ""
	}
	return source.Member.Address
}

func (h *Host) hasStored(key VersionKey) bool { return h.cell.versions[key].getHolding(h).isStored() }

// findHolder returns one of the known hosts that store a version, by rendezvous hashing with h, or nil.
func (h *Host) findHolder(key VersionKey) (holder *Host) {
	for _, c := range h.cell.planner.cells {
		v := c.versions[key]
		if v == nil {
			continue
		}
		for other, held := range v.holdings {
			if held.isStored() && other.IsWorking() && (holder == nil || hashToFraction(h.hash^key, other.hash) < hashToFraction(h.hash^key, holder.hash)) {
				holder = other
			}
		}
	}
	return holder
}
