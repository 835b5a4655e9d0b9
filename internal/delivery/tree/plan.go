// Package tree plans the striped fan-out trees that carry chunks from the origin to hosts. It does no
// I/O, and hosts with the same topology compute consistent plans.
//
// A chunk's hash selects a stripe. For each stripe the cells form a tree, each cell has one root host,
// and the other hosts of the cell form a tree below that root. Only the root of the top cell reads the
// origin.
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

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// OriginLevel is the level of the origin. A host that is asked at this level asks nobody.
	OriginLevel = 0
	// TopLevel is the level of the hosts that read the origin.
	TopLevel = 1
	// LocalLevel is the level of a host's own reads, which may use every source.
	LocalLevel = math.MaxUint32
	// interiorLevel plus the depth is the level of a host below its cell's root. It exceeds the depth
	// of any tree of cells.
	interiorLevel = 1 << 16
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

// Shape sets the form of the trees. All hosts of a cluster should use the same one.
type Shape struct {
	StripeCount int
	Fanout      int
}

// DefaultShape is compared with other shapes in journal/striped-trees.md.
var DefaultShape = Shape{StripeCount: 16, Fanout: 2}

// Source is a host to ask for a chunk.
type Source struct {
	Address string
	Level   uint32
}

// Stripe holds one host's routes for the chunks of one stripe. A route lists sources by preference
// and descending level; the origin follows the last one.
type Stripe struct {
	// TreeRoute goes up the tree. DirectRoute skips to the cell's root, and from there to the top.
	TreeRoute, DirectRoute []Source
	// Root is the root of the stripe in the host's cell.
	Root string
	// Alternates are the roots of other cells that are most likely to hold a chunk whose origin
	// reader has failed.
	Alternates []string
}

// Plan is one host's part of the trees. It is immutable.
type Plan struct {
	self    Host
	shape   Shape
	cells   []Cell
	ownCell int
	stripes []Stripe
}

// NewPlan computes the plan of the host self. The order of cells and hosts does not matter. A host
// that is in no cell takes its chunks from the top of the trees.
func NewPlan(cells []Cell, self Host, shape Shape) *Plan {
	plan := &Plan{self: self, shape: shape, stripes: make([]Stripe, shape.StripeCount)}
	plan.cells = slices.DeleteFunc(slices.Clone(cells), func(cell Cell) bool { return len(cell.Hosts) == 0 })
	plan.ownCell = slices.IndexFunc(plan.cells, func(cell Cell) bool { return slices.Contains(cell.Hosts, self) })
	if len(plan.cells) > 0 {
		newPlanner(plan).planStripes()
	}
	return plan
}

// GetStripe returns the routes for a chunk.
func (p *Plan) GetStripe(hash chunk.Hash) *Stripe {
	return &p.stripes[p.getStripeIndex(hash)]
}

func (p *Plan) getStripeIndex(hash chunk.Hash) int {
	return int(binary.LittleEndian.Uint64(hash[:]) % uint64(len(p.stripes)))
}

// ListNeighbors returns the hosts to connect to ahead of demand: the first choice of every route, and
// the fallback of a root.
func (p *Plan) ListNeighbors() []string {
	var addresses []string
	for _, stripe := range p.stripes {
		for _, route := range [][]Source{stripe.TreeRoute, stripe.DirectRoute} {
			for _, source := range route[:min(len(route), 2)] {
				addresses = append(addresses, source.Address)
			}
		}
		if stripe.Root == p.self.Address {
			addresses = append(addresses, stripe.Alternates...)
		}
	}
	return removeDuplicates(addresses)
}

// ReadsOrigin reports whether the host is the top root of any stripe, or its backup.
func (p *Plan) ReadsOrigin() bool {
	return slices.ContainsFunc(p.stripes, func(stripe Stripe) bool { return len(stripe.DirectRoute) <= 1 })
}

// ListProxies returns the hosts to ask to read a chunk from the origin for this one: the stripe's root,
// the roots of the following stripes, of which the first is its backup, and then the alternates.
func (p *Plan) ListProxies(hash chunk.Hash) (proxies []Source) {
	stripe := p.getStripeIndex(hash)
	var addresses []string
	for offset := range p.stripes {
		addresses = append(addresses, p.stripes[(stripe+offset)%len(p.stripes)].Root)
	}
	for _, address := range append(addresses, p.stripes[stripe].Alternates...) {
		proxy := Source{Address: address, Level: TopLevel}
		if len(proxies) < maxProxyCount && address != "" && address != p.self.Address && !slices.Contains(proxies, proxy) {
			proxies = append(proxies, proxy)
		}
	}
	return proxies
}

// ListPossibleHolders returns the root of the chunk's stripe in every other cell, and then the other hosts
// of this cell. A chunk that reached any host passed through one of them.
func (p *Plan) ListPossibleHolders(hash chunk.Hash) []string {
	stripe := p.getStripeIndex(hash)
	var roots, cellHosts []string
	for index, cell := range p.cells {
		if index != p.ownCell {
			roots = append(roots, newCellLayout(cell.Hosts, stripe+1).getRootAddresses(stripe)[0])
			continue
		}
		for _, host := range cell.Hosts {
			if host != p.self {
				cellHosts = append(cellHosts, host.Address)
			}
		}
	}
	return append(roots, cellHosts...)
}

func removeDuplicates(addresses []string) []string {
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// planner holds the intermediate results of NewPlan.
type planner struct {
	*Plan
	layouts map[int]*cellLayout // computed for the cells that the routes touch
}

func newPlanner(plan *Plan) *planner {
	return &planner{Plan: plan, layouts: map[int]*cellLayout{}}
}

func (p *planner) getLayout(cell int) *cellLayout {
	if p.layouts[cell] == nil {
		p.layouts[cell] = newCellLayout(p.cells[cell].Hosts, p.shape.StripeCount)
	}
	return p.layouts[cell]
}

func (p *planner) planStripes() {
	cellTrees := p.buildCellTrees()
	if p.ownCell < 0 {
		for stripe, cellTree := range cellTrees {
			route := p.appendRoots(nil, stripe, cellTree, 0)
			p.stripes[stripe] = Stripe{TreeRoute: route, DirectRoute: route}
		}
		return
	}
	externalChildCounts := make([]int, len(cellTrees))
	for stripe, cellTree := range cellTrees {
		externalChildCounts[stripe] = countChildren(slices.Index(cellTree, p.ownCell), len(cellTree), p.shape.Fanout)
	}
	for stripe, hostTree := range p.getLayout(p.ownCell).buildTrees(p.shape.Fanout, externalChildCounts) {
		p.stripes[stripe] = p.planStripe(stripe, cellTrees[stripe], hostTree)
	}
}

// buildCellTrees returns each stripe's tree of cells in heap order. Cells with too few hosts to spread
// the stripes over come last, where they feed no other cell.
func (p *planner) buildCellTrees() [][]int {
	largest := slices.MaxFunc(p.cells, func(a, b Cell) int { return cmp.Compare(len(a.Hosts), len(b.Hosts)) })
	sufficientSize := min(p.shape.StripeCount, (len(largest.Hosts)+1)/2)
	nameHashes := hashNames(p.cells, func(cell Cell) string { return cell.Name })
	trees := make([][]int, p.shape.StripeCount)
	for stripe := range trees {
		trees[stripe] = rankByScore(nameHashes, uint64(stripe))
		slices.SortStableFunc(trees[stripe], func(a, b int) int {
			return cmp.Compare(min(len(p.cells[b].Hosts), sufficientSize), min(len(p.cells[a].Hosts), sufficientSize))
		})
	}
	return trees
}

func (p *planner) planStripe(stripe int, cellTree, hostTree []int) Stripe {
	fanout, hosts := p.shape.Fanout, p.cells[p.ownCell].Hosts
	var treeRoute []Source
	if position := slices.Index(hostTree, slices.Index(hosts, p.self)); position > fanout {
		parent := getParent(position, fanout)
		treeRoute = []Source{{Address: hosts[hostTree[parent]].Address, Level: interiorLevel + getDepth(parent, fanout)}}
	}
	cellPosition := slices.Index(cellTree, p.ownCell)
	treeRoute = p.appendRoots(treeRoute, stripe, cellTree, cellPosition)
	directRoute := p.appendRoots(nil, stripe, cellTree, cellPosition)
	if cellPosition > 0 {
		directRoute = p.appendRoots(directRoute, stripe, cellTree, 0)
	}
	for position := cellPosition; position > 0; {
		position = getParent(position, fanout)
		treeRoute = p.appendRoots(treeRoute, stripe, cellTree, position)
	}
	planned := Stripe{TreeRoute: treeRoute, DirectRoute: directRoute, Root: hosts[hostTree[0]].Address}
	for _, cell := range cellTree[1:min(len(cellTree), 3)] {
		if cell != p.ownCell {
			planned.Alternates = append(planned.Alternates, p.getLayout(cell).getRootAddresses(stripe)[0])
		}
	}
	return planned
}

// appendRoots appends the root and the backup root of the cell at a position of cellTree. It stops at
// the planning host, which is then the best source that its cell has left.
func (p *planner) appendRoots(route []Source, stripe int, cellTree []int, position int) []Source {
	for _, address := range p.getLayout(cellTree[position]).getRootAddresses(stripe) {
		if address == p.self.Address {
			break
		}
		route = append(route, Source{Address: address, Level: TopLevel + getDepth(position, p.shape.Fanout)})
	}
	return route
}
