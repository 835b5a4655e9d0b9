package placement

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/decay"
	"github.com/burst-runtime/burst/internal/wire"
)

// A function's demand is a number of sandboxes: those restored within demandWindow, plus the average of the busy
// ones over it. A sandbox that keeps running counts as one from its start, while a short batch in reused sandboxes
// counts for little. Each planner measures it in its active cells and tells the others, so no cost grows with the cells.
const (
	demandWindow = time.Second
	// DemandRefreshInterval is how often a planner reports all of its demand.
	DemandRefreshInterval = time.Second
	// significantChange is the share by which a demand, or a set's size, must be off before anything is done.
	significantChange = 0.1
	// settlingTime follows a function's peak before that is recorded, so that the storage plans do not change
	// in mid-surge. It is also the window of the long-term average.
	settlingTime = 30 * time.Second
	// minCPUWeight is the CPU time of a run, in seconds, below which slots and not cores limit a host's share of a surge.
	minCPUWeight = 0.030
	// negligibleDemand is a restore of several windows ago.
	negligibleDemand = 0.01
)

// functionDemand is the demand of one function.
type functionDemand struct {
	isTracked bool
	// busyCount, averageBusy, restores and local cover this planner's active cells.
	busyCount, previousBusyCount int
	averageBusy, local           float64
	restores                     decay.Sum
	// reported is the value of local that the other planners have, and remote the sum of theirs.
	reported, remote float64

	// total covers the fleet, and longTermAverage is its average over settlingTime.
	total, longTermAverage float64
	// hostShare is the share of all hosts that the demand justifies.
	hostShare float64
	// cpuWeight is total times the CPU time of a run, and loadShare a hot function's part of the demand for slots and cores.
	cpuWeight, loadShare float64
	// peak is the highest total that the catalog lacks. It was reached at peakAt.
	peak   float64
	peakAt time.Time
}

// getSignificantDemand subtracts two standard deviations, so that chance alone forms no replica set.
func (d *functionDemand) getSignificantDemand() float64 { return max(0, d.total-2*math.Sqrt(d.total)) }

type demandTracker struct {
	// tracked lists the functions that have had demand lately. No step visits the others.
	tracked []*function
	// hot lists those with a hostShare.
	hot []*function
	// isSurging is set while functions with over twice their long-term demand justify a significant share of the hosts.
	isSurging    bool
	surgeBeganAt time.Time
	// areSetsOverlapping is set while the functions' shares of the hosts add up to significantly more than 1.
	areSetsOverlapping     bool
	byPeer                 map[string]map[*function]float64
	updatedAt, refreshedAt time.Time
}

func (t *demandTracker) track(f *function) {
	if !f.isTracked {
		f.isTracked, t.tracked = true, append(t.tracked, f)
	}
}

// addDemand reads now only if restoreCount is positive.
func (p *Planner) addDemand(f *function, busyChange int, restoreCount float64, now time.Time) {
	f.busyCount += busyChange
	if restoreCount > 0 {
		f.restores.Add(restoreCount, demandWindow, now)
	}
	p.demand.track(f)
	p.OnChange()
}

// updateDemand sets every hostShare.
func (p *Planner) updateDemand(now time.Time) {
	t := &p.demand
	getWeight := func(window time.Duration) float64 {
		return 1 - math.Exp(-now.Sub(t.updatedAt).Seconds()/window.Seconds())
	}
	busyWeight, longTermWeight := getWeight(demandWindow), getWeight(settlingTime)
	t.updatedAt = now
	fleetTotal, fleetCPUWeight := 0.0, 0.0
	t.tracked = slices.DeleteFunc(t.tracked, func(f *function) bool {
		// A change causes a step, so the previous values have held for almost all of the time since.
		f.averageBusy += busyWeight * (float64(f.previousBusyCount) - f.averageBusy)
		f.longTermAverage += longTermWeight * (f.total - f.longTermAverage)
		f.local, f.previousBusyCount = f.averageBusy+f.restores.GetSum(demandWindow, now), f.busyCount
		f.total = f.local + max(0, f.remote)
		f.cpuWeight = f.total * max(minCPUWeight, f.costs.estimateCPUTime())
		fleetTotal, fleetCPUWeight = fleetTotal+f.total, fleetCPUWeight+f.cpuWeight
		if f.total > f.peak && f.total > negligibleDemand && f.isHistoryStale(f.total) {
			f.peak, f.peakAt = f.total, now
		}
		return p.untrackIfIdle(f, now)
	})
	t.hot = t.hot[:0]
	// A function that needs cores and one that needs slots fit on the same hosts. The former gets its share of the CPU
	// time, and the latter more than its share of the sandboxes, by the factor by which the sets then overlap.
	surgingShare, overlap := 0.0, 0.0
	for _, f := range t.tracked {
		if f.loadShare = 0; f.total > 0 {
			f.loadShare = max(f.total/fleetTotal, f.cpuWeight/fleetCPUWeight)
			overlap += f.loadShare
		}
	}
	for _, f := range t.tracked {
		if f.hostShare = p.countWorthwhileHosts(f) / float64(max(1, p.fleetHostCount)); f.hostShare > 0 {
			f.hostShare, t.hot = min(f.hostShare, 1, max(overlap*f.total/fleetTotal, f.loadShare)), append(t.hot, f)
			f.loadShare /= overlap
		}
		surgingShare += f.hostShare * float64(countIf(f.total > max(minSurgeDemand, 2*f.longTermAverage)))
	}
	if !t.isSurging {
		t.surgeBeganAt = now
	}
	t.isSurging, t.areSetsOverlapping = surgingShare > significantChange, overlap > 1+significantChange
}

func (p *Planner) untrackIfIdle(f *function, now time.Time) bool {
	if f.next != nil && now.Sub(f.nextAt) > settlingTime {
		p.setNextVersion(f, nil, now)
	}
	if !f.isHistoryStale(f.peak) {
		f.peak = 0
	}
	if f.busyCount > 0 || max(f.total, f.longTermAverage, f.reported, f.peak) > negligibleDemand || f.next != nil {
		return false
	}
	if f.functionDemand = (functionDemand{}); f.version == nil && p.functions[f.name] == f {
		delete(p.functions, f.name)
	}
	return true
}

// isHistoryStale reports whether the catalog would learn anything from demand that changes a storage plan.
func (f *function) isHistoryStale(demand float64) bool {
	return f.version != nil && (demand > 2*f.storageWeight || !f.hasHomeCopies)
}

// ListHistory returns what the catalog should record, until UpdateFunctions shows that it has.
func (p *Planner) ListHistory(now time.Time) map[string]*wire.DemandHistory {
	records := make(map[string]*wire.DemandHistory)
	for _, f := range p.demand.tracked {
		if f.peak > 0 && f.version != nil && now.Sub(f.peakAt) >= settlingTime {
			records[f.name] = &wire.DemandHistory{PeakDemand: uint32(math.Ceil(f.peak)), RunVersionKey: KeyOf(f.version.Manifest)}
		}
	}
	return records
}

// TakeDemandReport returns what the other planners should learn after a Step, or nil.
func (p *Planner) TakeDemandReport(now time.Time) *wire.DemandReport {
	t := &p.demand
	report := &wire.DemandReport{IsComplete: now.Sub(t.refreshedAt) >= DemandRefreshInterval, Demands: make(map[string]float32)}
	// One message carries every function that is half due, so those that grow together cause no messages of their own.
	getChange := func(f *function) float64 { return math.Abs(f.local-f.reported) / (1 + 2*significantChange*f.reported) }
	hadDemand, isDue := false, slices.ContainsFunc(t.tracked, func(f *function) bool { return getChange(f) > 1 })
	for _, f := range t.tracked {
		if report.IsComplete {
			hadDemand, f.reported = hadDemand || f.reported > 0, 0
		}
		if f.local > negligibleDemand && report.IsComplete || isDue && getChange(f) > 0.5 {
			report.Demands[f.name], f.reported = float32(f.local), f.local
		}
	}
	if report.IsComplete {
		t.refreshedAt = now
	}
	if len(report.Demands) == 0 && !hadDemand {
		return nil
	}
	return report
}

// ApplyDemandReport takes in the report of another planner, which holds until its next or RetainPeers.
func (p *Planner) ApplyDemandReport(report *wire.DemandReport) {
	t := &p.demand
	if report.IsComplete {
		t.forgetPeer(report.Scheduler)
	}
	if t.byPeer[report.Scheduler] == nil {
		t.byPeer[report.Scheduler] = make(map[*function]float64)
	}
	demands := t.byPeer[report.Scheduler]
	for _, name := range slices.Sorted(maps.Keys(report.Demands)) {
		f, demand := p.getFunction(name), float64(report.Demands[name])
		f.remote, demands[f] = f.remote+demand-demands[f], demand
		t.track(f)
	}
	p.OnChange()
}

// RetainPeers forgets the demand of the planners that names does not list.
func (p *Planner) RetainPeers(names []string) {
	for name := range p.demand.byPeer {
		if !slices.Contains(names, name) {
			p.demand.forgetPeer(name)
		}
	}
}

func (t *demandTracker) forgetPeer(name string) {
	for f, demand := range t.byPeer[name] {
		f.remote = max(0, f.remote-demand)
	}
	delete(t.byPeer, name)
}
