package wire

import "slices"

// MinZoneCount is the least number of zones over which a majority of three replicas survives the loss of one.
const MinZoneCount = 3

// AreZonesInEffect reports whether stores name at least MinZoneCount zones. Until they do, placement ignores zones, because the
// smaller of two zones would hold a replica of everything and still not outlast the other.
func AreZonesInEffect[Store interface{ GetZone() string }](stores []Store) bool {
	zones := make([]string, 0, MinZoneCount)
	for _, store := range stores {
		if zone := store.GetZone(); zone != "" && !slices.Contains(zones, zone) {
			if zones = append(zones, zone); len(zones) == MinZoneCount {
				return true
			}
		}
	}
	return false
}
