package replication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

func makeZonedEntries(zones ...string) (entries []*wire.StoreEntry) {
	for index, zone := range zones {
		entries = append(entries, &wire.StoreEntry{Name: fmt.Sprint("store-", index), Zone: zone, State: wire.StoreState_STORE_STATE_ACTIVE})
	}
	return entries
}

func makeZonedDirectory(zones ...string) *wire.StoreDirectory {
	return makeNextDirectory(&wire.StoreDirectory{Identity: &wire.ClusterIdentity{ShardCount: 12}}, makeZonedEntries(zones...)...)
}

func TestEveryZoneHoldsAMinorityOfEveryGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		directory := &wire.StoreDirectory{Identity: &wire.ClusterIdentity{ShardCount: rapid.Uint32Range(1, 36).Draw(t, "shardCount")}}
		for range 4 {
			zones := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c", "d", ""}), 3, 12).Draw(t, "zones")
			directory = makeNextDirectory(directory, makeZonedEntries(zones...)...)
			require.Equal(t, directory.Placements, makeNextDirectory(directory).Placements, "the placement must be stable")
			counts := map[uint64]int{}
			for groupID, placement := range directory.Placements {
				ids, zoneCounts := placement.StoreIds, map[string]int{}
				require.GreaterOrEqual(t, len(slices.Compact(slices.Sorted(slices.Values(ids)))), max(replicaCount, len(ids)))
				for _, id := range ids {
					counts[id]++
					zoneCounts[findEntry(directory, id).Zone]++
				}
				for zone, count := range zoneCounts {
					require.True(t, zone == "" || !wire.AreZonesInEffect(directory.Entries) || 2*count < len(ids), "group %d has %v", groupID, zoneCounts)
				}
			}
			for _, first := range directory.Entries {
				for _, second := range directory.Entries {
					if first.Zone == second.Zone {
						require.LessOrEqual(t, counts[getStoreID(first.Name)]-counts[getStoreID(second.Name)], 1)
					}
				}
			}
		}
	})
}

func TestCatalogHasAsManyReplicasAsTheZonesAllow(t *testing.T) {
	for zones, expectedCount := range map[string]int{"abc": 3, "aabc": 3, "abcd": 4, "aaabc": 3, "aabbc": 5, "aaabbbccc": 5, "aaaab": 5} {
		var names []string
		for _, zone := range zones {
			names = append(names, string(zone))
		}
		require.Len(t, makeZonedDirectory(names...).Placements[router.CatalogGroup].StoreIds, expectedCount, zones)
	}
}

func TestSilentStoreIsReplacedOnlyWhileThreeZonesAreLive(t *testing.T) {
	directory := makeZonedDirectory("a", "a", "b", "b", "c", "c")
	ids := listActiveIDs(directory)
	require.True(t, canHoldGroups(directory, ids[1:]))
	require.False(t, canHoldGroups(directory, ids[2:]))
	require.True(t, canHoldGroups(makeZonedDirectory("", "", "", "", "", ""), ids[2:]))
}
