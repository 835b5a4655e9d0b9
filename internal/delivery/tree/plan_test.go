package tree

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

func buildCells(sizes ...int) []Cell {
	cells := make([]Cell, len(sizes))
	for index, size := range sizes {
		cells[index].Name = fmt.Sprintf("cell-%d", index)
		for hostIndex := range size {
			name := fmt.Sprintf("host-%d-%d", index, hostIndex)
			cells[index].Hosts = append(cells[index].Hosts, Host{Name: name, Address: name})
		}
	}
	return cells
}

// buildFleet returns hostCount hosts in cells of 64.
func buildFleet(hostCount int) []Cell {
	return buildCells(append(slices.Repeat([]int{64}, hostCount/64), hostCount%64)...)
}

func planAll(cells []Cell, shape Shape) map[string]*Plan {
	plans := map[string]*Plan{}
	for _, cell := range cells {
		for _, host := range cell.Hosts {
			plans[host.Address] = NewPlan(cells, host, shape)
		}
	}
	return plans
}

func TestRoutesFormOneTreePerStripe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cells := buildCells(rapid.SliceOfN(rapid.IntRange(1, 20), 1, 7).Draw(t, "sizes")...)
		shape := Shape{StripeCount: rapid.IntRange(1, 16).Draw(t, "stripes"), Fanout: rapid.IntRange(1, 5).Draw(t, "fanout")}
		plans := planAll(cells, shape)
		for stripe := range shape.StripeCount {
			for _, getRoute := range []func(Stripe) []Source{func(s Stripe) []Source { return s.TreeRoute }, func(s Stripe) []Source { return s.DirectRoute }} {
				originReaderCount := 0
				for address, plan := range plans {
					route := getRoute(*plan.getStripeAt(stripe))
					if len(route) == 0 {
						originReaderCount++
						continue
					}
					require.True(t, slices.IsSortedFunc(route, func(a, b Source) int { return cmp.Compare(b.Level, a.Level) }))
					require.False(t, slices.ContainsFunc(route, func(source Source) bool { return source.Address == address }))
					// The parent serves this request from its own first choice.
					if next := getRoute(*plans[route[0].Address].getStripeAt(stripe)); len(next) > 0 {
						require.Less(t, next[0].Level, route[0].Level)
					}
				}
				require.Equal(t, 1, originReaderCount)
			}
		}
	})
}

func TestBalancedRoutesEndAtTheOwnerAndReadersAgreeOnRelays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plans := planAll(buildCells(rapid.SliceOfN(rapid.IntRange(1, 40), 1, 2).Draw(t, "sizes")...), Shape{StripeCount: 32, Fanout: 2})
		var hashes []chunk.Hash
		for _, first := range rapid.SliceOfN(rapid.Byte(), 1, 100).Draw(t, "hashes") {
			hashes = append(hashes, chunk.Hash{first})
		}
		routes := map[string][][]Source{}
		for address, plan := range plans {
			routes[address] = plan.ListBalancedRoutes(hashes)
		}
		for address, plan := range plans {
			for index, route := range routes[address] {
				if expected := plan.GetStripe(hashes[index]).TreeRoute; !slices.Equal(route, expected) {
					require.Equal(t, expected, route[1:])
					require.Greater(t, route[0].Level, route[1].Level)
					require.Equal(t, route[1], routes[route[0].Address][index][0], "the relay reads the owner")
				}
			}
		}
	})
}

func TestPlanIgnoresInputOrder(t *testing.T) {
	cells := buildCells(30, 30, 7)
	self := cells[0].Hosts[3]
	expected := listStripes(NewPlan(cells, self, DefaultShape))
	slices.Reverse(cells)
	for _, cell := range cells {
		slices.Reverse(cell.Hosts)
	}
	require.Equal(t, expected, listStripes(NewPlan(cells, self, DefaultShape)))
}

func listStripes(plan *Plan) (stripes []*Stripe) {
	for stripe := range plan.stripes {
		stripes = append(stripes, plan.getStripeAt(stripe))
	}
	return stripes
}

func TestOwnersAreEvenlyLoadedAndStable(t *testing.T) {
	stripeCount, worstMovedRatio := DefaultShape.StripeCount, 0.0
	for size := 2; size <= maxCellSize; size++ {
		hosts := buildCells(size)[0].Hosts
		before, after := newCellLayout(hosts[1:], stripeCount), newCellLayout(hosts, stripeCount)
		ownedCounts, movedCount := make([]int, size), 0
		for stripe, owner := range after.owners {
			ownedCounts[owner]++
			if before.getOwner(stripe) != after.getOwner(stripe) {
				movedCount++
			}
		}
		evenShare := float64(stripeCount) / float64(size)
		require.Less(t, float64(slices.Max(ownedCounts)), 1.16*evenShare, "%d hosts", size)
		worstMovedRatio = max(worstMovedRatio, float64(movedCount)/evenShare)
	}
	t.Logf("a join moves up to %.1f even shares", worstMovedRatio)
	require.Less(t, worstMovedRatio, 8.0)
}

func TestShareOfAnOwnerHasManyBackups(t *testing.T) {
	layout := newCellLayout(buildCells(64)[0].Hosts, DefaultShape.StripeCount)
	stripeCounts := map[[2]string]int{}
	for stripe := range layout.owners {
		stripeCounts[[2]string(layout.listOwners(stripe))]++
	}
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(stripeCounts))), 4)
}

func TestNeighborsAreBoundedForAnyCellSize(t *testing.T) {
	for _, cells := range [][]Cell{buildFleet(20000), buildFleet(6401), buildCells(3000)} {
		plan := NewPlan(cells, cells[len(cells)-1].Hosts[0], DefaultShape)
		neighbors := plan.ListNeighbors()
		require.LessOrEqual(t, len(neighbors), MaxNeighborCount)
		for _, stripe := range listStripes(plan) {
			require.True(t, stripe.Owner == plan.self.Address || slices.Contains(neighbors, stripe.Owner))
		}
	}
}

func TestHostOutsideEveryCellReadsFromTheTop(t *testing.T) {
	outsider := Host{Name: "outsider", Address: "outsider"}
	require.Empty(t, NewPlan(nil, outsider, DefaultShape).ListNeighbors())
	require.EqualValues(t, TopLevel, NewPlan(buildCells(8, 8), outsider, DefaultShape).getStripeAt(0).DirectRoute[0].Level)
}

// BenchmarkNewPlan includes the routes of every stripe.
func BenchmarkNewPlan(b *testing.B) {
	for _, hostCount := range []int{100, 2000, 20000} {
		b.Run(fmt.Sprint(hostCount), func(b *testing.B) {
			cells := buildFleet(hostCount)
			for b.Loop() {
				listStripes(NewPlan(cells, cells[len(cells)/2].Hosts[0], DefaultShape))
			}
		})
	}
}

// Eight even shares, the bound above, are all stripes in a cell of up to eight hosts.
func TestJoinMovesOneShareInASmallCell(t *testing.T) {
	for size := 2; size <= 8; size++ {
		hosts := buildCells(size)[0].Hosts
		for index := range hosts {
			before, after := newCellLayout(slices.Delete(slices.Clone(hosts), index, index+1), DefaultShape.StripeCount), newCellLayout(hosts, DefaultShape.StripeCount)
			movedCount := 0
			for stripe := range after.owners {
				if before.getOwner(stripe) != after.getOwner(stripe) {
					movedCount++
				}
			}
			require.Less(t, float64(movedCount*size)/float64(DefaultShape.StripeCount), 1.2, "even shares that move in a cell of %d hosts", size)
		}
	}
}
