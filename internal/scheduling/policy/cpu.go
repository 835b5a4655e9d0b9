package policy

import (
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// A host whose CPUs are saturated reports the runs that compete for them. Arrivals are refused once that queue would take
// MaxCPUBacklog, counting the calls that they will make. Calls and accepted work are never refused for CPU, so orders in
// progress finish first. See journal/cpu-overload.md.
const (
	// MaxCPUBacklog is half of the promised start latency.
	MaxCPUBacklog = 150 * time.Millisecond
	// The least queue admits long runs. The greatest applies to cheap ones, unless the host's throughput allows more.
	minCPUQueuePerCore, maxCPUQueuePerCore = 3, 16
	// callerCostFactor shortens the queue for an order, which waits in it again for each call and each answer.
	callerCostFactor = 2
	// For paceDuration after a refusal, a costly function gets paceFactor times the rate that would fill the CPUs, judged by its
	// rate in paceWindow. Most of its work comes after the hosts' next reports, so it would otherwise be admitted in waves.
	paceDuration, paceWindow, paceFactor = time.Second, 400 * time.Millisecond, 1.1
	// minPaceUtilization bounds the growth of that rate on idle hosts.
	minPaceUtilization = 0.25
)

// cpuCharge is what an arrival brings, with one call of every function that it can reach.
type cpuCharge struct {
	runCount int
	// queuePerCore is the number of such arrivals that a core works off in MaxCPUBacklog.
	queuePerCore float64
	// cell is the sum over all hosts, because calls can run on any. It is set only if runCount exceeds 1.
	cell cpuQueue
	// calleeStartWait is the result of sumStartWaits.
	calleeStartWait float64
	// utilization is the share of the cell's CPUs that is in use, or 1 if threads wait.
	utilization float64
	version     *placement.Version
	coreCount   int
	// isExempt caches isExemptFromCPULimit.
	isExempt *bool
}

// cpuQueue counts runs.
type cpuQueue struct {
	length, creditCount int
	limit               float64
}

func (c *Cell) getCPUCharge(version *wire.Version) (charge cpuCharge) {
	reached, seconds := []*wire.Version{version}, 0.0
	for index := 0; index < len(reached); index++ {
		seconds += c.placement.GetCPUTime(reached[index].Function)
		for _, name := range reached[index].GetConfig().GetAllowInvoke() {
			if callee := c.placement.GetCurrentVersion(name); callee != nil && name != version.Function && !slices.Contains(reached, callee) {
				reached = append(reached, callee)
			}
		}
	}
	if len(reached) > 1 {
		seconds *= callerCostFactor
	}
	charge.runCount, charge.queuePerCore = len(reached), min(max(MaxCPUBacklog.Seconds()/seconds, minCPUQueuePerCore), maxCPUQueuePerCore)
	charge.version, charge.calleeStartWait = c.placement.GetVersion(version), c.sumStartWaits(reached[1:])
	var load, coreCount float64
	for _, h := range c.hosts {
		load, coreCount = load+float64(h.Load.GetCpuLoad()), coreCount+float64(h.Load.GetCoreCount())
		if charge.runCount > 1 && h.getCapacity().slots > 0 {
			queue := charge.getHostQueue(h)
			charge.cell = cpuQueue{charge.cell.length + queue.length, charge.cell.creditCount + queue.creditCount, charge.cell.limit + queue.limit}
		}
	}
	charge.utilization, charge.coreCount = min(1, load/max(1, coreCount)), int(coreCount)
	return charge
}

func (c *cpuCharge) getHostQueue(h *Host) cpuQueue {
	limit := max(c.queuePerCore*float64(h.Load.GetCoreCount()), float64(h.Load.GetCpuQueueLimit())/float64(c.runCount))
	if c.runCount > 1 { // The credits of its calls are a part of runCount.
		return cpuQueue{int(h.Load.GetCpuQueueLength()), h.GetPendingCount(c.version), limit}
	}
	return cpuQueue{int(h.Load.GetCpuQueueLength()), h.creditCount, limit}
}

func (g *grant) isLimitedByCPU() bool { return !math.IsInf(g.cpuFactor, 1) }

func (g *grant) isShortOfCPU(h *Host) bool {
	return g.isLimitedByCPU() && (g.hasFullStartQueue(h) || g.hasFullCPUQueue(h) || h.LacksCPUForFill(g.cpuCharge.version) || g.exceedsPace()) &&
		!g.isExemptFromCPULimit()
}

func (g *grant) hasFullCPUQueue(h *Host) bool {
	queue := g.cpuCharge.cell
	if queue.creditCount += len(g.answer.Credits); g.cpuCharge.runCount == 1 {
		queue = g.cpuCharge.getHostQueue(h)
	}
	// A short queue says nothing about how many starts the host could take at once.
	isLong := 2*float64(queue.length) > queue.limit
	return isLong && float64(queue.length+queue.creditCount*g.cpuCharge.runCount) >= g.cpuFactor*queue.limit
}

func (g *grant) exceedsPace() bool {
	f := g.function
	if !g.now.Before(f.pacedUntil) {
		return false
	}
	maxRate := paceFactor * f.paceGranted.GetRate(paceWindow, g.now) / max(minPaceUtilization, g.cpuCharge.utilization)
	return f.recentlyGranted.GetSum(rateWindow, g.now)+float64(len(g.answer.Credits)) >= 1+maxRate*rateWindow.Seconds()
}

// startPacing follows a refusal for CPU. One that only the pace has caused does not prolong it.
func (g *grant) startPacing() {
	if g.cpuCharge.queuePerCore < maxCPUQueuePerCore && !isQueuedEvent(g.request) && slices.ContainsFunc(g.hosts, g.hasFullCPUQueue) {
		g.function.pacedUntil = g.now.Add(paceDuration)
	}
}
