package health

import (
	"cmp"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// AddSlotDemands adds those of one shard. A leader of the previous release reports only its unfinished invocations.
func (o *Observation) AddSlotDemands(shard *wire.ShardStatus) {
	if o.SlotDemands == nil {
		o.SlotDemands = map[string]*wire.SlotDemand{}
	}
	addDemand := func(function string, demand *wire.SlotDemand) {
		sum := cmp.Or(o.SlotDemands[function], &wire.SlotDemand{})
		sum.RunningCount, sum.WaitingCount = sum.RunningCount+demand.RunningCount, sum.WaitingCount+demand.WaitingCount
		sum.MaxConcurrency, o.SlotDemands[function] = max(sum.MaxConcurrency, demand.MaxConcurrency), sum
	}
	for function, demand := range shard.SlotDemands {
		addDemand(function, demand)
	}
	for function, count := range shard.UnfinishedCounts {
		if shard.SlotDemands[function] == nil {
			addDemand(function, &wire.SlotDemand{RunningCount: uint64(count)})
		}
	}
}

// countNeededSlots takes a demand that may be nil. Runs from before a lower cap exceed it.
func countNeededSlots(demand *wire.SlotDemand) uint64 {
	count := demand.GetRunningCount() + demand.GetWaitingCount()
	return max(demand.GetRunningCount(), min(count, cmp.Or(uint64(demand.GetMaxConcurrency()), count)))
}

// countSlots returns nil rather than a part of the need, which would make an autoscaler remove hosts during an outage.
// It counts a function once, because its invocations use its prewarmed sandboxes.
func (a *assessment) countSlots() *api.SlotCounts {
	if a.UnavailableShardCount > 0 || !a.HasCatalogLeader || a.IsMembershipUnknown {
		return nil
	}
	slots := &api.SlotCounts{}
	for _, host := range a.listServing(api.RoleHost) {
		slots.Total += uint64(host.Slots)
	}
	for _, demand := range a.SlotDemands {
		slots.Demand += countNeededSlots(demand)
	}
	slots.Needed = slots.Demand
	for function, count := range a.PrewarmSlots {
		slots.Prewarm += uint64(count)
		slots.Needed += uint64(count) - min(uint64(count), countNeededSlots(a.SlotDemands[function]))
	}
	return slots
}
