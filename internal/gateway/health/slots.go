package health

import "github.com/burst-runtime/burst/api"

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
	for _, count := range a.UnfinishedCounts {
		slots.Demand += count
	}
	slots.Needed = slots.Demand
	for function, count := range a.PrewarmSlots {
		slots.Prewarm += uint64(count)
		slots.Needed += uint64(count) - min(uint64(count), a.UnfinishedCounts[function])
	}
	return slots
}
