package tree

import (
	"cmp"
	"slices"
)

// cellLayout assigns the roles of one cell's hosts, which it identifies by index.
type cellLayout struct {
	hosts      []Host
	nameHashes []uint64
	roots      []int // by stripe
}

// newCellLayout gives each stripe to its best-ranked host among those that are root of the fewest
// stripes. Plain rendezvous hashing would leave some hosts with several stripes and others with none.
func newCellLayout(hosts []Host, stripeCount int) *cellLayout {
	layout := &cellLayout{
		hosts:      hosts,
		nameHashes: hashNames(hosts, func(host Host) string { return host.Name }),
		roots:      make([]int, stripeCount),
	}
	rootCounts := make([]int, len(hosts))
	for stripe := range layout.roots {
		best, bestScore := -1, uint64(0)
		for index, nameHash := range layout.nameHashes {
			score := computeScore(nameHash, uint64(stripe))
			if rootCounts[index] == stripe/len(hosts) && (best < 0 || score > bestScore) {
				best, bestScore = index, score
			}
		}
		layout.roots[stripe] = best
		rootCounts[best]++
	}
	return layout
}

// getRootAddresses returns a stripe's root, then its backup if the cell has one. The backup is the
// root of the next stripe, to which every host of the cell is already connected.
func (l *cellLayout) getRootAddresses(stripe int) []string {
	root := l.roots[stripe]
	for offset := 1; offset < len(l.roots); offset++ {
		if backup := l.roots[(stripe+offset)%len(l.roots)]; backup != root {
			return []string{l.hosts[root].Address, l.hosts[backup].Address}
		}
	}
	return []string{l.hosts[root].Address}
}

// buildTrees returns each stripe's tree as a list of host indexes in heap order. Interior positions go
// to the hosts with the fewest children so far, so that every host sends about what it receives.
// externalChildCounts gives, by stripe, the number of other cells that the root also feeds.
func (l *cellLayout) buildTrees(fanout int, externalChildCounts []int) [][]int {
	childCounts := make([]int, len(l.hosts))
	for stripe, root := range l.roots {
		childCounts[root] += externalChildCounts[stripe] + countChildren(0, len(l.hosts), fanout)
	}
	trees := make([][]int, len(l.roots))
	for stripe, root := range l.roots {
		others := slices.DeleteFunc(rankByScore(l.nameHashes, uint64(stripe)), func(index int) bool { return index == root })
		slices.SortStableFunc(others, func(a, b int) int { return cmp.Compare(childCounts[a], childCounts[b]) })
		for offset, index := range others {
			childCounts[index] += countChildren(offset+1, len(l.hosts), fanout)
		}
		trees[stripe] = append([]int{root}, others...)
	}
	return trees
}

// countChildren returns the number of children of a position in a heap of size positions.
func countChildren(position, size, fanout int) int {
	return max(0, min(fanout, size-1-position*fanout))
}

// getParent returns the parent of a position other than zero in a heap.
func getParent(position, fanout int) int {
	return (position - 1) / fanout
}

// getDepth returns the distance from a position in a heap to the root.
func getDepth(position, fanout int) uint32 {
	depth := uint32(0)
	for ; position > 0; position = getParent(position, fanout) {
		depth++
	}
	return depth
}
