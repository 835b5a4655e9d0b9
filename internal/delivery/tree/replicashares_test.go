package tree

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestReplicaSharesAreThoseOfTheRanking(t *testing.T) {
	const chunkCount = 5000
	// Each letter is the zone of one store, and a space is none.
	for _, layout := range []string{" ", "    ", "aaab", "aabc", "aabbcc", "aaaabbcd", "aaabc  "} {
		var stores []*wire.Store
		for index, zone := range layout {
			if stores = append(stores, &wire.Store{Name: fmt.Sprint("store-", index)}); zone != ' ' {
				stores[index].Zone = string(zone)
			}
		}
		observed := map[string]float64{}
		for key := range uint64(chunkCount) {
			var hash chunk.Hash
			binary.LittleEndian.PutUint64(hash[8:], key)
			for _, store := range RankStores(stores, hash)[:min(3, len(stores))] {
				observed[store.Name] += 1.0 / chunkCount
			}
		}
		require.InDeltaMapValues(t, observed, ComputeReplicaShares(stores), 0.03, layout)
	}
}
