package coordinator

import (
	"sort"

	"github.com/burst-runtime/burst/internal/wire"
)

// describeSlotDemands has an entry for each function with an unfinished invocation. Of the events, it counts those that are due
// among the first that the leader has read.
func (c *Coordinator) describeSlotDemands() map[string]*wire.SlotDemand {
	demands := map[string]*wire.SlotDemand{}
	getDemand := func(function string) *wire.SlotDemand {
		if demands[function] == nil {
			demands[function] = &wire.SlotDemand{MaxConcurrency: c.config.Ledger.GetVersion(function).GetConfig().GetMaxConcurrency()}
		}
		return demands[function]
	}
	for key, inv := range c.invocations {
		switch demand := getDemand(key.Function); inv.state {
		case stateRunning, statePromoting:
			demand.RunningCount++
		case stateQueued, stateStarting, stateMoving, stateSelected:
			demand.WaitingCount++
		default:
		}
	}
	nowUnixNs := c.env.GetClusterTime().UnixNano()
	for _, p := range c.partitions {
		if !c.isCancelled(p) && len(p.head) > 0 {
			getDemand(p.Function).WaitingCount += uint64(c.countDueRecords(p, nowUnixNs))
		}
	}
	for function, demand := range demands {
		if c.config.Ledger.IsPaused(function) {
			demand.WaitingCount = 0
		}
	}
	return demands
}

// countDueRecords leaves out those that are selected or being promoted.
func (c *Coordinator) countDueRecords(p *partition, nowUnixNs int64) int {
	if p.Class == backlogRequest {
		recordCount, _ := c.config.Ledger.MeasureBacklog(p.Function, backlogRequest)
		return max(0, int(recordCount)-len(p.selected)-len(p.promoting))
	}
	return sort.Search(len(p.head), func(index int) bool { return p.head[index].DueUnixNs > nowUnixNs })
}
