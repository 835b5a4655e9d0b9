package tree

import (
	"cmp"
	"container/heap"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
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
					route := getRoute(plan.stripes[stripe])
					if len(route) == 0 {
						originReaderCount++
						continue
					}
					require.True(t, slices.IsSortedFunc(route, func(a, b Source) int { return cmp.Compare(b.Level, a.Level) }))
					require.False(t, slices.ContainsFunc(route, func(source Source) bool { return source.Address == address }))
					// The parent serves this request from its own first choice.
					if next := getRoute(plans[route[0].Address].stripes[stripe]); len(next) > 0 {
						require.Less(t, next[0].Level, route[0].Level)
					}
				}
				require.Equal(t, 1, originReaderCount)
			}
		}
	})
}

func TestPlanIgnoresInputOrder(t *testing.T) {
	cells := buildCells(30, 30, 7)
	self := cells[0].Hosts[3]
	expected := NewPlan(cells, self, DefaultShape).stripes
	slices.Reverse(cells)
	for _, cell := range cells {
		slices.Reverse(cell.Hosts)
	}
	require.Equal(t, expected, NewPlan(cells, self, DefaultShape).stripes)
}

func TestRemovingAHostMovesFewRoots(t *testing.T) {
	hosts := buildCells(64)[0].Hosts
	before := newCellLayout(hosts, DefaultShape.StripeCount)
	for removed := range hosts {
		after := newCellLayout(slices.Delete(slices.Clone(hosts), removed, removed+1), DefaultShape.StripeCount)
		movedCount := 0
		for stripe := range DefaultShape.StripeCount {
			if before.getRootAddresses(stripe)[0] != after.getRootAddresses(stripe)[0] {
				movedCount++
			}
		}
		require.LessOrEqual(t, movedCount, 3)
	}
}

func TestHostOutsideEveryCellReadsFromTheTop(t *testing.T) {
	outsider := Host{Name: "outsider", Address: "outsider"}
	require.Empty(t, NewPlan(nil, outsider, DefaultShape).ListNeighbors())
	require.EqualValues(t, TopLevel, NewPlan(buildCells(8, 8), outsider, DefaultShape).stripes[0].DirectRoute[0].Level)
}

// fleetTrees is the union of the production plans of every host.
type fleetTrees struct {
	// children is indexed by stripe, then by host. The last host is the origin.
	children         [][][]int32
	maxUpload        float64 // of any host, as a multiple of what it receives
	maxNeighborCount int
}

func buildFleetTrees(hostCount int, shape Shape) fleetTrees {
	plans := planAll(buildFleet(hostCount), shape)
	addresses := slices.Sorted(maps.Keys(plans))
	trees := fleetTrees{children: make([][][]int32, shape.StripeCount)}
	for stripe := range trees.children {
		trees.children[stripe] = make([][]int32, hostCount+1)
	}
	childCounts := make([]int, hostCount+1)
	for index, address := range addresses {
		trees.maxNeighborCount = max(trees.maxNeighborCount, len(plans[address].ListNeighbors()))
		for stripe, planned := range plans[address].stripes {
			parent := hostCount
			if len(planned.TreeRoute) > 0 {
				parent, _ = slices.BinarySearch(addresses, planned.TreeRoute[0].Address)
			}
			trees.children[stripe][parent] = append(trees.children[stripe][parent], int32(index))
			childCounts[parent]++
		}
	}
	trees.maxUpload = float64(slices.Max(childCounts)) / float64(shape.StripeCount)
	return trees
}

// getBoundRatio simulates 24 MB in chunks of chunkBytes, and returns the time as a multiple of the
// lower bound. Each uplink and downlink carries one chunk at a time at 1 Gbit/s, and each hop adds 1 ms.
// Processors and bulk credit are not modelled.
func (f fleetTrees) getBoundRatio(chunkBytes int) float64 {
	chunkCount, chunkMs := 24_000_000/chunkBytes, float64(chunkBytes)*8/1e6
	stepCount := float64(chunkCount) + math.Ceil(math.Log2(float64(len(f.children[0])))) - 1
	return simulateBroadcast(f.children, chunkCount, chunkMs) / (stepCount * chunkMs)
}

func TestSimulatedBroadcastIsNearTheBound(t *testing.T) {
	for _, hostCount := range []int{100, 2000} {
		trees := buildFleetTrees(hostCount, DefaultShape)
		require.Less(t, trees.getBoundRatio(64<<10), 1.5, "%d hosts", hostCount)
		require.LessOrEqual(t, trees.maxUpload, 1.25)
		require.LessOrEqual(t, trees.maxNeighborCount, 48)
	}
}

// BenchmarkSimulatedBroadcast compares shapes. Run it with -benchtime 1x.
func BenchmarkSimulatedBroadcast(b *testing.B) {
	for _, hostCount := range []int{100, 2000, 20000} {
		for _, shape := range []Shape{{1, 2}, {4, 4}, {8, 2}, {8, 4}, {16, 2}, {16, 3}, {16, 4}, {16, 8}, {32, 2}, {32, 4}} {
			b.Run(fmt.Sprintf("hosts=%d/stripes=%d,fanout=%d", hostCount, shape.StripeCount, shape.Fanout), func(b *testing.B) {
				trees := buildFleetTrees(hostCount, shape)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(trees.getBoundRatio(64<<10), "x-bound-64KiB")
				b.ReportMetric(trees.getBoundRatio(26<<10), "x-bound-26KiB")
				b.ReportMetric(trees.maxUpload, "x-upload")
				b.ReportMetric(float64(trees.maxNeighborCount), "neighbors")
			})
		}
	}
}

// transferEvent is the arrival of a chunk's first byte at a host or, with isStored, of its last.
type transferEvent struct {
	timeMs   float64
	host     int32
	stripe   int16
	isStored bool
}

type eventQueue []transferEvent

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(a, b int) bool { return q[a].timeMs < q[b].timeMs }
func (q eventQueue) Swap(a, b int)      { q[a], q[b] = q[b], q[a] }
func (q *eventQueue) Push(event any)    { *q = append(*q, event.(transferEvent)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulateBroadcast returns the time at which the last host has the last chunk.
func simulateBroadcast(children [][][]int32, chunkCount int, chunkMs float64) (nowMs float64) {
	const hopMs = 1
	origin := len(children[0]) - 1
	uplinkFreeMs, downlinkFreeMs := make([]float64, origin+1), make([]float64, origin+1)
	random := rand.New(rand.NewPCG(1, 1))
	var events eventQueue
	for range chunkCount {
		events = append(events, transferEvent{host: int32(origin), stripe: int16(random.IntN(len(children))), isStored: true})
	}
	for len(events) > 0 {
		event := heap.Pop(&events).(transferEvent)
		if !event.isStored {
			downlinkFreeMs[event.host] = max(event.timeMs, downlinkFreeMs[event.host]) + chunkMs
			event.timeMs, event.isStored = downlinkFreeMs[event.host], true
			if nowMs = max(nowMs, event.timeMs); len(children[event.stripe][event.host]) > 0 {
				heap.Push(&events, event)
			}
			continue
		}
		for _, child := range children[event.stripe][event.host] {
			sendMs := max(event.timeMs, uplinkFreeMs[event.host])
			uplinkFreeMs[event.host] = sendMs + chunkMs
			heap.Push(&events, transferEvent{timeMs: sendMs + hopMs, host: child, stripe: event.stripe})
		}
	}
	return nowMs
}

func BenchmarkNewPlan(b *testing.B) {
	for _, hostCount := range []int{100, 2000, 20000} {
		b.Run(fmt.Sprint(hostCount), func(b *testing.B) {
			cells := buildFleet(hostCount)
			for b.Loop() {
				NewPlan(cells, cells[len(cells)/2].Hosts[0], DefaultShape)
			}
		})
	}
}
