package replication

import (
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// storeZones holds the zones of the active stores by ID, and is nil unless they are in effect. A store without a zone
// shares none with another.
//
// Every zone holds a minority of each group. Each quorum therefore spans two zones, and the other zones have one.
type storeZones map[uint64]string

func getStoreZones(directory *wire.StoreDirectory) storeZones {
	entries := slices.DeleteFunc(slices.Clone(directory.Entries), func(entry *wire.StoreEntry) bool { return !isActive(entry) })
	if !wire.AreZonesInEffect(entries) {
		return nil
	}
	zones := storeZones{}
	for _, entry := range entries {
		zones[getStoreID(entry.Name)] = entry.Zone
	}
	return zones
}

// canJoin reports whether the store with the given ID may be added to group, which is to have size replicas.
func (z storeZones) canJoin(group []uint64, id uint64, size int) bool {
	if slices.Contains(group, id) {
		return false
	}
	if z[id] == "" {
		return true
	}
	count := 1
	for _, other := range group {
		if z[other] == z[id] {
			count++
		}
	}
	return 2*count < size
}

// selectReplicas returns the first of ids that may form a group of size replicas, or as many as may.
func (z storeZones) selectReplicas(ids []uint64, size int) (group []uint64) {
	for _, id := range ids {
		if len(group) < size && z.canJoin(group, id, size) {
			group = append(group, id)
		}
	}
	return group
}

// getGroupSize returns the number of replicas that a group has on storeIDs: the highest one, up to getReplicaCount, that their zones allow.
func (z storeZones) getGroupSize(groupID uint32, storeIDs []uint64) int {
	size := min(getReplicaCount(groupID), len(storeIDs))
	for len(z.selectReplicas(storeIDs, size)) < size {
		size--
	}
	return size
}

// canHoldGroups reports whether liveIDs may replace the other stores of directory. The stores of a zone that is down are kept: on two
// zones, one would hold a quorum, and its loss would take acknowledged writes.
func canHoldGroups(directory *wire.StoreDirectory, liveIDs []uint64) bool {
	live := slices.DeleteFunc(slices.Clone(directory.Entries), func(entry *wire.StoreEntry) bool { return !slices.Contains(liveIDs, getStoreID(entry.Name)) })
	return len(live) >= replicaCount && (getStoreZones(directory) == nil || wire.AreZonesInEffect(live))
}
