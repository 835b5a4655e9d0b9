package replication

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestPlacementStaysBalancedAndStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount := rapid.Uint32Range(1, 64).Draw(t, "shardCount")
		var placements map[uint32]*wire.GroupPlacement
		for range 4 {
			storeIDs := rapid.SliceOfNDistinct(rapid.Uint64Range(1, 12), 1, 9, rapid.ID).Draw(t, "storeIDs")
			placements = planPlacements(placements, shardCount, storeIDs, nil)
			counts := map[uint64]int{}
			for _, id := range storeIDs {
				counts[id] = 0
			}
			for groupID, placement := range placements {
				expectedCount := 5
				if groupID >= 1 && groupID <= shardCount {
					expectedCount = 3
				}
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(placement.StoreIds))), min(expectedCount, len(storeIDs)))
				for _, id := range placement.StoreIds {
					counts[id]++
				}
			}
			require.Len(t, counts, len(storeIDs))
			sortedCounts := slices.Sorted(maps.Values(counts))
			require.LessOrEqual(t, sortedCounts[len(sortedCounts)-1]-sortedCounts[0], 1)
			require.Equal(t, placements, planPlacements(placements, shardCount, storeIDs, nil))
		}
	})
}

func TestShardsOfAFailedStoreGoToBothSurvivors(t *testing.T) {
	placements := planPlacements(nil, 12, []uint64{1, 2, 3}, nil)
	counts := map[[2]uint64]int{}
	for shard := range uint32(12) {
		counts[[2]uint64(placements[shard+1].StoreIds)]++
	}
	require.Equal(t, []int{2, 2, 2, 2, 2, 2}, slices.Collect(maps.Values(counts)))
}

func TestDefaultShardCountGivesEachInitialStoreAnEqualShare(t *testing.T) {
	for storeCount := replicaCount; storeCount <= 18; storeCount++ {
		var stores []*wire.Store
		for index := range storeCount {
			stores = append(stores, &wire.Store{Name: fmt.Sprint("store-", index), Address: "address"})
		}
		config, err := completeConfig(Config{DataDirectory: "/data", Stores: stores})
		require.NoError(t, err)
		require.GreaterOrEqual(t, config.ShardCount, minDefaultShardCount)
		require.Less(t, config.ShardCount, 2*minDefaultShardCount)
		directory, leaderCounts := makeFirstDirectory(stores, uint32(config.ShardCount), 0), map[uint64]int{}
		for shard := range uint32(config.ShardCount) {
			leaderCounts[directory.Placements[shard+1].StoreIds[0]]++
		}
		for _, store := range stores {
			assert.Equal(t, config.ShardCount/storeCount, leaderCounts[getStoreID(store.Name)], "%s of %d stores", store.Name, storeCount)
		}
	}
}

func TestGrownClusterHasEvenShards(t *testing.T) {
	const shardCount = 12
	var placements map[uint32]*wire.GroupPlacement
	storeIDs := []uint64{1, 2}
	for id := uint64(3); id <= shardCount; id++ {
		storeIDs = append(storeIDs, id)
		placements = planPlacements(placements, shardCount, storeIDs, nil)
		var counts []int
		for _, storeID := range storeIDs {
			counts = append(counts, len(listPlacedShards(placements, storeID)))
		}
		require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1, counts)
	}
}

func TestDirectoryWithUnchangedStoresMovesNoReplica(t *testing.T) {
	var entries []*wire.StoreEntry
	for index := range 6 {
		entries = append(entries, &wire.StoreEntry{Name: fmt.Sprint("store-", index), State: wire.StoreState_STORE_STATE_ACTIVE})
	}
	directory := makeNextDirectory(&wire.StoreDirectory{Identity: &wire.ClusterIdentity{ShardCount: 2}}, entries...)
	directory.Placements[2] = directory.Placements[1]
	require.Equal(t, directory.Placements, makeNextDirectory(directory).Placements)
	balanced := makeNextDirectory(directory, entries[0]).Placements
	require.Len(t, subtract(balanced[1].StoreIds, balanced[2].StoreIds), replicaCount)
}
