package placement

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// The priors apply until a function has run: seconds for a start and for a handler, and the stall of a
	// first run as a share of the time to transfer the whole version.
	priorStartTime  = 0.010
	priorCPUTime    = 0.001
	priorStallShare = 0.25
	// maxSampleWeight is the number of runs over which a cost is averaged.
	maxSampleWeight = 32
	// localFaultShare is the cost of a fault that the disk serves, relative to one that leaves the host.
	localFaultShare = 0.1
	// installShare is the time to install a stored version, relative to the time to transfer it.
	installShare = 0.5
	// halvingRunCount is the number of runs whose faults halve those of the next on the same host.
	halvingRunCount = 16
	// remoteStallFactor weighs a wait for remote pages, each of which also takes the time of an owner and of two links.
	remoteStallFactor = 3
	// reservedHostFactor is the delay that opening a version causes to the sets of a host, in first runs.
	reservedHostFactor = 4

	// MaxShortRunTime is the longest run whose sandbox another one may wait for. One such run counts for shortRunLifetime.
	MaxShortRunTime, shortRunLifetime = 2 * time.Second, time.Minute
	// MaxStartWait is the time in which a host serves the limit of a wire.StartQueue. It is half of the promised start latency.
	MaxStartWait = 150 * time.Millisecond

	// cpuWindow is the time over which hosts measure their CPU load.
	cpuWindow = 100 * time.Millisecond
	// reportWindow smooths what hosts report. One sample of CPU load is mostly noise, and a run is reported before its stall.
	reportWindow = 500 * time.Millisecond
)

// costs are what hosts have measured of a function, in seconds on a host with a free core.
type costs struct {
	// start is a restore up to the handler's entry, cpu one invocation, and firstRun the first of a sandbox.
	start, cpu, firstRun movingAverage
	// unfinishedCPU is the CPU time of runs in progress. It stands for cpu until runs have ended.
	unfinishedCPU movingAverage
	// stall is the page faults of a first run on a host that has only the working set.
	stall movingAverage
	// shortRunAt is when a run within MaxShortRunTime was last reported.
	shortRunAt time.Time
	// needsWholeVersion is set once a host has had to fetch or install a whole version for a handler.
	needsWholeVersion bool
}

// movingAverage forgets old samples as new ones arrive, and not with time.
type movingAverage struct{ sum, weight float64 }

func (a *movingAverage) add(sum, weight float64) {
	a.sum, a.weight = a.sum+sum, a.weight+weight
	if a.weight > maxSampleWeight {
		a.sum, a.weight = a.sum*maxSampleWeight/a.weight, maxSampleWeight
	}
}

// getMean counts prior as one sample, until there are enough without it.
func (a *movingAverage) getMean(prior float64) float64 {
	priorWeight := 1 - a.weight/maxSampleWeight
	return (a.sum + prior*priorWeight) / (a.weight + priorWeight)
}

// versionCosts are the terms of the estimates for one version, in seconds.
// warmUp is what a first run takes beyond cpu.
// spillFactor is the factor by which unfinished runs raise start+cpu.
type versionCosts struct{ start, cpu, warmUp, stall, opening, transfer, spillFactor float64 }

func (p *Planner) getCosts(f *function, descriptor *wire.Version) versionCosts {
	start, transfer := f.costs.start.getMean(priorStartTime), p.getTransferTime(descriptor.StoredBytes)
	cpu := f.costs.estimateCPUTime()
	return versionCosts{
		start: start, cpu: cpu, warmUp: max(0, f.costs.firstRun.getMean(cpu)-cpu), stall: f.costs.stall.getMean(priorStallShare * transfer),
		opening: start + p.getTransferTime(descriptor.WorkingSetBytes), transfer: transfer,
		spillFactor: max(1, (start+cpu)/(start+f.costs.cpu.getMean(priorCPUTime))),
	}
}

func (c *costs) estimateCPUTime() float64 {
	return c.cpu.getMean(c.unfinishedCPU.getMean(priorCPUTime))
}

// GetCPUTime returns the mean seconds of CPU that function's recent finished runs have taken, in fresh sandboxes too.
func (c *Cell) GetCPUTime(function string) float64 {
	if f := c.planner.functions[function]; f != nil {
		return f.costs.cpu.getMean(priorCPUTime)
	}
	return priorCPUTime
}

func (v *Version) hasShortRuns(now time.Time) bool {
	return v.function != nil && now.Sub(v.function.costs.shortRunAt) < shortRunLifetime
}

// GetFirstRunCPUTime is the value of wire.Reservation.FirstRunCpuUs.
func (v *Version) GetFirstRunCPUTime(now time.Time) time.Duration {
	if !v.hasShortRuns(now) {
		return 0
	}
	firstRun := &v.function.costs.firstRun
	return time.Duration(firstRun.sum / max(1, firstRun.weight) * float64(time.Second))
}

func (h *holding) getMissingShare() float64 { return 1 - float64(h.storedPermille)/1000 }

func (h *holding) getUninstalledShare() float64 {
	return float64(max(0, h.storedPermille-h.installedPermille)) / 1000
}

// getExposure returns the share of a first run's stall that the next run has. While the version is awaited, the
// earlier runs still wait too, and counting them would draw more starts to the wait.
func (h *holding) getExposure() float64 {
	finishedCount := h.runCount * countIf(!h.usage.GetIsAwaited())
	return (h.getMissingShare() + localFaultShare*h.getUninstalledShare()) / (1 + float64(finishedCount)/halvingRunCount)
}

// recordUsage learns from the growth of a version's totals on the host. held is the state in which that occurred.
func (h *Host) recordUsage(v *Version, held *holding, usage *wire.VersionUsage, now time.Time) {
	f, previous := v.function, held.usage
	if f == nil || usage == nil {
		return
	}
	if usage.RunCount < previous.GetRunCount() || usage.RestoreCount < previous.GetRestoreCount() {
		previous = nil
	}
	subtract := func(get func(*wire.VersionUsage) uint64) float64 {
		return max(0, float64(get(usage))-float64(get(previous)))
	}
	const secondsPerMicrosecond = 1e-6
	f.costs.start.add(secondsPerMicrosecond*subtract((*wire.VersionUsage).GetStartUs), subtract((*wire.VersionUsage).GetStartCount))
	f.costs.cpu.add(secondsPerMicrosecond*subtract((*wire.VersionUsage).GetCpuUs), subtract((*wire.VersionUsage).GetEndedCount))
	f.costs.firstRun.add(secondsPerMicrosecond*subtract((*wire.VersionUsage).GetFirstRunCpuUs), subtract((*wire.VersionUsage).GetFirstRunCount))
	if subtract((*wire.VersionUsage).GetShortRunCount) > 0 {
		f.costs.shortRunAt = now
	}

	f.costs.needsWholeVersion = f.costs.needsWholeVersion || usage.IsAwaited

	runCount := subtract((*wire.VersionUsage).GetRunCount)
	settledCount := held.unsettledRuns.Add(runCount, reportWindow, now)
	// This is a least-squares fit of stall to exposure, so a host that has the version says little about one that does not.
	exposure, stall := held.getExposure(), secondsPerMicrosecond*subtract((*wire.VersionUsage).GetStallUs)
	held.recentStall.Add(stall, reportWindow, now)
	h.localStall.Add(stall*(1-held.getMissingShare()), cpuWindow, now)
	f.costs.stall.add(exposure*stall/h.getSlowdown(now), exposure*exposure*settledCount)

	p := h.cell.planner
	h.cell.recentStall.Add(runCount*exposure*p.getCosts(f, v.descriptor).stall, cpuWindow, now)
	if restoreCount := subtract((*wire.VersionUsage).GetRestoreCount); restoreCount > 0 && h.cell.isActive {
		p.addDemand(f, 0, restoreCount, now)
	}
}

// recordLoad compares the reported CPU load with the work that was placed. The difference is other processes,
// long handlers and the error of the costs.
func (h *Host) recordLoad(now time.Time) {
	unexplained := float64(h.Load.CpuLoad) - h.placedWork.GetRate(cpuWindow, now)
	h.loadLag.Add(unexplained-h.unexplainedLoad, reportWindow, now)
	h.unexplainedLoad = unexplained
}

// getSlowdown returns the factor by which the host's load stretches further work. Placements count at once, and
// not only when the host has measured them, so a batch does not go to the one host that last looked idle.
func (h *Host) getSlowdown(now time.Time) float64 { return h.estimateSlowdown(h.awaitingCount, now) }

// estimateSlowdown is getSlowdown with awaitingCount runs that wait for a fill.
func (h *Host) estimateSlowdown(awaitingCount int, now time.Time) float64 {
	load := max(0, h.unexplainedLoad-h.loadLag.GetSum(reportWindow, now)) + h.placedWork.GetRate(cpuWindow, now)
	// Threads that wait for the disk or for a fill use no CPU, but further ones queue behind them.
	load += float64(h.CountRestores()+awaitingCount) + h.localStall.GetRate(cpuWindow, now)
	coreCount := float64(max(1, h.Load.GetCoreCount()))
	// The second term is processor sharing. The first is the chance of a wait while cores are free on average.
	return max(1+load*load/(coreCount*(coreCount+load)), (load+1)/coreCount) / h.getSpeed()
}

func (h *Host) getFreeSlots() int {
	return max(0, int(h.Member.Slots)-int(h.Load.GetBusyCount())-h.pendingCount)
}

func (h *Host) getUtilization() float64 {
	return 1 - float64(h.getFreeSlots())/float64(max(1, h.Member.Slots))
}

// estimateCost returns the seconds of delay that one more invocation of v on h adds, to itself and to others,
// and the seconds of work that it brings.
func (h *Host) estimateCost(v *Version, costs *versionCosts, set *replicaSet, now time.Time) (cost, work float64) {
	held := v.getHolding(h)
	if h.cell.planner.options.IgnoreCache {
		return h.getUtilization(), 0
	}
	stall := costs.stall * held.getExposure()
	remoteStall := min(stall, costs.stall*held.getMissingShare())
	localStall := stall - remoteStall
	// Such a run waits for the fill, however many have run before. The shares are weighted by use, so more bytes remain than they say.
	installTime := 0.0
	if v.function.costs.needsWholeVersion {
		remoteStall = max(remoteStall, costs.transfer*math.Sqrt(held.getMissingShare()))
		installTime = installShare * costs.transfer * held.getUninstalledShare()
	}
	work = costs.cpu + stall
	cost = costs.cpu + localStall
	// Short runs of which none has ended here will probably wait for pages as long as they have lately. Each further one would
	// take a fresh sandbox for that time, and all would need a CPU at once afterwards.
	if held.busyCount > 0 && held.usage.GetEndedCount() == 0 && held.installedPermille < filledPermille && v.hasShortRuns(now) {
		cost += held.recentStall.GetSum(reportWindow, now)
	}
	if held.getFreeIdleCount() == 0 {
		work += costs.start
		// A full host leaves later starts no choice, and its crash repeats all of its runs at once.
		cost += costs.start + costs.warmUp + (costs.start+costs.cpu)*h.getUtilization()
	}
	switch {
	case held.isOpen():
	case held.isOpening():
		cost += costs.opening / 2
	case slices.Contains(h.sets, set):
		cost += costs.opening
	case set == nil && held.isStored():
		cost += costs.opening
	default:
		// No plan needs these pages here, so their bytes and memory count as much as the wait for them.
		// The backlog of a cold surge drains sooner than a second fill ends, so its unfinished runs must not make starts spill.
		cost += 2*costs.opening + stall + (costs.opening+localStall+remoteStallFactor*remoteStall*costs.spillFactor)*reservedHostFactor*h.getReservedShare()
	}
	// Under processor sharing, an arrival that is slowed by a factor adds the square of it to the total delay.
	// A wait for remote pages or for a fill delays no other thread, and the runs that share it do not prolong it.
	slowdown := h.getSlowdown(now)
	waitSlowdown := slowdown
	if h.awaitingCount > 0 {
		waitSlowdown = h.estimateSlowdown(0, now)
	}
	cost = cost*slowdown*slowdown + h.GetStartWait(v.key)*MaxStartWait.Seconds()
	return cost + remoteStall*(waitSlowdown+remoteStallFactor-1) + installTime*waitSlowdown + h.getFetchLag(now)*held.getMissingShare(), work
}

// LacksCPUForFill reports whether a run of v would make a saturated host fetch or install all of v outside the plan, although v runs
// elsewhere. That takes seconds of CPU time from the host's other runs. Runs that await a fill are not yet in the reported queue.
func (h *Host) LacksCPUForFill(v *Version) bool {
	if !v.function.costs.needsWholeVersion || v.busyCount == 0 || h.awaitingCount == 0 && h.Load.GetCpuQueueLength() == 0 {
		return false
	}
	held := v.getHolding(h)
	return !held.isOpen() && !held.isOpening() && !slices.Contains(h.sets, v.cell.sets[v.function])
}

// Candidate is a type that embeds *Host.
type Candidate interface{ getHost() *Host }

func (h *Host) getHost() *Host { return h }

// ChooseHosts yields, for one invocation of v after another, the host of the lowest cost among those that
// isAllowed accepts, and whether it needs a restore there. Each is pending until ReleasePending. The sequence
// ends when no host is allowed, or at the first that isWorthwhile rejects, unless that is nil. isAllowed is asked
// again only about the host that was yielded last.
func ChooseHosts[H Candidate](v *Version, hosts []H, isAllowed, isWorthwhile func(H) bool, now time.Time) iter.Seq2[H, bool] {
	type option struct {
		host       H
		cost, work float64
	}
	return func(yield func(H, bool) bool) {
		c := v.cell
		costs, set := c.planner.getCosts(v.function, v.descriptor), c.sets[v.function]
		var buffer [64]option
		options := buffer[:0]
		addOption := func(host H) {
			if isAllowed(host) {
				cost, work := host.getHost().estimateCost(v, &costs, set, now)
				options = append(options, option{host, cost, work})
			}
		}
		c.scanStart++
		for offset := range hosts {
			addOption(hosts[(c.scanStart+offset)%len(hosts)])
		}
		for len(options) > 0 {
			bestIndex := 0
			for index := range options {
				if options[index].cost < options[bestIndex].cost {
					bestIndex = index
				}
			}
			best, isRestore := options[bestIndex], false
			if isWorthwhile != nil && !isWorthwhile(best.host) {
				return
			}
			h := best.host.getHost()
			// One invocation keeps at most one thread running for the whole window.
			h.placedWork.Add(min(best.work, cpuWindow.Seconds()), cpuWindow, now)
			h.updateHolding(v, func(held *holding) {
				isRestore = held.getFreeIdleCount() == 0
				held.pendingCount++
				held.pendingReuseCount += countIf(!isRestore)
			})
			if !yield(best.host, isRestore) {
				return
			}
			options = slices.Delete(options, bestIndex, bestIndex+1)
			addOption(best.host)
		}
	}
}
