package tree

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// A host owns at most its even share of the stripes plus 1/slackDivisor of that share. Without the slack,
	// a host that joins moves several times as many stripes as it takes.
	slackDivisor = 16
	// maxCellSize bounds a host's connections, since it reads from every host of its cell.
	maxCellSize = 96
	// With one host in seven slow, backupCount backups leave one stripe in 343 to the parent cell.
	backupCount = 2
)

// splitCells omits empty cells, and divides those above maxCellSize by the hash of each host's name.
func splitCells(cells []Cell) (split []Cell) {
	for _, cell := range cells {
		if len(cell.Hosts) <= maxCellSize {
			if len(cell.Hosts) > 0 {
				split = append(split, cell)
			}
			continue
		}
		parts := make([]Cell, 1<<bits.Len(uint((len(cell.Hosts)-1)/maxCellSize)))
		for _, host := range cell.Hosts {
			part := &parts[xxhash.Sum64String(host.Name)%uint64(len(parts))]
			part.Hosts = append(part.Hosts, host)
		}
		for index, part := range parts {
			if len(part.Hosts) > 0 {
				split = append(split, Cell{Name: fmt.Sprintf("%s/%d", cell.Name, index), Hosts: part.Hosts})
			}
		}
	}
	return split
}

// cellLayout assigns the stripes to one cell's hosts, which it identifies by index.
type cellLayout struct {
	hosts      []Host
	nameHashes []uint64
	owners     []uint16 // by stripe
}

// newCellLayout gives each stripe to its best-ranked host that is below the load limit. Plain rendezvous
// hashing would give the busiest of 64 hosts about 1.6 times its share of 1,024 stripes.
func newCellLayout(hosts []Host, stripeCount int) *cellLayout {
	layout := &cellLayout{
		hosts:      hosts,
		nameHashes: hashNames(hosts, func(host Host) string { return host.Name }),
		owners:     make([]uint16, stripeCount),
	}
	maxOwnedCount := (stripeCount + stripeCount/slackDivisor + len(hosts) - 1) / len(hosts)
	ownedCounts := make([]int, len(hosts))
	for stripe := range layout.owners {
		owner := layout.findBestHost(stripe, func(index int) bool { return ownedCounts[index] < maxOwnedCount })
		layout.owners[stripe] = uint16(owner)
		ownedCounts[owner]++
	}
	return layout
}

// findBestHost returns the eligible host that ranks first for a stripe, or -1.
func (l *cellLayout) findBestHost(stripe int, isEligible func(index int) bool) int {
	best, bestScore := -1, uint64(0)
	for index, nameHash := range l.nameHashes {
		if score := computeScore(nameHash, uint64(stripe)); score >= bestScore && isEligible(index) {
			best, bestScore = index, score
		}
	}
	return best
}

func (l *cellLayout) getOwner(stripe int) string {
	return l.hosts[l.owners[stripe]].Address
}

// listOwners returns a stripe's owner, then up to backupCount backups. Each stripe ranks the hosts
// anew, so the share of a failed owner is spread over many backups.
func (l *cellLayout) listOwners(stripe int) (addresses []string) {
	indexes := []int{int(l.owners[stripe])}
	for len(indexes) < min(1+backupCount, len(l.hosts)) {
		indexes = append(indexes, l.findBestHost(stripe, func(index int) bool { return !slices.Contains(indexes, index) }))
	}
	for _, index := range indexes {
		addresses = append(addresses, l.hosts[index].Address)
	}
	return addresses
}
