package replication

import (
	"cmp"
	"slices"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// The numbers of replicas of a group in a cluster with at least that many stores.
const (
	replicaCount = 3
	// controlReplicaCount keeps the catalog and the directory available with one store down and another
	// restarted. They are needed to remove the first.
	controlReplicaCount = 5
)

// getReplicaCount returns how many replicas a group should have.
func getReplicaCount(groupID uint32) int {
	if groupID == router.CatalogGroup || groupID == router.DirectoryGroup {
		return controlReplicaCount
	}
	return replicaCount
}

// listGroupIDs returns the shards, then the catalog and the directory group.
func listGroupIDs(shardCount uint32) []uint32 {
	var ids []uint32
	for shard := range shardCount {
		ids = append(ids, shard+1)
	}
	return append(ids, router.CatalogGroup, router.DirectoryGroup)
}

// planPlacements spreads replicas and leaders as evenly over storeIDs as zones allows, and moves few of those in previous.
// It is deterministic.
func planPlacements(previous map[uint32]*wire.GroupPlacement, shardCount uint32, storeIDs []uint64, zones storeZones) map[uint32]*wire.GroupPlacement {
	groupIDs := listGroupIDs(shardCount)
	groups, sizes := make([][]uint64, len(groupIDs)), make([]int, len(groupIDs))
	for i, groupID := range groupIDs {
		old := previous[groupID].GetStoreIds()
		sizes[i] = zones.getGroupSize(groupID, storeIDs)
		groups[i] = zones.selectReplicas(subtract(old, subtract(old, storeIDs)), sizes[i])
	}
	// Shards carry the load and the data, so the other two groups must not distort their balance.
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	balanceReplicas(groups[:shardCount], sizes[:shardCount], storeIDs, zones, replicaCounts)
	balanceReplicas(groups[shardCount:], sizes[shardCount:], storeIDs, zones, replicaCounts)
	balanceLeaders(groups[:shardCount], leaderCounts)
	balanceLeaders(groups[shardCount:], leaderCounts)
	balanceSuccessors(groups)
	placements := map[uint32]*wire.GroupPlacement{}
	for i, groupID := range groupIDs {
		placements[groupID] = &wire.GroupPlacement{StoreIds: groups[i]}
	}
	return placements
}

func compareBy(counts map[uint64]int) func(a, b uint64) int {
	return func(a, b uint64) int { return cmp.Compare(counts[a], counts[b]) }
}

// balanceReplicas fills every group to its size, then moves replicas until no move that zones allows improves the balance.
// Without zones, the stores' counts then differ by at most one. counts holds the replicas of other groups by store, and receives those of groups.
func balanceReplicas(groups [][]uint64, sizes []int, storeIDs []uint64, zones storeZones, counts map[uint64]int) {
	for _, id := range slices.Concat(groups...) {
		counts[id]++
	}
	for i := range groups {
		for len(groups[i]) < sizes[i] {
			candidates := slices.DeleteFunc(slices.Clone(storeIDs), func(id uint64) bool { return !zones.canJoin(groups[i], id, sizes[i]) })
			id := slices.MinFunc(candidates, compareBy(counts))
			groups[i] = append(groups[i], id)
			counts[id]++
		}
	}
	nextIndex := 0
	moveReplica := func(source, target uint64) bool {
		for range groups {
			group := groups[nextIndex%len(groups)]
			nextIndex++
			if index := slices.Index(group, source); index >= 0 && zones.canJoin(subtract(group, []uint64{source}), target, len(group)) {
				group[index] = target
				counts[source]--
				counts[target]++
				return true
			}
		}
		return false
	}
	for isChanged := true; isChanged; {
		sources := slices.SortedStableFunc(slices.Values(storeIDs), func(a, b uint64) int { return cmp.Compare(counts[b], counts[a]) })
		targets := slices.SortedStableFunc(slices.Values(storeIDs), compareBy(counts))
		isChanged = slices.ContainsFunc(sources, func(source uint64) bool {
			return slices.ContainsFunc(targets, func(target uint64) bool { return counts[source]-counts[target] > 1 && moveReplica(source, target) })
		})
	}
}

// balanceLeaders changes the first store of groups until no single change improves the balance.
// counts holds the leaders of other groups by store, and receives those of groups.
func balanceLeaders(groups [][]uint64, counts map[uint64]int) {
	for _, group := range groups {
		counts[group[0]]++
	}
	for isChanged := true; isChanged; {
		isChanged = false
		for _, group := range groups {
			if id := slices.MinFunc(group, compareBy(counts)); counts[id]+1 < counts[group[0]] {
				counts[group[0]]--
				counts[id]++
				group[slices.Index(group, id)], group[0] = group[0], id
				isChanged = true
			}
		}
	}
}

// balanceSuccessors orders the followers so that the groups of a failed leader go to different stores.
func balanceSuccessors(groups [][]uint64) {
	countsByLeader := map[uint64]map[uint64]int{}
	for _, group := range groups {
		if len(group) < replicaCount {
			continue
		}
		if countsByLeader[group[0]] == nil {
			countsByLeader[group[0]] = map[uint64]int{}
		}
		counts := countsByLeader[group[0]]
		slices.SortStableFunc(group[1:], compareBy(counts))
		counts[group[1]]++
	}
}
