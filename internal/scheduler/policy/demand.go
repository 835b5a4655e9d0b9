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

// demandTracker is what a placer has seen and reported of each function.
type demandTracker struct {
	functions   map[string]*trackedFunction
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
	return demandTracker{functions: make(map[string]*trackedFunction)}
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
	t, report := &f.demand, new(wire.FleetDemand)
	totals, loadCount := sumLoads(cells, now)
	delay = minDemandInterval + time.Duration(loadCount)*demandIntervalPerLoad
	isRefresh := now.Sub(t.refreshedAt) >= DemandRefreshInterval*9/10
	if isRefresh {
		t.refreshedAt = now
		maps.DeleteFunc(t.functions, func(name string, tracked *trackedFunction) bool {
			tracked.reportedVersion, tracked.reportedLoad = nil, 0
			return totals[name] == nil && now.Sub(tracked.requestedAt) >= DemandRefreshInterval
		})
	}

	sparse, isDue := new(wire.FunctionDemand), false
	for _, demand := range slices.SortedFunc(maps.Values(totals), func(a, b *wire.FunctionDemand) int {
		return cmp.Or(cmp.Compare(countSamples(b), countSamples(a)), cmp.Compare(a.Function, b.Function))
	}) {
		if math.Round(countSamples(demand)) < minHotLoad || len(report.Functions) == maxHotCount {
			sparse.BusyCount += demand.BusyCount
			sparse.StartRate += demand.StartRate
			continue
		}
		tracked := t.getFunction(demand.Function)
		if tracked.version != tracked.reportedVersion {
			demand.Version = tracked.version
		}
		isDue = isDue || demand.Version != nil || countSamples(demand) > tracked.reportedLoad*demandChangeRatio
		report.Functions = append(report.Functions, demand)
	}
	if !isDue {
		return nil, delay
	}
	for _, demand := range report.Functions {
		tracked := t.functions[demand.Function]
		tracked.reportedVersion, tracked.reportedLoad = tracked.version, countSamples(demand)
	}
	report.Functions = append(report.Functions, sparse)
	for _, cell := range cells {
		report.Slots += cell.summary.GetSlots()
	}
	return report, delay
}

// sumLoads also drops the loads that have decayed to nothing.
func sumLoads(cells []*CellEstimate, now time.Time) (totals map[string]*wire.FunctionDemand, loadCount int) {
	totals = make(map[string]*wire.FunctionDemand)
	for _, cell := range cells {
		loadCount += len(cell.loads)
		for function, load := range cell.loads {
			startRate := load.starts.getRate(now)
			if load.busyCount == 0 && load.residentSlots == 0 && startRate < minStartRate {
				delete(cell.loads, function)
				continue
			}
			if totals[function] == nil {
				totals[function] = &wire.FunctionDemand{Function: function}
			}
			totals[function].BusyCount += uint32(load.busyCount)
			totals[function].StartRate += float32(startRate)
		}
	}
	return totals, loadCount
}
