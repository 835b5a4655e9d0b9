package policy

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// A warm cell loses to the other sample if it is fuller by maxUtilizationGap, or has maxStartGap more restores
// in progress on each host.
const (
	maxUtilizationGap = 0.25
	maxStartGap       = 1
)

// cellEstimate is what a store believes about one cell: one scheduler's last summary, corrected by the
// store's own requests since. It has no hosts while that scheduler's stream is down.
type cellEstimate struct {
	name, zone    string
	scheduler     *SchedulerLink
	summary       *wire.CellSummary
	warmth        map[placement.VersionKey]wire.Warmth
	sandboxCounts map[string]uint32 // by function
	// These combine the changes of all summaries.
	unusedReservations, waitingFunctions functionCounts
	// requestedCount counts the credits of unanswered requests, and grantedCount those newer than the summary.
	requestedCount, grantedCount int
}

func (e *cellEstimate) applySummary(summary *wire.CellSummary) {
	for key, warmth := range summary.Warmth {
		if warmth == wire.Warmth_WARMTH_COLD {
			delete(e.warmth, key)
		} else {
			e.warmth[key] = warmth
		}
	}
	for function, count := range summary.SandboxCounts {
		if e.sandboxCounts[function] = count; count == 0 {
			delete(e.sandboxCounts, function)
		}
	}
	e.unusedReservations.applyChanges(summary.UnusedReservations)
	e.waitingFunctions.applyChanges(summary.WaitingFunctions)
	e.summary, e.grantedCount = summary, 0
}

func (e *cellEstimate) getFreeSlots() int {
	return int(e.summary.GetFreeSlots()) - e.requestedCount - e.grantedCount
}

func (e *cellEstimate) getUtilization() float64 {
	return 1 - float64(e.getFreeSlots())/float64(max(1, e.summary.GetSlots()))
}

func (e *cellEstimate) getStartsPerHost() float64 {
	return float64(int(e.summary.StartCount)+e.requestedCount+e.grantedCount) / float64(e.summary.HostCount)
}

func (e *cellEstimate) canRun(v *wire.Version) bool {
	return hasSuitableFeatures(e.summary.GetCpuFeatures(), v)
}

func hasSuitableFeatures(featureSets []uint64, v *wire.Version) bool {
	return slices.ContainsFunc(featureSets, func(features uint64) bool { return placement.HasCPUFeatures(features, v) })
}

// countEligibleSlots returns the slots, free or not, that the cell may give to the invocations of p.
func (e *cellEstimate) countEligibleSlots(p *pool) (count int) {
	if e.canRun(p.latest.Version) {
		count = int(e.summary.Slots)
	}
	if isAcceptedCall(p.key.priority, p.key.callDepth) && hasSuitableFeatures(e.summary.GetDrainingCpuFeatures(), p.latest.Version) {
		count += int(e.summary.DrainingSlots)
	}
	return count
}

type candidate struct {
	cell   *cellEstimate
	weight int
	warmth wire.Warmth
}

// chooseCell returns the cell to ask for credits, other than those that have refused p. If the summaries
// show no free slot it returns nil, or with mayBeFull any cell that can run the version, since a slot may have
// been freed since.
//
// It samples two cells by their free slots: one among those where the version is warmest, and one among all.
// The warmer wins unless it is much busier. A version that no cell holds is warmest in its home cell, unless it surges.
func (f *Fleet) chooseCell(p *pool, mayBeFull bool, now time.Time) *cellEstimate {
	if f.isNearSandboxCap(p) {
		return f.chooseCellNearCap(p, mayBeFull)
	}
	version, warmest, maxWarmth := p.latest.Version, wire.Warmth_WARMTH_COLD, wire.Warmth_WARMTH_IDLE
	if p.isRestoring(now) { // One idle sandbox must not attract a burst.
		maxWarmth = wire.Warmth_WARMTH_USED
	}
	routes := f.listPermittedCells(p)
	f.candidates = f.candidates[:0]
	for _, cell := range routes {
		if cell.getFreeSlots() > 0 && cell.canRun(version) && !slices.Contains(p.refusedCells, cell.name) {
			next := candidate{cell: cell, weight: cell.getFreeSlots()}
			if !f.config.IgnoreCache {
				next.warmth = min(cell.warmth[placement.KeyOf(version.Manifest)], maxWarmth)
			}
			f.candidates = append(f.candidates, next)
		}
	}
	f.preferCandidates(func(cell *cellEstimate) bool { return !cell.summary.IsSilent })
	f.preferZonesWithinShare(p, now)
	for _, c := range f.candidates {
		warmest = max(warmest, c.warmth)
	}
	if len(f.candidates) == 0 {
		for _, cell := range routes {
			if mayBeFull {
				f.candidates = append(f.candidates, candidate{cell: cell, weight: cell.countEligibleSlots(p)})
			}
		}
		return f.sampleCandidate(wire.Warmth_WARMTH_COLD).cell
	}
	if warmest == wire.Warmth_WARMTH_COLD && !f.config.IgnoreCache && !p.isRestoring(now) {
		warmest = wire.Warmth_WARMTH_CACHED
		f.candidates[placement.FindHomeCell(version.Function, len(f.candidates), func(index int) (string, int) {
			return f.candidates[index].cell.name, int(f.candidates[index].cell.summary.HostCount)
		})].warmth = warmest
	}

	warm, other := f.sampleCandidate(warmest), f.sampleCandidate(wire.Warmth_WARMTH_COLD)
	// Warmth outweighs a gap of up to 1.
	gap := (warm.cell.getUtilization()-other.cell.getUtilization())/maxUtilizationGap + (warm.cell.getStartsPerHost()-other.cell.getStartsPerHost())/maxStartGap
	if gap > 1 || gap > 0 && warm.warmth == other.warmth {
		return other.cell
	}
	return warm.cell
}

// listPermittedCells leaves out the cells that have only excluded hosts, and would therefore use those, unless no
// other cell can run the version. A cell whose hosts are too small counts only if that is true of all.
func (f *Fleet) listPermittedCells(p *pool) []*cellEstimate {
	request := p.latest
	if len(request.ExcludedAddresses) == 0 {
		return f.routes
	}
	excludedSlots := map[string]uint32{}
	for _, host := range f.view.Hosts() {
		if !host.Draining && slices.Contains(request.ExcludedAddresses, host.Address) {
			excludedSlots[host.Cell] += host.Slots
		}
	}
	cells := preferCells(f.routes, func(cell *cellEstimate) bool { return cell.canRun(request.Version) })
	cells = preferCells(cells, func(cell *cellEstimate) bool { return !slices.Contains(p.smallCells, cell.name) })
	return preferCells(cells, func(cell *cellEstimate) bool { return cell.summary.Slots > excludedSlots[cell.name] })
}

// preferCells returns the cells for which isPreferred is true, or all if there are none.
func preferCells(cells []*cellEstimate, isPreferred func(*cellEstimate) bool) []*cellEstimate {
	if !slices.ContainsFunc(cells, isPreferred) {
		return cells
	}
	return slices.DeleteFunc(slices.Clone(cells), func(cell *cellEstimate) bool { return !isPreferred(cell) })
}

// sampleCandidate draws one of at least minWarmth by weight, or returns the zero value if there is none.
func (f *Fleet) sampleCandidate(minWarmth wire.Warmth) (drawn candidate) {
	totalWeight := 0
	for _, c := range f.candidates {
		if c.warmth >= minWarmth {
			totalWeight += c.weight
		}
	}
	remaining := f.config.Random.IntN(max(1, totalWeight))
	for _, c := range f.candidates {
		if c.warmth < minWarmth {
			continue
		}
		if remaining -= c.weight; remaining < 0 {
			return c
		}
	}
	return candidate{}
}
