package policy

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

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
	warmth  map[VersionKey]wire.Warmth
	// unansweredCount counts requests in flight, and placedCount placements newer than the summary.
	unansweredCount, placedCount int
}

// ApplySummary takes in the next summary of a session.
func (e *CellEstimate) ApplySummary(summary *wire.CellSummary) {
	if e.warmth == nil {
		e.warmth = make(map[VersionKey]wire.Warmth)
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
	return slices.ContainsFunc(e.summary.GetCpuFeatures(), func(features uint64) bool { return HasCPUFeatures(features, v) })
}

// getLoad orders equally warm cells as estimateStartTime orders hosts.
func (e *CellEstimate) getLoad() float64 {
	queuedRestores := float64(int(e.summary.RestoringCount)+e.unansweredCount+e.placedCount) / float64(e.summary.HostCount)
	return e.getUtilization()*float64(fullHostPenalty) + queuedRestores*float64(restoreTime)
}

// Choice is a Fleet's decision: a cell to ask, or a refusal.
type Choice struct {
	Cell *CellEstimate
	// HintCell, if set, lost only because it lacks the version, and should be sent a DemandHint.
	HintCell *CellEstimate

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
	cell      *CellEstimate
	freeSlots int
	warmth    wire.Warmth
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

// ChooseCell samples two of cells, weighted by free slots: one among those where the version is
// warmest, and one among all. The warmer wins unless it is much fuller.
func (f *Fleet) ChooseCell(cells []*CellEstimate, request *wire.PlaceRequest, now time.Time) Choice {
	key := KeyOf(request.Version.Manifest)
	warmest := wire.Warmth_WARMTH_COLD
	f.candidates = f.candidates[:0]
	for _, cell := range cells {
		next := candidate{cell: cell, freeSlots: cell.getFreeSlots()}
		if !request.Accepted && cell.isLimited(request.Version.Function) {
			next.freeSlots -= int(cell.summary.Headroom)
		}
		if next.freeSlots <= 0 || !cell.canRun(request.Version) {
			continue
		}
		if !f.options.IgnoreCache {
			next.warmth = cell.warmth[key]
		}
		warmest = max(warmest, next.warmth)
		f.candidates = append(f.candidates, next)
	}
	if len(f.candidates) == 0 {
		return f.chooseInFullFleet(cells, request, now)
	}

	warm, other := f.sample(warmest), f.sample(wire.Warmth_WARMTH_COLD)
	switch {
	case warm.warmth == other.warmth && other.cell.getLoad() < warm.cell.getLoad(),
		warm.cell.getUtilization() > other.cell.getUtilization()+cellAffinityCap:
		return Choice{Cell: other.cell}
	case warm.warmth == wire.Warmth_WARMTH_CACHED && other.warmth == wire.Warmth_WARMTH_COLD:
		return Choice{Cell: warm.cell, HintCell: other.cell}
	default:
		return Choice{Cell: warm.cell}
	}
}

// sample draws a candidate of at least minWarmth, weighted by free slots.
func (f *Fleet) sample(minWarmth wire.Warmth) candidate {
	totalWeight := 0
	for _, c := range f.candidates {
		totalWeight += c.freeSlots * countIf(c.warmth >= minWarmth)
	}
	remaining := f.random.IntN(totalWeight)
	return f.candidates[slices.IndexFunc(f.candidates, func(c candidate) bool {
		remaining -= c.freeSlots * countIf(c.warmth >= minWarmth)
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
			f.candidates = append(f.candidates, candidate{cell: cell, freeSlots: int(cell.summary.Slots)})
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
