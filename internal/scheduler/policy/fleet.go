package policy

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/scheduler/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// cellAffinityCap is how much fuller than the other sample a cell may be and still win by warmth.
	cellAffinityCap = 0.25
	// While the summaries show no free slot, a few requests are still sent on, because a slot may have
	// been freed since. The rest are refused without a message.
	fullFleetProbeRate  = 1000
	fullFleetProbeBurst = 128
)

// CellEstimate is what a placer believes about one cell: one scheduler's last summary, corrected by
// the placer's own requests since. The zero value is a cell without hosts.
type CellEstimate struct {
	summary *wire.CellSummary
	warmth  map[placement.VersionKey]wire.Warmth
	// unansweredCount counts requests in flight, and placedCount placements newer than the summary.
	unansweredCount, placedCount int
}

// ApplySummary takes in the next summary of a session.
func (e *CellEstimate) ApplySummary(summary *wire.CellSummary) {
	if e.warmth == nil {
		e.warmth = make(map[placement.VersionKey]wire.Warmth)
	}
	for key, warmth := range summary.Warmth {
		if warmth == wire.Warmth_WARMTH_COLD {
			delete(e.warmth, key)
		} else {
			e.warmth[key] = warmth
		}
	}
	e.summary, e.placedCount = summary, 0
}

// RecordRequest counts a request that was sent to the cell.
func (e *CellEstimate) RecordRequest() { e.unansweredCount++ }

// RecordResponse counts the final response to a request.
func (e *CellEstimate) RecordResponse(response *wire.PlaceResponse) {
	e.unansweredCount--
	e.placedCount += countIf(response.Placement != nil)
}

// Name returns the cell's name, or "" before the first summary.
func (e *CellEstimate) Name() string { return e.summary.GetCell() }

// HostCount returns the number of hosts that have a session with the scheduler.
func (e *CellEstimate) HostCount() int { return int(e.summary.GetHostCount()) }

func (e *CellEstimate) getFreeSlots() int {
	return int(e.summary.GetFreeSlots()) - e.unansweredCount - e.placedCount
}

func (e *CellEstimate) getUtilization() float64 {
	return 1 - float64(e.getFreeSlots())/float64(max(1, e.summary.GetSlots()))
}

func (e *CellEstimate) isLimited(function string) bool {
	_, found := slices.BinarySearch(e.summary.GetLimitedFunctions(), function)
	return found
}

func (e *CellEstimate) canRun(v *wire.Version) bool {
	return slices.ContainsFunc(e.summary.GetCpuFeatures(), func(features uint64) bool { return placement.HasCPUFeatures(features, v) })
}

// getLoad returns the starts in progress on each host, plus the slot utilization.
func (e *CellEstimate) getLoad() float64 {
	return float64(int(e.summary.RestoringCount)+e.unansweredCount+e.placedCount)/float64(e.summary.HostCount) + e.getUtilization()
}

// Choice is a Fleet's decision: a cell to ask, or a refusal.
type Choice struct {
	Cell *CellEstimate

	RefusalReason string
	RetryAfter    time.Duration
}

// Fleet picks cells for one placer.
type Fleet struct {
	options Options
	random  *rand.Rand
	// Functions that hold their share have their own probe limit, so they cannot use up the others'.
	limitedProbes, otherProbes *rate.Limiter
	candidates                 []candidate // reused between calls
}

type candidate struct {
	cell *CellEstimate
	// weight is the cell's free slots.
	weight int
	warmth wire.Warmth
}

// NewFleet returns a fleet whose samples come from random.
func NewFleet(options Options, random *rand.Rand) *Fleet {
	return &Fleet{
		options:       options,
		random:        random,
		limitedProbes: rate.NewLimiter(fullFleetProbeRate, fullFleetProbeBurst),
		otherProbes:   rate.NewLimiter(fullFleetProbeRate, fullFleetProbeBurst),
	}
}

// ChooseCell samples two of cells: one among those where the version is warmest, and one among all.
// The warmer wins unless it is much fuller. A version that no cell holds is warmest in its home cell.
func (f *Fleet) ChooseCell(cells []*CellEstimate, request *wire.PlaceRequest, now time.Time) Choice {
	warmest := f.listCandidates(cells, request)
	if len(f.candidates) == 0 {
		return f.chooseInFullFleet(cells, request, now)
	}
	if warmest == wire.Warmth_WARMTH_COLD && !f.options.IgnoreCache {
		warmest = wire.Warmth_WARMTH_CACHED
		f.candidates[placement.FindHomeCell(request.Version.Function, len(f.candidates), func(index int) (string, int) {
			return f.candidates[index].cell.Name(), f.candidates[index].cell.HostCount()
		})].warmth = warmest
	}

	warm, other := f.sample(warmest), f.sample(wire.Warmth_WARMTH_COLD)
	if warm.warmth == other.warmth && other.cell.getLoad() < warm.cell.getLoad() || warm.cell.getLoad() > other.cell.getLoad()+1 ||
		warm.cell.getUtilization() > other.cell.getUtilization()+cellAffinityCap {
		return Choice{Cell: other.cell}
	}
	return Choice{Cell: warm.cell}
}

// listCandidates sets f.candidates to the cells with a slot for request, and returns their highest warmth.
func (f *Fleet) listCandidates(cells []*CellEstimate, request *wire.PlaceRequest) (warmest wire.Warmth) {
	key := placement.KeyOf(request.Version.Manifest)
	f.candidates = f.candidates[:0]
	for _, cell := range cells {
		next := candidate{cell: cell, weight: cell.getFreeSlots()}
		if !request.Accepted && cell.isLimited(request.Version.Function) {
			next.weight -= int(cell.summary.Headroom)
		}
		if next.weight <= 0 || !cell.canRun(request.Version) {
			continue
		}
		if !f.options.IgnoreCache {
			next.warmth = cell.warmth[key]
		}
		warmest = max(warmest, next.warmth)
		f.candidates = append(f.candidates, next)
	}
	return warmest
}

// sample draws a candidate of at least minWarmth, by weight.
func (f *Fleet) sample(minWarmth wire.Warmth) candidate {
	totalWeight := 0
	for _, c := range f.candidates {
		totalWeight += c.weight * countIf(c.warmth >= minWarmth)
	}
	remaining := f.random.IntN(totalWeight)
	return f.candidates[slices.IndexFunc(f.candidates, func(c candidate) bool {
		remaining -= c.weight * countIf(c.warmth >= minWarmth)
		return remaining < 0
	})]
}

func (f *Fleet) chooseInFullFleet(cells []*CellEstimate, request *wire.PlaceRequest, now time.Time) Choice {
	reason := ReasonNoScheduler
	f.candidates = f.candidates[:0]
	for _, cell := range cells {
		if cell.summary.GetSlots() == 0 {
			continue
		}
		reason = ReasonCPUFeatures
		if cell.canRun(request.Version) {
			f.candidates = append(f.candidates, candidate{cell: cell, weight: int(cell.summary.Slots)})
		}
	}
	if len(f.candidates) == 0 {
		return Choice{RefusalReason: reason, RetryAfter: 4 * minRetryAfter}
	}
	cell := f.sample(wire.Warmth_WARMTH_COLD).cell
	probes := f.otherProbes
	if cell.isLimited(request.Version.Function) {
		probes = f.limitedProbes
	}
	if request.Accepted || probes.AllowN(now, 1) {
		return Choice{Cell: cell}
	}
	return Choice{RefusalReason: ReasonNoSlot, RetryAfter: time.Duration(cell.summary.RetryAfterMs) * time.Millisecond}
}
