package tree

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fleetTrees is the union of the routes that the readers of a version use.
type fleetTrees struct {
	// children is indexed by stripe, then by host. The last host is the origin.
	children [][][]int32
	// These are multiples of the version's size. relayedPerReader is what the hosts receive beyond what
	// the readers need.
	maxUpload, relayedPerReader float64
	maxNeighborCount            int
}

// buildFleetTrees plans a fleet in which one of every readerInterval hosts reads a version.
func buildFleetTrees(hostCount, readerInterval int, shape Shape) fleetTrees {
	cells := buildFleet(hostCount)
	var plans []*Plan
	indexes := map[string]int{}
	for _, cell := range cells {
		for _, host := range cell.Hosts {
			indexes[host.Address] = len(plans)
			plans = append(plans, NewPlan(cells, host, shape))
			plans[len(plans)-1].layouts = plans[0].layouts // equal on every host
		}
	}
	trees := fleetTrees{children: make([][][]int32, shape.StripeCount)}
	childCounts, edgeCount := make([]int, hostCount+1), 0
	for stripe := range trees.children {
		trees.children[stripe] = make([][]int32, hostCount+1)
		isConnected := make([]bool, hostCount)
		for reader := 0; reader < hostCount; reader += readerInterval {
			for index := reader; index < hostCount && !isConnected[index]; {
				parent := hostCount
				if route := plans[index].planStripe(stripe).TreeRoute; len(route) > 0 {
					parent = indexes[route[0].Address]
				}
				trees.children[stripe][parent] = append(trees.children[stripe][parent], int32(index))
				childCounts[parent]++
				edgeCount++
				isConnected[index], index = true, parent
			}
		}
	}
	for _, plan := range plans {
		trees.maxNeighborCount = max(trees.maxNeighborCount, len(plan.ListNeighbors()))
	}
	trees.maxUpload = float64(slices.Max(childCounts[:hostCount])) / float64(shape.StripeCount)
	trees.relayedPerReader = float64(edgeCount)/float64(shape.StripeCount*((hostCount-1)/readerInterval+1)) - 1
	return trees
}

// getBoundRatio simulates megabytes in chunks of chunkBytes, and returns the time as a multiple of the
// lower bound. Each uplink and downlink carries one chunk at a time at 1 Gbit/s, and each hop adds 1 ms.
// Processors and bulk credit are not modelled.
func (f fleetTrees) getBoundRatio(megabytes, chunkBytes int) float64 {
	chunkCount, chunkMs := megabytes*1e6/chunkBytes, float64(chunkBytes)*8/1e6
	stepCount := float64(chunkCount) + math.Ceil(math.Log2(float64(len(f.children[0])))) - 1
	return simulateBroadcast(f.children, chunkCount, chunkMs) / (stepCount * chunkMs)
}

func TestSimulatedBroadcastIsNearTheBound(t *testing.T) {
	for _, hostCount := range []int{100, 400} {
		trees := buildFleetTrees(hostCount, 1, DefaultShape)
		require.Less(t, trees.getBoundRatio(24, 5<<10), 1.5, "%d hosts", hostCount)
		require.LessOrEqual(t, trees.maxUpload, 1.25)
		require.LessOrEqual(t, trees.maxNeighborCount, MaxNeighborCount)
	}
}

// Owners miss that bound with few, large chunks and in a large fleet; see journal/chunk-owners.md. The limits are
// the measured ratios, rounded up.
func TestSimulatedBroadcastOfLargeChunksGetsNoSlower(t *testing.T) {
	for hostCount, maxRatio := range map[int]float64{100: 2.4, 2000: 3.5} {
		trees := buildFleetTrees(hostCount, 1, DefaultShape)
		require.Less(t, trees.getBoundRatio(24, 64<<10), maxRatio, "%d hosts", hostCount)
		require.LessOrEqual(t, trees.maxUpload, 1.25)
		require.LessOrEqual(t, trees.maxNeighborCount, MaxNeighborCount)
	}
}

// BenchmarkSimulatedBroadcast compares shapes. Run it with -benchtime 1x.
func BenchmarkSimulatedBroadcast(b *testing.B) {
	for _, hostCount := range []int{100, 2000} {
		for _, readerInterval := range []int{1, 3} {
			for _, shape := range []Shape{{256, 4}, {1024, 2}, {1024, 4}, {1024, 8}} {
				b.Run(fmt.Sprintf("hosts=%d/readerInterval=%d/stripes=%d,fanout=%d", hostCount, readerInterval, shape.StripeCount, shape.Fanout), func(b *testing.B) {
					trees := buildFleetTrees(hostCount, readerInterval, shape)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(trees.getBoundRatio(24, 5<<10), "x-bound-5KiB")
					b.ReportMetric(trees.getBoundRatio(24, 64<<10), "x-bound-64KiB")
					b.ReportMetric(trees.maxUpload, "x-upload")
					b.ReportMetric(trees.relayedPerReader, "x-relayed")
					b.ReportMetric(float64(trees.maxNeighborCount), "neighbors")
				})
			}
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
