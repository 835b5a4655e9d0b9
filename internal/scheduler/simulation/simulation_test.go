package simulation

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

// The workload is the on-sale burst, scaled by the number of hosts: two functions go from 0.1 to 20
// sandboxes a host, over long-tail traffic. No host holds the sale's versions before it needs them.
const (
	warmupDuration      = 30 * time.Second
	saleDuration        = 15 * time.Second
	presalePerHost      = 0.1
	salePerHost         = 20
	saleWorkingSetBytes = 24 << 20

	tailRatePerHost     = 0.25
	tailWorkingSetBytes = 5 << 20
	tailHandlerDuration = 100 * time.Millisecond
)

var strategies = []struct {
	name    string
	install strategy
}{
	{"load_only", newProductionStrategy(policy.Options{IgnoreCache: true, DisableDeliveryAhead: true})},
	{"stale_greedy", newGreedyStrategy},
	{"no_delivery_ahead", newProductionStrategy(policy.Options{DisableDeliveryAhead: true})},
	{"production", newProductionStrategy(policy.Options{})},
}

type world struct {
	engine
	random      *rand.Rand
	hosts       []*host
	holders     map[*wire.Version][]*host
	invocations []*invocation // indexed by ID

	rejectedCount  int
	deliveredBytes uint64
}

type invocation struct {
	id                  uint64
	version             *wire.Version
	arrivedAt, duration time.Duration
	// latency stays zero if the invocation is refused.
	latency time.Duration
	wasCold bool
}

// population describes the invocations of one kind that arrived during the sale.
type population struct {
	p50, p99                    time.Duration
	coldPercent, refusedPercent float64
}

type outcome struct {
	sale, tail     population
	rejectedCount  int
	deliveredBytes uint64
}

func newVersion(index int, workingSetBytes uint64) *wire.Version {
	return &wire.Version{
		Function:        fmt.Sprintf("function-%d", index),
		Manifest:        binary.BigEndian.AppendUint64(nil, uint64(index)),
		WorkingSetBytes: workingSetBytes,
	}
}

func simulate(install strategy, hostCount, versionCount int, seed uint64) outcome {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), holders: make(map[*wire.Version][]*host)}
	for range hostCount {
		w.hosts = append(w.hosts, &host{world: w, holdings: make(map[*wire.Version]*holding)})
	}
	place := install(w)

	versions := []*wire.Version{newVersion(0, saleWorkingSetBytes), newVersion(1, saleWorkingSetBytes)}
	for len(versions) < versionCount {
		versions = append(versions, newVersion(len(versions), tailWorkingSetBytes))
	}
	// The arrivals have their own generator, so that every strategy sees the same ones.
	arrivals := rand.New(rand.NewPCG(seed, 1))
	popularity := rand.NewZipf(arrivals, 1.1, 1, uint64(versionCount-3))
	drawTail := func() *wire.Version { return versions[2+popularity.Uint64()] }
	drawSale := func() *wire.Version { return versions[arrivals.IntN(2)] }
	addArrivals := func(perHost float64, start, period, duration time.Duration, draw func() *wire.Version) []*invocation {
		first := len(w.invocations)
		for range int(perHost * float64(hostCount)) {
			arrivedAt := start + time.Duration(arrivals.Int64N(int64(period)))
			call := &invocation{id: uint64(len(w.invocations)), version: draw(), arrivedAt: arrivedAt, duration: duration}
			w.invocations = append(w.invocations, call)
			w.schedule(arrivedAt, func() { place(call) })
		}
		return w.invocations[first:]
	}
	addArrivals(tailRatePerHost*warmupDuration.Seconds(), 0, warmupDuration, tailHandlerDuration, drawTail)
	addArrivals(presalePerHost, 0, warmupDuration-time.Second, time.Hour, drawSale)
	tail := addArrivals(tailRatePerHost*saleDuration.Seconds(), warmupDuration, saleDuration, tailHandlerDuration, drawTail)
	sale := addArrivals(salePerHost, warmupDuration, saleDuration, time.Hour, drawSale)

	w.runUntil(warmupDuration)
	w.rejectedCount, w.deliveredBytes = 0, 0
	w.runUntil(warmupDuration + saleDuration + 2*time.Second)
	return outcome{sale: describe(sale), tail: describe(tail), rejectedCount: w.rejectedCount, deliveredBytes: w.deliveredBytes}
}

func describe(invocations []*invocation) population {
	var latencies []time.Duration
	coldCount := 0
	for _, call := range invocations {
		if call.latency > 0 {
			latencies = append(latencies, call.latency)
		}
		if call.wasCold {
			coldCount++
		}
	}
	slices.Sort(latencies)
	return population{
		p50:            latencies[len(latencies)/2],
		p99:            latencies[len(latencies)*99/100],
		coldPercent:    100 * float64(coldCount) / float64(len(invocations)),
		refusedPercent: 100 * float64(len(invocations)-len(latencies)) / float64(len(invocations)),
	}
}

func TestOnSaleBurstAt2000Hosts(t *testing.T) {
	t.Parallel()
	actual := simulate(newProductionStrategy(policy.Options{}), 2000, 6000, 1)
	require.Zero(t, actual.sale.refusedPercent)
	require.Zero(t, actual.tail.refusedPercent)
	require.Zero(t, actual.rejectedCount, "a scheduler offered a slot that was not free")
	require.Less(t, actual.sale.p99, 50*time.Millisecond)
	require.Less(t, actual.tail.p99, 150*time.Millisecond)
}

func TestDeliveryAheadRemovesMostColdStarts(t *testing.T) {
	t.Parallel()
	with := simulate(newProductionStrategy(policy.Options{}), 512, 1000, 2)
	without := simulate(newProductionStrategy(policy.Options{DisableDeliveryAhead: true}), 512, 1000, 2)
	require.Less(t, with.sale.coldPercent, without.sale.coldPercent/4)
}

func TestSameSeedGivesSameOutcome(t *testing.T) {
	t.Parallel()
	for _, each := range strategies {
		require.Equal(t, simulate(each.install, 128, 200, 3), simulate(each.install, 128, 200, 3), each.name)
	}
}

func BenchmarkOnSale(b *testing.B) {
	for _, hostCount := range []int{2000, 20000} {
		for _, each := range strategies {
			b.Run(fmt.Sprintf("hosts=%d/%s", hostCount, each.name), func(b *testing.B) {
				var actual outcome
				for b.Loop() {
					actual = simulate(each.install, hostCount, 6000, 1)
				}
				for name, kind := range map[string]population{"sale": actual.sale, "tail": actual.tail} {
					b.ReportMetric(kind.p50.Seconds()*1000, name+"-p50-ms")
					b.ReportMetric(kind.p99.Seconds()*1000, name+"-p99-ms")
					b.ReportMetric(kind.coldPercent, name+"-cold-%")
					b.ReportMetric(kind.refusedPercent, name+"-refused-%")
				}
				b.ReportMetric(float64(actual.rejectedCount), "host-rejections")
				b.ReportMetric(float64(actual.deliveredBytes)/1e9, "delivered-GB")
			})
		}
	}
}
