package policy

import (
	"math"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// startWindow is the window of every start rate in summaries and demand reports.
	startWindow = time.Second
	// minStartRate is the rate below which a function counts as starting nothing.
	minStartRate = 0.1
	// unfilledSlotWeight is what a free slot on a replica with no chunk counts for in a summary.
	unfilledSlotWeight = 0.1
)

// usage is a function's load in one cell, and what the placers have been told of it.
type usage struct {
	busyCount int
	starts    decayingCount
	// hasNewStarts is set if starts has grown since the last summary.
	hasNewStarts                                 bool
	summarizedBusyCount, summarizedResidentSlots int
}

func (u *usage) getSummarizedLoad(now time.Time) *wire.FunctionLoad {
	return &wire.FunctionLoad{
		BusyCount:         uint32(u.summarizedBusyCount),
		StartRate:         float32(u.starts.getRate(now)),
		ResidentFreeSlots: uint32(u.summarizedResidentSlots),
	}
}

func (u *usage) hasLoad(now time.Time) bool {
	return u != nil && (u.busyCount > 0 || u.starts.getRate(now) >= minStartRate)
}

func (u *usage) isInactive(now time.Time) bool {
	return !u.hasLoad(now) && u.summarizedBusyCount == 0 && u.summarizedResidentSlots == 0
}

func (c *Cell) getUsage(function string) *usage {
	if c.usages[function] == nil {
		c.usages[function] = &usage{starts: decayingCount{window: startWindow}}
	}
	return c.usages[function]
}

func (c *Cell) addBusy(function string, count int) {
	c.fairness.addBusy(function, count)
	if function != "" && count != 0 {
		c.getUsage(function).busyCount += count
	}
}

func (c *Cell) recordStart(function string, now time.Time) {
	u := c.getUsage(function)
	u.starts.add(1, now)
	u.hasNewStarts = true
	c.isSummaryUrgent = c.isSummaryUrgent || u.busyCount > 1 && u.busyCount >= 2*u.summarizedBusyCount
}

// takeChangedLoads returns the loads that differ from the last summary.
func (c *Cell) takeChangedLoads(now time.Time) (loads map[string]*wire.FunctionLoad) {
	for function := range c.sets {
		c.getUsage(function)
	}
	for function, u := range c.usages {
		residentSlots := c.sets[function].countResidentSlots()
		if !u.hasNewStarts && u.busyCount == u.summarizedBusyCount && residentSlots == u.summarizedResidentSlots {
			continue
		}
		if loads == nil {
			loads = make(map[string]*wire.FunctionLoad)
		}
		u.hasNewStarts, u.summarizedBusyCount, u.summarizedResidentSlots = false, u.busyCount, residentSlots
		loads[function] = u.getSummarizedLoad(now)
	}
	return loads
}

// countResidentSlots returns zero for a nil set, and for one whose function has become sparse.
func (s *replicaSet) countResidentSlots() int {
	if !s.isInDemand() {
		return 0
	}
	key, slots := KeyOf(s.version.Manifest), 0.0
	for _, r := range s.replicas {
		slots += float64(r.host.freeSlots()) * max(unfilledSlotWeight, 1-r.host.holdings[key].getMissingShare(s.version))
	}
	return int(math.Ceil(slots))
}
