package simulation

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

type world struct {
	engine
	// arrivals has its own generator, so that every strategy sees the same ones.
	random, arrivals *rand.Rand
	place            func(*invocation)
	// preseed is nil if the strategy has no schedulers.
	preseed      func(*wire.Version)
	slotsPerHost int
	hosts        []*host
	holders      map[*wire.Version][]*host
	invocations  []*invocation // indexed by ID

	rejectedCount, demandReportCount int
	deliveredBytes                   uint64
}

type invocation struct {
	id                  uint64
	version             *wire.Version
	arrivedAt, duration time.Duration
	// latency and overhead stay zero if the invocation is refused.
	latency, overhead time.Duration
	remoteFaultCount  int
	wasCold, isRerun  bool
}

// scenario is a fleet and its load. run returns the invocations of the burst and of the long tail beside it.
type scenario struct {
	hostCount, slotsPerHost int
	run                     func(*world) (sale, tail []*invocation)
}

// population describes the invocations of one kind that arrived during the burst.
type population struct {
	p99, overheadP50, overheadP99                time.Duration
	coldPercent, faultingPercent, refusedPercent float64
}

type outcome struct {
	sale, tail                       population
	rejectedCount, demandReportCount int
	deliveredBytes                   uint64
	// largeFillCount counts the fills of large versions, and mostLargeOpenCount is the most that one host opened.
	largeFillCount, mostLargeOpenCount int
	// largeOpenCount counts the large versions on all hosts, filled or not.
	largeOpenCount int
}

const (
	largeStoredBytes = 110 << 20
	smallStoredBytes = 8 << 20
	// The benchmark's functions have no warm-up event, so their working sets are small.
	largeWorkingSetBytes = 4 << 20
	smallWorkingSetBytes = 2 << 20

	burstDuration = 10 * time.Second
	burstCount    = 20_000
	runningCount  = 200
	drainDuration = 10 * time.Second
)

// appendVersions adds versions until there are totalCount.
func appendVersions(versions []*wire.Version, totalCount int, workingSetBytes, storedBytes uint64) []*wire.Version {
	for index := len(versions); index < totalCount; index++ {
		versions = append(versions, &wire.Version{
			Function:        fmt.Sprintf("function-%d", index),
			Manifest:        binary.BigEndian.AppendUint64(nil, uint64(index)),
			WorkingSetBytes: workingSetBytes,
			StoredBytes:     storedBytes,
			SnapshotBytes:   storedBytes * 7 / 2,
		})
	}
	return versions
}

func (w *world) drawUniform(versions []*wire.Version) func() *wire.Version {
	return func() *wire.Version { return versions[w.arrivals.IntN(len(versions))] }
}

func (w *world) drawZipf(versions []*wire.Version) func() *wire.Version {
	ranks := rand.NewZipf(w.arrivals, 1.1, 1, uint64(len(versions)-1))
	return func() *wire.Version { return versions[ranks.Uint64()] }
}

// addArrivals schedules count invocations at a constant rate. The caller may move them until the world runs.
func (w *world) addArrivals(count int, start, period, duration time.Duration, draw func() *wire.Version) []*invocation {
	calls := make([]*invocation, count)
	for index := range calls {
		arrivedAt := start + time.Duration(w.arrivals.Int64N(int64(period)))
		calls[index] = &invocation{id: uint64(len(w.invocations)), version: draw(), arrivedAt: arrivedAt, duration: duration}
		w.invocations = append(w.invocations, calls[index])
	}
	return calls
}

func (w *world) scheduleArrivals() {
	for _, call := range w.invocations {
		w.schedule(call.arrivedAt, func() { w.place(call) })
	}
}

// crashBusiestHost returns the reruns of its invocations.
func (w *world) crashBusiestHost() (reruns []*invocation) {
	busiest := slices.MaxFunc(w.hosts, func(a, b *host) int { return len(a.running) - len(b.running) })
	for _, call := range busiest.crash() {
		rerun := &invocation{id: uint64(len(w.invocations)), version: call.version, arrivedAt: w.elapsed, duration: call.duration, isRerun: true}
		w.invocations, reruns = append(w.invocations, rerun), append(reruns, rerun)
		w.place(rerun)
	}
	return reruns
}

// newBurstScenario is the benchmark's burst profile on 100 hosts, or its cold profile if leadIn is zero.
func newBurstScenario(leadIn time.Duration) scenario {
	return scenario{hostCount: 100, slotsPerHost: 253, run: func(w *world) (sale, tail []*invocation) {
		var versions []*wire.Version
		for _, storedBytes := range []uint64{75 << 20, 134 << 20, 125 << 20} {
			versions = appendVersions(versions, len(versions)+1, largeWorkingSetBytes, storedBytes)
		}
		draw := w.drawUniform(versions)
		if leadIn > 0 {
			w.addArrivals(runningCount, time.Second, time.Second, time.Hour, draw)
		}
		start := time.Second + leadIn
		sale = w.addArrivals(burstCount, start, burstDuration, time.Hour, draw)
		w.scheduleArrivals()
		w.runUntil(start + burstDuration/10)
		sale = append(sale, w.crashBusiestHost()...)
		w.runUntil(start + burstDuration + drainDuration)
		return sale, nil
	}}
}

// mixedScenario is the benchmark's mixed profile: Zipf traffic over 5 large and 240 small versions, all
// preseeded, at a rate that falls linearly to zero.
var mixedScenario = scenario{hostCount: 100, slotsPerHost: 253, run: func(w *world) (sale, tail []*invocation) {
	const deployDuration, start = 5 * time.Second, 15 * time.Second
	versions := appendVersions(appendVersions(nil, 5, largeWorkingSetBytes, largeStoredBytes), 245, smallWorkingSetBytes, smallStoredBytes)
	for _, version := range versions {
		if w.preseed != nil {
			w.preseed(version)
		}
	}
	draw := w.drawZipf(versions)
	w.addArrivals(runningCount, deployDuration, time.Second, time.Hour, draw)
	sale = w.addArrivals(burstCount, 0, burstDuration, time.Hour, draw)
	for _, call := range sale {
		call.arrivedAt = start + burstDuration - time.Duration(math.Sqrt(float64(burstDuration)*float64(call.arrivedAt)))
	}
	w.scheduleArrivals()
	w.runUntil(start + burstDuration + drainDuration)
	return sale, nil
}}

// newOnSaleScenario scales with the number of hosts: two functions go from 0.1 to 20 sandboxes a host,
// over long-tail traffic. No version is preseeded.
func newOnSaleScenario(hostCount, versionCount int) scenario {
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
	return scenario{hostCount: hostCount, slotsPerHost: 25, run: func(w *world) (sale, tail []*invocation) {
		versions := appendVersions(appendVersions(nil, 2, saleWorkingSetBytes, largeStoredBytes), versionCount, tailWorkingSetBytes, smallStoredBytes)
		drawTail, drawSale := w.drawZipf(versions[2:]), w.drawUniform(versions[:2])
		scale := func(perHost float64) int { return int(perHost * float64(hostCount)) }
		w.addArrivals(scale(tailRatePerHost*warmupDuration.Seconds()), 0, warmupDuration, tailHandlerDuration, drawTail)
		w.addArrivals(scale(presalePerHost), 0, warmupDuration-time.Second, time.Hour, drawSale)
		tail = w.addArrivals(scale(tailRatePerHost*saleDuration.Seconds()), warmupDuration, saleDuration, tailHandlerDuration, drawTail)
		sale = w.addArrivals(scale(salePerHost), warmupDuration, saleDuration, time.Hour, drawSale)
		w.scheduleArrivals()
		w.runUntil(warmupDuration + saleDuration + 2*time.Second)
		return sale, tail
	}}
}

func newWorld(install strategy, hostCount, slotsPerHost int, seed uint64) *world {
	w := &world{
		random:       rand.New(rand.NewPCG(seed, 0)),
		arrivals:     rand.New(rand.NewPCG(seed, 1)),
		slotsPerHost: slotsPerHost,
		holders:      make(map[*wire.Version][]*host),
	}
	for range hostCount {
		w.hosts = append(w.hosts, &host{world: w, holdings: make(map[*wire.Version]*holding)})
	}
	w.place = install(w)
	return w
}

func simulate(install strategy, s scenario, seed uint64) outcome {
	w := newWorld(install, s.hostCount, s.slotsPerHost, seed)
	sale, tail := s.run(w)
	result := outcome{
		sale: describe(sale), tail: describe(tail),
		rejectedCount: w.rejectedCount, demandReportCount: w.demandReportCount, deliveredBytes: w.deliveredBytes,
	}
	for _, h := range w.hosts {
		openCount := 0
		for version, held := range h.holdings {
			if version.StoredBytes > smallStoredBytes {
				openCount++
				result.largeFillCount += countIf(held.isFilled)
			}
		}
		result.largeOpenCount += openCount
		result.mostLargeOpenCount = max(result.mostLargeOpenCount, openCount)
	}
	return result
}

func describe(invocations []*invocation) population {
	if len(invocations) == 0 {
		return population{}
	}
	var latencies, overheads []time.Duration
	var coldCount, faultingCount int
	for _, call := range invocations {
		if call.overhead > 0 {
			latencies, overheads = append(latencies, call.latency), append(overheads, call.overhead)
		}
		coldCount += countIf(call.wasCold)
		faultingCount += countIf(call.remoteFaultCount > 0)
	}
	slices.Sort(latencies)
	slices.Sort(overheads)
	toPercent := func(count int) float64 { return 100 * float64(count) / float64(len(invocations)) }
	return population{
		p99:             latencies[len(latencies)*99/100],
		overheadP50:     overheads[len(overheads)/2],
		overheadP99:     overheads[len(overheads)*99/100],
		coldPercent:     toPercent(coldCount),
		faultingPercent: toPercent(faultingCount),
		refusedPercent:  toPercent(len(invocations) - len(latencies)),
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
