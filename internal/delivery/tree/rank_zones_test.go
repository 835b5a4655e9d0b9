package tree

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestReplicasOfAChunkAreInThreeZonesAndItsOwnerStays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var zoned, plain []*wire.Store
		for index, zone := range rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c", "d", ""}), 1, 12).Draw(t, "zones") {
			name := fmt.Sprint("store-", index)
			zoned, plain = append(zoned, &wire.Store{Name: name, Zone: zone}), append(plain, &wire.Store{Name: name})
		}
		hash := chunk.Hash(sha256.Sum256(rapid.SliceOf(rapid.Byte()).Draw(t, "content")))
		actual, reference := RankStores(zoned, hash), RankStores(plain, hash)
		require.ElementsMatch(t, zoned, actual)
		require.Equal(t, reference[0].Name, actual[0].Name)
		for rank, store := range actual {
			if !wire.AreZonesInEffect(zoned) {
				require.Equal(t, reference[rank].Name, store.Name)
			} else if rank < 3 && store.Zone != "" {
				require.NotEqual(t, store.Zone, actual[(rank+1)%3].Zone)
			}
		}
	})
}
