package health

import (
	"maps"
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// ownedCacheShare is the part of its hosts' caches in which a cell can keep its copy of the versions.
const ownedCacheShare = 0.6

// ListOverflowingCells returns the sorted cells whose hosts evict chunks that they own. It leaves out a cell
// that has room for all current versions, because that evicts only the chunks of replaced ones.
func ListOverflowingCells(hosts []*wire.HostStatus, current []*wire.Version) []string {
	var storedBytes uint64
	for _, version := range current {
		storedBytes += version.StoredBytes
	}
	cacheBytes, isEvicting := map[string]uint64{}, map[string]bool{}
	for _, host := range hosts {
		cacheBytes[host.Cell] += host.CacheBytes
		isEvicting[host.Cell] = isEvicting[host.Cell] || host.IsEvictingOwnedChunks
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(cacheBytes)), func(cell string) bool {
		return !isEvicting[cell] || float64(storedBytes) <= ownedCacheShare*float64(cacheBytes[cell])
	})
}

func (a *assessment) checkCaches() {
	if len(a.OverflowingCells) > 0 {
		a.addFinding(api.StateDegraded, "the hosts' caches cannot hold every version, so starts read the origin; raise --cache-size or add hosts in: %s",
			joinNames(a.OverflowingCells))
	}
}
