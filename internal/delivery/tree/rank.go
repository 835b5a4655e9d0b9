package tree

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// computeScore returns the rendezvous score of a name's hash for a key; the highest score ranks
// first. The mixing function is the SplitMix64 finalizer.
func computeScore(nameHash, key uint64) uint64 {
	value := nameHash + (key+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// rankByScore returns the indexes of nameHashes in rendezvous order for key.
func rankByScore(nameHashes []uint64, key uint64) []int {
	order, scores := make([]int, len(nameHashes)), make([]uint64, len(nameHashes))
	for index, nameHash := range nameHashes {
		order[index], scores[index] = index, computeScore(nameHash, key)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(scores[b], scores[a]) })
	return order
}

func hashNames[T any](items []T, getName func(T) string) []uint64 {
	nameHashes := make([]uint64, len(items))
	for index, item := range items {
		nameHashes[index] = xxhash.Sum64String(getName(item))
	}
	return nameHashes
}

// RankStores returns stores in rendezvous order for a chunk. The first one owns the chunk's read
// budget, and the first three keep its replicas. If zones are in effect, those are the best stores of three zones.
func RankStores(stores []*wire.Store, hash chunk.Hash) []*wire.Store {
	// The stripe comes from the first bytes of the hash, so that every stripe spans all stores.
	key := binary.LittleEndian.Uint64(hash[8:])
	ranked := make([]*wire.Store, len(stores))
	for rank, index := range rankByScore(hashNames(stores, (*wire.Store).GetName), key) {
		ranked[rank] = stores[index]
	}
	if !wire.AreZonesInEffect(stores) {
		return ranked
	}
	for rank := 1; rank < wire.MinZoneCount; rank++ {
		index := rank + slices.IndexFunc(ranked[rank:], func(store *wire.Store) bool {
			return store.Zone == "" || !slices.ContainsFunc(ranked[:rank], func(better *wire.Store) bool { return better.Zone == store.Zone })
		})
		promoted := ranked[index]
		copy(ranked[rank+1:], ranked[rank:index])
		ranked[rank] = promoted
	}
	return ranked
}
