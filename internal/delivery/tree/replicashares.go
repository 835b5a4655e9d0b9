package tree

import (
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// ComputeReplicaShares returns, by name, the expected fraction of all chunks for which RankStores puts a store among the first three.
func ComputeReplicaShares(stores []*wire.Store) map[string]float64 {
	shares, storeCount := map[string]float64{}, float64(len(stores))
	if !wire.AreZonesInEffect(stores) {
		for _, store := range stores {
			shares[store.Name] = min(1, wire.MinZoneCount/storeCount)
		}
		return shares
	}
	var zones [][]*wire.Store
	for _, store := range stores {
		if index := slices.IndexFunc(zones, func(zone []*wire.Store) bool { return store.Zone != "" && zone[0].Zone == store.Zone }); index >= 0 {
			zones[index] = append(zones[index], store)
		} else {
			zones = append(zones, []*wire.Store{store})
		}
	}
	// Each rank goes to a random one of the stores whose zones have no earlier rank.
	storeShares := make([]float64, len(zones)) // That of each store of a zone.
	var addRank func(rankedZones []int, probability, candidateCount float64)
	addRank = func(rankedZones []int, probability, candidateCount float64) {
		for index, zone := range zones {
			if size := float64(len(zone)); !slices.Contains(rankedZones, index) {
				if storeShares[index] += probability / candidateCount; len(rankedZones)+1 < wire.MinZoneCount {
					addRank(append(rankedZones, index), probability*size/candidateCount, candidateCount-size)
				}
			}
		}
	}
	addRank(nil, 1, storeCount)
	for index, zone := range zones {
		for _, store := range zone {
			shares[store.Name] = storeShares[index]
		}
	}
	return shares
}
