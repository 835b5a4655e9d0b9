package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// DemandRefreshInterval is how often a placer repeats a demand that has not changed.
	DemandRefreshInterval = time.Second
	// A placer sums the loads no more often than every minDemandInterval plus demandIntervalPerLoad for
	// each load, so that neither its messages nor its CPU time grow with a burst or with the fleet.
	minDemandInterval     = 5 * time.Millisecond
	demandIntervalPerLoad = 80 * time.Microsecond
	// demandChangeRatio is the growth that is reported before the next refresh.
	demandChangeRatio = 1.1

	// minHotLoad is the number of running sandboxes, or of restores per second, that earns a replica set.
	minHotLoad = 3
	// maxHotCount bounds the size of a report.
	maxHotCount = 1024
)

// loadEstimate is a function's load in one cell, as last summarized.
type loadEstimate struct {
	busyCount, residentSlots int
	starts                   decayingCount
}

func newLoadEstimate(load *wire.FunctionLoad, now time.Time) loadEstimate {
	return loadEstimate{
		busyCount:     int(load.BusyCount),
		residentSlots: int(load.ResidentFreeSlots),
		starts:        decayingCount{window: startWindow, count: float64(load.StartRate) * startWindow.Seconds(), updatedAt: now},
	}
}

// totalLoad is a sum of loads.
type totalLoad struct {
	busyCount int
	startRate float64
}

func (l totalLoad) add(other totalLoad) totalLoad {
	return totalLoad{l.busyCount + other.busyCount, l.startRate + other.startRate}
}

func (l totalLoad) toDemand(function string) *wire.FunctionDemand {
	return &wire.FunctionDemand{Function: function, BusyCount: uint32(l.busyCount), StartRate: float32(l.startRate)}
}

// demandTracker is what a placer has seen and reported of each function.
type demandTracker struct {
	functions   map[string]*trackedFunction
	totals      map[string]totalLoad // reused between calls
	refreshedAt time.Time
}

type trackedFunction struct {
	version     *wire.Version
	requestedAt time.Time
	// reportedVersion and reportedLoad are zero unless the last report listed the function.
	reportedVersion *wire.Version
	reportedLoad    float64
}

func newDemandTracker() demandTracker {
	return demandTracker{functions: make(map[string]*trackedFunction), totals: make(map[string]totalLoad)}
}

func (t *demandTracker) getFunction(name string) *trackedFunction {
	if t.functions[name] == nil {
		t.functions[name] = new(trackedFunction)
	}
	return t.functions[name]
}

func (t *demandTracker) recordVersion(descriptor *wire.Version, now time.Time) {
	tracked := t.getFunction(descriptor.Function)
	if tracked.requestedAt = now; tracked.version == nil || descriptor.Generation > tracked.version.Generation {
		tracked.version = descriptor
	}
}

// countSamples returns the number of invocations from which demand was measured.
func countSamples(demand *wire.FunctionDemand) float64 {
	return max(float64(demand.BusyCount), float64(demand.StartRate)*startWindow.Seconds())
}

// TakeDemand returns the sum of the loads of cells, without its Cells field, or nil if no report is
// due. The caller repeats it when a summary lists a load, but not within delay, and every DemandRefreshInterval.
func (f *Fleet) TakeDemand(cells []*CellEstimate, now time.Time) (_ *wire.FleetDemand, delay time.Duration) {
	t := &f.demand
	delay = minDemandInterval + time.Duration(t.sumLoads(cells, now))*demandIntervalPerLoad
	if now.Sub(t.refreshedAt) >= DemandRefreshInterval*9/10 {
		t.refreshedAt = now
		maps.DeleteFunc(t.functions, func(name string, tracked *trackedFunction) bool {
			tracked.reportedVersion, tracked.reportedLoad = nil, 0
			return t.totals[name] == (totalLoad{}) && now.Sub(tracked.requestedAt) >= DemandRefreshInterval
		})
	}
	hot, sparse := t.splitTotals()
	if !slices.ContainsFunc(hot, t.isDue) {
		return nil, delay
	}
	for _, demand := range hot {
		tracked := t.getFunction(demand.Function)
		if tracked.version != tracked.reportedVersion {
			demand.Version = tracked.version
		}
		tracked.reportedVersion, tracked.reportedLoad = tracked.version, countSamples(demand)
	}
	report := &wire.FleetDemand{Functions: append(hot, sparse)}
	for _, cell := range cells {
		report.Slots += cell.summary.GetSlots()
	}
	return report, delay
}

func (t *demandTracker) isDue(demand *wire.FunctionDemand) bool {
	tracked := t.getFunction(demand.Function)
	return tracked.version != tracked.reportedVersion || countSamples(demand) > tracked.reportedLoad*demandChangeRatio
}

// sumLoads sets t.totals, drops the loads that have decayed to nothing, and returns the number of loads read.
func (t *demandTracker) sumLoads(cells []*CellEstimate, now time.Time) (loadCount int) {
	clear(t.totals)
	for _, cell := range cells {
		loadCount += len(cell.loads)
		for function, load := range cell.loads {
			startRate := load.starts.getRate(now)
			if load.busyCount == 0 && load.residentSlots == 0 && startRate < minStartRate {
				delete(cell.loads, function)
				continue
			}
			t.totals[function] = t.totals[function].add(totalLoad{load.busyCount, startRate})
		}
	}
	return loadCount
}

// splitTotals returns the functions that earn a replica set, the busiest first, and the sum of the others.
func (t *demandTracker) splitTotals() (hot []*wire.FunctionDemand, sparse *wire.FunctionDemand) {
	var sparseTotal totalLoad
	for function, total := range t.totals {
		if total.busyCount >= minHotLoad || math.Round(total.startRate) >= minHotLoad {
			hot = append(hot, total.toDemand(function))
		} else {
			sparseTotal = sparseTotal.add(total)
		}
	}
	slices.SortFunc(hot, func(a, b *wire.FunctionDemand) int {
		return cmp.Or(cmp.Compare(countSamples(b), countSamples(a)), cmp.Compare(a.Function, b.Function))
	})
	hotCount := min(len(hot), maxHotCount)
	for _, excess := range hot[hotCount:] {
		sparseTotal = sparseTotal.add(t.totals[excess.Function])
	}
	return hot[:hotCount], sparseTotal.toDemand("")
}
