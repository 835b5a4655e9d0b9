// Package tree plans the routes that carry chunks from the origin to hosts. It does no I/O, and hosts
// with the same topology compute consistent plans.
//
// A chunk's hash selects a stripe. In every cell one host owns the stripe, and the cell's other hosts read
// its chunks from that owner. The owners of different cells form a tree, and only the owner in the top cell
// reads the origin.
//
// A route lists the hosts to ask for a chunk, each with a level. A host that is asked at a level may
// itself wait only for sources of a lower level, and level zero is the origin. Requests therefore
// cannot form a cycle even while hosts disagree about the topology.
package tree

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// OriginLevel is the level of the origin. A host that is asked at this level asks nobody.
	OriginLevel = 0
	// TopLevel is the level of the hosts that read the origin.
	TopLevel = 1
	// LocalLevel is the level of a host's own reads, which may use every source.
	LocalLevel = math.MaxUint32
	// MaxNeighborCount bounds the connections that a host opens ahead of demand.
	MaxNeighborCount = 128

	// cellTreeCount is the number of different trees of cells, among which the stripes are divided.
	cellTreeCount = 16
	// Each level of a tree costs a chunk of a small version two messages, and may add a slow host. Large cells therefore raise the
	// fanout, up to maxRaisedFanout. A top cell then sends a version once to other cells, which is little beside its own hosts.
	maxRaisedFanout = cellTreeCount
	// maxAlternateCount is the length of Stripe.Alternates.
	maxAlternateCount = 2
	// maxSearchedCellCount bounds the connections that a search opens.
	maxSearchedCellCount = 32
	// maxProxyCount bounds the requests for one chunk while no host can reach the origin.
	maxProxyCount = 3
)

// Host is a member of a cell.
type Host struct {
	Name    string
	Address string
}

// Cell is a named group of hosts.
type Cell struct {
	Name  string
	Hosts []Host
}

// Shape sets the number of stripes, and the least fanout of the trees of cells. All hosts of a cluster should
// use the same one.
type Shape struct {
	StripeCount int
	Fanout      int
}

// DefaultShape is compared with other shapes in journal/chunk-owners.md.
var DefaultShape = Shape{StripeCount: 1024, Fanout: 4}

// Source is a host to ask for a chunk.
type Source struct {
	Address string
	Level   uint32
}

// Stripe holds one host's routes for the chunks of one stripe. A route lists sources by preference
// and descending level; the origin follows the last one.
type Stripe struct {
	// Both routes begin with the owner in the host's cell. TreeRoute continues with the parent cell, and
	// DirectRoute with the top cell.
	TreeRoute, DirectRoute []Source
	// Owner is the owner of the stripe in the host's cell.
	Owner string
	// LeavesCell is set if the host is that owner or a backup, or is in no cell. Other hosts seldom need a source outside their cell.
	LeavesCell bool
	// Alternates are the owners in other cells that are most likely to hold a chunk whose origin
	// reader has failed. They are empty unless LeavesCell is set.
	Alternates []string
}

// Plan is one host's routes. It is safe for concurrent use.
type Plan struct {
	self    Host
	shape   Shape
	cells   []Cell
	ownCell int
	// cellTrees lists the cells of each tree in heap order, and positions has ownCell's index in each.
	cellTrees [cellTreeCount][]int
	positions [cellTreeCount]int
	// layouts (by cell) and stripes are computed on first use, because most plans of a fleet that is
	// growing are replaced before any use.
	layouts []atomic.Pointer[cellLayout]
	stripes []atomic.Pointer[Stripe]
}

// NewPlan computes the plan of the host self. The order of cells and hosts does not matter. A host
// that is in no cell takes its chunks from the top of the trees.
func NewPlan(cells []Cell, self Host, shape Shape) *Plan {
	p := &Plan{self: self, shape: shape, cells: splitCells(cells), stripes: make([]atomic.Pointer[Stripe], shape.StripeCount)}
	p.layouts = make([]atomic.Pointer[cellLayout], len(p.cells))
	p.ownCell = slices.IndexFunc(p.cells, func(cell Cell) bool { return slices.Contains(cell.Hosts, self) })
	// Cells of less than half the largest size come last, where they feed no other cell.
	sufficientSize := 0
	for _, cell := range p.cells {
		sufficientSize = max(sufficientSize, (len(cell.Hosts)+1)/2)
	}
	p.shape.Fanout = max(shape.Fanout, min(sufficientSize, maxRaisedFanout))
	nameHashes := hashNames(p.cells, func(cell Cell) string { return cell.Name })
	for index := range p.cellTrees {
		cellTree := rankByScore(nameHashes, uint64(index))
		slices.SortStableFunc(cellTree, func(a, b int) int {
			return cmp.Compare(min(len(p.cells[b].Hosts), sufficientSize), min(len(p.cells[a].Hosts), sufficientSize))
		})
		p.cellTrees[index], p.positions[index] = cellTree, slices.Index(cellTree, p.ownCell)
	}
	return p
}

// loadOrCompute may run compute more than once for concurrent callers, with equal results.
func loadOrCompute[T any](slot *atomic.Pointer[T], compute func() *T) *T {
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, compute())
	}
	return slot.Load()
}

func (p *Plan) getLayout(cell int) *cellLayout {
	return loadOrCompute(&p.layouts[cell], func() *cellLayout { return newCellLayout(p.cells[cell].Hosts, p.shape.StripeCount) })
}

// GetStripe returns the routes for a chunk.
func (p *Plan) GetStripe(hash chunk.Hash) *Stripe {
	return p.getStripeAt(p.getStripeIndex(hash))
}

func (p *Plan) getStripeIndex(hash chunk.Hash) int {
	return int(binary.LittleEndian.Uint64(hash[:]) % uint64(len(p.stripes)))
}

func (p *Plan) getStripeAt(stripe int) *Stripe {
	return loadOrCompute(&p.stripes[stripe], func() *Stripe { return p.planStripe(stripe) })
}

func (p *Plan) planStripe(stripe int) *Stripe {
	planned := &Stripe{LeavesCell: true}
	cellTree, position := p.cellTrees[stripe%cellTreeCount], p.positions[stripe%cellTreeCount]
	if len(cellTree) == 0 {
		return planned
	}
	var cellRoute, parentRoute, topRoute []Source
	if position >= 0 {
		planned.Owner, cellRoute = p.getLayout(p.ownCell).getOwner(stripe), p.listSources(stripe, position)
		planned.LeavesCell = len(cellRoute) <= backupCount
	}
	if position > p.shape.Fanout {
		parentRoute = p.listSources(stripe, getParent(position, p.shape.Fanout))
	}
	if position != 0 {
		topRoute = p.listSources(stripe, 0)
	}
	planned.TreeRoute, planned.DirectRoute = slices.Concat(cellRoute, parentRoute, topRoute), slices.Concat(cellRoute, topRoute)
	for _, cell := range cellTree[1:min(len(cellTree), 1+maxAlternateCount)] {
		if cell != p.ownCell && planned.LeavesCell {
			planned.Alternates = append(planned.Alternates, p.getLayout(cell).getOwner(stripe))
		}
	}
	return planned
}

// listSources returns the owner and the backups in the cell at a position of the stripe's tree. It stops at
// the planning host, which is then the best source that its cell has left.
func (p *Plan) listSources(stripe, position int) (sources []Source) {
	for _, address := range p.getLayout(p.cellTrees[stripe%cellTreeCount][position]).listOwners(stripe) {
		if address == p.self.Address {
			break
		}
		sources = append(sources, Source{Address: address, Level: TopLevel + getDepth(position, p.shape.Fanout)})
	}
	return sources
}

// ListNeighbors returns the hosts to connect to ahead of demand: those of this cell, and the first choices
// for the stripes that this host owns. Only a host of a small cell in a large fleet has more than
// MaxNeighborCount, and connects to the rest on demand.
func (p *Plan) ListNeighbors() []string {
	if p.ownCell < 0 {
		return nil
	}
	addresses, layout := p.listCellPeers(), p.getLayout(p.ownCell)
	for stripe := range p.stripes {
		if layout.getOwner(stripe) != p.self.Address {
			continue
		}
		planned := p.getStripeAt(stripe)
		for _, route := range [][]Source{planned.DirectRoute, planned.TreeRoute} {
			if len(route) > 0 && len(addresses) < MaxNeighborCount && !slices.Contains(addresses, route[0].Address) {
				addresses = append(addresses, route[0].Address)
			}
		}
	}
	return addresses
}

// listCellPeers returns the other hosts of this host's cell.
func (p *Plan) listCellPeers() (addresses []string) {
	if p.ownCell >= 0 {
		for _, host := range p.cells[p.ownCell].Hosts {
			if host != p.self {
				addresses = append(addresses, host.Address)
			}
		}
	}
	return addresses
}

// IsInOwnCell reports whether the host at address is in this host's cell.
func (p *Plan) IsInOwnCell(address string) bool {
	return p.ownCell >= 0 && slices.ContainsFunc(p.cells[p.ownCell].Hosts, func(host Host) bool { return host.Address == address })
}

// ListCellOwners returns the owner of a chunk in this host's cell, and its backups.
func (p *Plan) ListCellOwners(hash chunk.Hash) []string {
	if p.ownCell < 0 {
		return nil
	}
	return p.getLayout(p.ownCell).listOwners(p.getStripeIndex(hash))
}

// ReadsOrigin reports whether the host's cell is at the top of any tree.
func (p *Plan) ReadsOrigin() bool {
	return len(p.cells) == 0 || slices.Contains(p.positions[:], 0)
}

// ListProxies returns the hosts to ask to read a chunk from the origin for this one: the stripe's owner, its
// first backup, the alternates, and then the cell's other hosts.
func (p *Plan) ListProxies(hash chunk.Hash) (proxies []Source) {
	owners := p.ListCellOwners(hash)
	owners = owners[:min(len(owners), 2)]
	for _, address := range slices.Concat(owners, p.GetStripe(hash).Alternates, p.listCellPeers()) {
		proxy := Source{Address: address, Level: TopLevel}
		if len(proxies) < maxProxyCount && address != p.self.Address && !slices.Contains(proxies, proxy) {
			proxies = append(proxies, proxy)
		}
	}
	return proxies
}

// ListPossibleHolders returns the other hosts of this cell, to which connections are open. For a stripe whose
// routes lead out of the cell, the chunk's owners in the highest other cells of its tree follow.
func (p *Plan) ListPossibleHolders(hash chunk.Hash) []string {
	stripe, addresses := p.getStripeIndex(hash), p.listCellPeers()
	// Each stripe starts with another host, so that a lost share comes from the whole cell.
	first := stripe % max(len(addresses), 1)
	addresses = slices.Concat(addresses[first:], addresses[:first])
	cellTree, searchedCount := p.cellTrees[stripe%cellTreeCount], 0
	switch {
	case !p.getStripeAt(stripe).LeavesCell:
	case p.positions[stripe%cellTreeCount] > 0:
		searchedCount = 1 + maxAlternateCount // A host owns many times more such stripes than stripes of the top cell.
	default:
		searchedCount = maxSearchedCellCount
	}
	for _, cell := range cellTree[:min(len(cellTree), searchedCount)] {
		if cell != p.ownCell {
			addresses = append(addresses, p.getLayout(cell).getOwner(stripe))
		}
	}
	return addresses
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
