package tree

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// fleetTrees is the union of the routes that the readers of a version use.
type fleetTrees struct {
	// children is indexed by chunk, then by host. The last host is the origin.
	children [][][]int32
	// These are multiples of the version's size. relayedPerReader is what the hosts receive beyond what
	// the readers need.
	maxUpload, relayedPerReader  float64
	maxNeighborCount, chunkBytes int
}

// buildFleetTrees plans a fleet in which one of every readerInterval hosts reads megabytes in chunks of chunkBytes.
func buildFleetTrees(hostCount, readerInterval int, shape Shape, megabytes, chunkBytes int) fleetTrees {
	hashes, random := make([]chunk.Hash, megabytes*1e6/chunkBytes), rand.NewChaCha8([32]byte{1})
	for index := range hashes {
		_, _ = random.Read(hashes[index][:])
	}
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
	// parents is indexed by host, then by chunk. A host that does not read the version has a TreeRoute for its relaying.
	parents := make([][]int32, hostCount)
	for host, plan := range plans {
		for index, route := range plan.ListBalancedRoutes(hashes) {
			if host%readerInterval != 0 {
				route = plan.GetStripe(hashes[index]).TreeRoute
			}
			parent := hostCount
			if len(route) > 0 {
				parent = indexes[route[0].Address]
			}
			parents[host] = append(parents[host], int32(parent))
		}
		clear(plan.stripes)
	}
	trees := fleetTrees{children: make([][][]int32, len(hashes)), chunkBytes: chunkBytes}
	childCounts, edgeCount := make([]int, hostCount+1), 0
	for index := range trees.children {
		trees.children[index] = make([][]int32, hostCount+1)
		isConnected := make([]bool, hostCount)
		for reader := 0; reader < hostCount; reader += readerInterval {
			for host := reader; host < hostCount && !isConnected[host]; {
				parent := int(parents[host][index])
				trees.children[index][parent] = append(trees.children[index][parent], int32(host))
				childCounts[parent]++
				edgeCount++
				isConnected[host], host = true, parent
			}
		}
	}
	for _, plan := range plans {
		trees.maxNeighborCount = max(trees.maxNeighborCount, len(plan.ListNeighbors()))
	}
	trees.maxUpload = float64(slices.Max(childCounts[:hostCount])) / float64(len(hashes))
	trees.relayedPerReader = float64(edgeCount)/float64(len(hashes)*((hostCount-1)/readerInterval+1)) - 1
	return trees
}

// getBoundRatio returns the simulated time as a multiple of the
// lower bound. Each uplink and downlink carries one chunk at a time at 1 Gbit/s, and each hop adds 1 ms.
// Processors and bulk windows are not modelled.
func (f fleetTrees) getBoundRatio() float64 {
	chunkCount, chunkMs := len(f.children), float64(f.chunkBytes)*8/1e6
	stepCount := float64(chunkCount) + math.Ceil(math.Log2(float64(len(f.children[0])))) - 1
	return simulateBroadcast(f.children, chunkMs) / (stepCount * chunkMs)
}

func TestSimulatedBroadcastIsNearTheBound(t *testing.T) {
	for _, each := range []struct{ hostCount, chunkBytes int }{{100, 64 << 10}, {2000, 64 << 10}, {100, 5 << 10}, {400, 5 << 10}} {
		trees := buildFleetTrees(each.hostCount, 1, DefaultShape, 24, each.chunkBytes)
		require.Less(t, trees.getBoundRatio(), 1.5, "%+v", each)
		require.LessOrEqual(t, trees.maxUpload, 1.25, "%+v", each)
		require.LessOrEqual(t, trees.maxNeighborCount, MaxNeighborCount)
	}
}

// BenchmarkSimulatedBroadcast reports the ratios. Run it with -benchtime 1x.
func BenchmarkSimulatedBroadcast(b *testing.B) {
	for _, hostCount := range []int{100, 2000} {
		for _, readerInterval := range []int{1, 3} {
			for _, chunkBytes := range []int{5 << 10, 64 << 10} {
				b.Run(fmt.Sprintf("hosts=%d/readerInterval=%d/chunkBytes=%d", hostCount, readerInterval, chunkBytes), func(b *testing.B) {
					trees := buildFleetTrees(hostCount, readerInterval, DefaultShape, 24, chunkBytes)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(trees.getBoundRatio(), "x-bound")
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
	chunk    int16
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
func simulateBroadcast(children [][][]int32, chunkMs float64) (nowMs float64) {
	const hopMs = 1
	origin := len(children[0]) - 1
	uplinkFreeMs, downlinkFreeMs := make([]float64, origin+1), make([]float64, origin+1)
	var events eventQueue
	for index := range children {
		// The times differ so that the origin sends the chunks in order.
		events = append(events, transferEvent{timeMs: float64(index) * 1e-9, host: int32(origin), chunk: int16(index), isStored: true})
	}
	for len(events) > 0 {
		event := heap.Pop(&events).(transferEvent)
		if !event.isStored {
			downlinkFreeMs[event.host] = max(event.timeMs, downlinkFreeMs[event.host]) + chunkMs
			event.timeMs, event.isStored = downlinkFreeMs[event.host], true
			if nowMs = max(nowMs, event.timeMs); len(children[event.chunk][event.host]) > 0 {
				heap.Push(&events, event)
			}
			continue
		}
		for _, child := range children[event.chunk][event.host] {
			sendMs := max(event.timeMs, uplinkFreeMs[event.host])
			uplinkFreeMs[event.host] = sendMs + chunkMs
			heap.Push(&events, transferEvent{timeMs: sendMs + hopMs, host: child, chunk: event.chunk})
		}
	}
	return nowMs
}
