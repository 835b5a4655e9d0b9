package simulation

import (
	"cmp"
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
	fleet
	// arrivals has its own generator, so that every strategy sees the same ones.
	random, arrivals *rand.Rand
	place            func(*invocation)
	publish          func(*wire.FunctionUpdate)
	// preseed calls done when the hosts are ready for a version.
	preseed func(version *wire.Version, done func())
	// addLateHosts raises joinedCount to all hosts.
	addLateHosts   func()
	joinedCount    int
	searchCPUTimes map[string]time.Duration
	// successors holds the versions that have replaced others. The last did so at acknowledgedAt, relative to the burst.
	successors     map[*wire.Version]*wire.Version
	acknowledgedAt time.Duration
	machines       []*machine
	onRestore      func()
	// storedUntil ends the time before the scenario, in which the hosts have stored their plans.
	storedUntil time.Duration
	hosts       []*host
	holders     map[*wire.Version][]*host
	invocations []*invocation // indexed by ID

	rejectedCount, demandReportCount int
	deliveredBytes                   uint64
	// saved is nil unless the scenario has ended its totals before the end of the run.
	saved *totals
}

// totals are the fleet's costs.
type totals struct {
	deliveredBytes uint64
	cpuTime        time.Duration
}

func (w *world) resetTotals() {
	w.deliveredBytes = 0
	for _, m := range w.machines {
		m.usedCPUTime = 0
	}
}

func (w *world) saveTotals() {
	w.saved = &totals{deliveredBytes: w.deliveredBytes}
	for _, m := range w.machines {
		w.saved.cpuTime += m.usedCPUTime
	}
}

type invocation struct {
	id        uint64
	version   *wire.Version
	arrivedAt time.Duration
	// The handler uses cpuTime, and then sleeps for duration.
	cpuTime, duration time.Duration
	// latency and overhead stay zero if the invocation is refused.
	latency, overhead time.Duration
	remoteFaultCount  int
	wasCold, isRerun  bool
	onEnd             func() // may be nil
	// host is nil until the handler has begun.
	host *host
}

type fleet struct {
	hostCount, slotsPerHost, coreCount int
	planBytes                          uint64
	// releaseTime is the median from a credit to the delivery of its event, and resultTime that from a handler's return to the
	// client. They cover the commits and the network, and are zero where strategies are compared.
	releaseTime, resultTime time.Duration
	// hostsPerMachine hosts share the cores and the link. Zero means one.
	hostsPerMachine int
	// The last lateHostCount hosts join with the world's addLateHosts.
	lateHostCount int
	// hasOtherTenants takes 40 to 70% of the CPU time of one machine in seven, and 5 to 15% of the others'.
	hasOtherTenants bool
	// waitsForSlowOwners stops a fill for slowOwnerDelay at each step that it reads from a slow machine.
	waitsForSlowOwners bool
	// installsAhead makes hosts install the large versions that they store.
	installsAhead bool
}

// drawPathTime returns a log-normal time whose 99th percentile is 3.6 times median.
func (w *world) drawPathTime(median time.Duration) time.Duration {
	if median == 0 {
		return 0
	}
	return time.Duration(float64(median) * math.Exp(0.55*w.random.NormFloat64()))
}

var (
	// denseFleet and sparseFleet have the benchmark's two densities.
	denseFleet  = fleet{hostCount: 100, slotsPerHost: 253, coreCount: 2, planBytes: 3 << 30}
	sparseFleet = fleet{hostCount: 1000, slotsPerHost: 25, coreCount: 2, planBytes: 3 << 30}
)

// scenario is a fleet and its load. run returns the invocations of the burst and of the long tail beside it.
type scenario struct {
	fleet
	run func(*world) (sale, tail []*invocation)
}

// population describes the invocations of one kind that arrived during the burst.
type population struct {
	p50, p99, overheadP50, overheadP99           time.Duration
	coldPercent, faultingPercent, refusedPercent float64
	// slowMachinePercent ran on a machine that loses minSlowShare or more.
	slowMachinePercent float64
}

type outcome struct {
	sale, tail                       population
	rejectedCount, demandReportCount int
	totals
	acknowledgedAt time.Duration
	// largeFillCount counts the fills of large versions.
	largeFillCount int
	// largeOpenCount counts the large versions on all hosts, filled or not.
	largeOpenCount int
	// mostLargeOpenCount is the most that one host opened.
	mostLargeOpenCount int
	// usedHostCount hosts run an invocation at the end, and one of them mostRunningCount.
	usedHostCount, mostRunningCount int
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
			Manifest:        binary.BigEndian.AppendUint64(nil, uint64(index+1)),
			Config:          &wire.FunctionConfig{},
			WorkingSetBytes: workingSetBytes,
			StoredBytes:     storedBytes,
			SnapshotBytes:   storedBytes * 7 / 2,
		})
	}
	return versions
}

// newHeapVersions returns the benchmark's three default functions.
func newHeapVersions() (versions []*wire.Version) {
	for _, storedBytes := range []uint64{75 << 20, 134 << 20, 125 << 20} {
		versions = appendVersions(versions, len(versions)+1, largeWorkingSetBytes, storedBytes)
	}
	return versions
}

// deployVersions deploys before the scenario's first second. The first surgedCount functions have surged before.
func (w *world) deployVersions(versions []*wire.Version, isPreseeded bool, surgedCount int) {
	var states []*wire.FunctionState
	for index, version := range versions {
		version.Config.NoPreseed = !isPreseeded
		history := &wire.DemandHistory{PeakDemand: uint32(burstCount * countIf(index < surgedCount))}
		states = append(states, &wire.FunctionState{Name: version.Function, Version: version, History: history})
	}
	w.publish(&wire.FunctionUpdate{IsComplete: true, Functions: states})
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
		w.schedule(call.arrivedAt, func() {
			call.version = cmp.Or(w.successors[call.version], call.version)
			w.place(call)
		})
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

// newBurstScenario is the benchmark's burst profile, or from silence if leadIn is zero. The disks have room for
// storedShare of the versions, which are not preseeded if that is zero.
func newBurstScenario(hosts fleet, leadIn time.Duration, storedShare float64) scenario {
	return scenario{fleet: hosts, run: func(w *world) (sale, tail []*invocation) {
		versions := newHeapVersions()
		draw := w.drawUniform(versions)
		if storedShare > 0 {
			versions = appendVersions(versions, int(float64(hosts.planBytes/largeStoredBytes)/storedShare), largeWorkingSetBytes, largeStoredBytes)
		}
		w.deployVersions(versions, storedShare > 0, 0)
		return w.runBurst(leadIn, draw), nil
	}}
}

func (w *world) runBurst(leadIn time.Duration, draw func() *wire.Version) (sale []*invocation) {
	if leadIn > 0 {
		w.addArrivals(runningCount, time.Second, time.Second, time.Hour, draw)
	}
	start := time.Second + leadIn
	sale = w.addArrivals(burstCount, start, burstDuration, time.Hour, draw)
	w.scheduleArrivals()
	w.runUntil(start + burstDuration/10)
	sale = append(sale, w.crashBusiestHost()...)
	w.runUntil(start + burstDuration + 4*drainDuration)
	return sale
}

// mixedScenario is the benchmark's mixed profile: Zipf traffic over 5 large and 240 small versions, all
// preseeded, at a rate that falls linearly to zero.
var mixedScenario = scenario{fleet: denseFleet, run: func(w *world) (sale, tail []*invocation) {
	const deployDuration, start = 5 * time.Second, 15 * time.Second
	versions := appendVersions(appendVersions(nil, 5, largeWorkingSetBytes, largeStoredBytes), 245, smallWorkingSetBytes, smallStoredBytes)
	w.deployVersions(versions, true, 0)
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
// over long-tail traffic. The first surgedCount of the two have surged before.
func newOnSaleScenario(hostCount, versionCount int, isPreseeded bool, surgedCount int) scenario {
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
	return scenario{fleet: fleet{hostCount: hostCount, slotsPerHost: 25, coreCount: 2, planBytes: 512 << 20}, run: func(w *world) (sale, tail []*invocation) {
		versions := appendVersions(appendVersions(nil, 2, saleWorkingSetBytes, largeStoredBytes), versionCount, tailWorkingSetBytes, smallStoredBytes)
		w.storedUntil = warmupDuration / 2
		w.deployVersions(versions, isPreseeded, surgedCount)
		drawTail, drawSale := w.drawZipf(versions[2:]), w.drawUniform(versions[:2])
		scale := func(perHost float64) int { return int(perHost * float64(hostCount)) }
		w.addArrivals(scale(tailRatePerHost*warmupDuration.Seconds()), 0, warmupDuration, tailHandlerDuration, drawTail)
		w.addArrivals(scale(presalePerHost), w.storedUntil, warmupDuration-w.storedUntil-time.Second, time.Hour, drawSale)
		tail = w.addArrivals(scale(tailRatePerHost*saleDuration.Seconds()), warmupDuration, saleDuration, tailHandlerDuration, drawTail)
		sale = w.addArrivals(scale(salePerHost), warmupDuration, saleDuration, time.Hour, drawSale)
		w.scheduleArrivals()
		w.runUntil(warmupDuration + saleDuration + 2*time.Second)
		return sale, tail
	}}
}

// newOrdinaryScenario runs a minute of traffic on four one-core hosts, of which the second half is measured.
func newOrdinaryScenario(functionCount int, addTraffic func(*world, []*wire.Version, time.Duration) []*invocation) scenario {
	const period = time.Minute
	return scenario{fleet: fleet{hostCount: 4, slotsPerHost: 256, coreCount: 1, planBytes: 768 << 20}, run: func(w *world) (sale, tail []*invocation) {
		versions := appendVersions(nil, functionCount, largeWorkingSetBytes, largeStoredBytes)
		w.deployVersions(versions, true, 0)
		addTraffic(w, versions, time.Second)
		sale = addTraffic(w, versions, time.Second+period)
		w.scheduleArrivals()
		w.runUntil(time.Second + period)
		w.deliveredBytes = 0
		w.runUntil(2*period + drainDuration)
		return sale, nil
	}}
}

var (
	// computeScenario needs half of the fleet's CPU in one function, beside another that sleeps.
	computeScenario = newOrdinaryScenario(2, func(w *world, versions []*wire.Version, start time.Duration) []*invocation {
		w.addArrivals(20*60, start, time.Minute, time.Second, w.drawUniform(versions[1:]))
		calls := w.addArrivals(20*60, start, time.Minute, 0, w.drawUniform(versions[:1]))
		for _, call := range calls {
			call.cpuTime = 100 * time.Millisecond
		}
		return calls
	})
	// steadyScenario restores each of more functions than a disk holds three times a second.
	steadyScenario = newOrdinaryScenario(24, func(w *world, versions []*wire.Version, start time.Duration) []*invocation {
		for _, version := range versions {
			version.Config.NoReuse = true
		}
		return w.addArrivals(3*60*len(versions), start, time.Minute, 0, w.drawUniform(versions))
	})
	// periodicScenario calls each function four times at once, twice a minute.
	periodicScenario = newOrdinaryScenario(12, func(w *world, versions []*wire.Version, start time.Duration) (calls []*invocation) {
		for index := range 2 * len(versions) {
			at := start + time.Duration(index)*time.Minute/time.Duration(2*len(versions))
			calls = append(calls, w.addArrivals(4, at, time.Millisecond, 200*time.Millisecond, w.drawUniform(versions[index%len(versions):][:1]))...)
		}
		return calls
	})
)

func newWorld(install strategy, hosts fleet, seed uint64) *world {
	w := &world{
		random:         rand.New(rand.NewPCG(seed, 0)),
		arrivals:       rand.New(rand.NewPCG(seed, 1)),
		fleet:          hosts,
		storedUntil:    time.Second,
		publish:        func(*wire.FunctionUpdate) {},
		joinedCount:    hosts.hostCount - hosts.lateHostCount,
		searchCPUTimes: make(map[string]time.Duration),
		successors:     make(map[*wire.Version]*wire.Version),
		onRestore:      func() {},
		holders:        make(map[*wire.Version][]*host),
	}
	tenants, hostsPerMachine := rand.New(rand.NewPCG(seed, 2)), max(1, hosts.hostsPerMachine)
	for index := range (hosts.hostCount + hostsPerMachine - 1) / hostsPerMachine {
		added := &machine{clock: &w.engine, index: index, coreFreeAt: make([]time.Duration, hosts.coreCount)}
		if hosts.hasOtherTenants && index%7 == 6 {
			added.stolenShare = minSlowShare + 0.3*tenants.Float64()
		} else if hosts.hasOtherTenants {
			added.stolenShare = 0.05 + 0.1*tenants.Float64()
		}
		w.machines = append(w.machines, added)
	}
	for index := range hosts.hostCount {
		w.hosts = append(w.hosts, &host{world: w, machine: w.machines[index/hostsPerMachine], holdings: make(map[*wire.Version]*holding)})
	}
	if hostsPerMachine > 1 { // Hosts that start together register in any order.
		for _, group := range [][]*host{w.hosts[:w.joinedCount], w.hosts[w.joinedCount:]} {
			tenants.Shuffle(len(group), func(a, b int) { group[a], group[b] = group[b], group[a] })
		}
	}
	for index, h := range w.hosts {
		h.cellIndex = index / cellSize
	}
	w.place = install(w)
	return w
}

func simulate(install strategy, s scenario, seed uint64) outcome {
	w := newWorld(install, s.fleet, seed)
	sale, tail := s.run(w)
	if w.saved == nil {
		w.saveTotals()
	}
	result := outcome{
		sale: describe(sale), tail: describe(tail),
		rejectedCount: w.rejectedCount, demandReportCount: w.demandReportCount, totals: *w.saved, acknowledgedAt: w.acknowledgedAt,
	}
	for _, h := range w.hosts {
		previousCount := result.largeOpenCount
		result.usedHostCount, result.mostRunningCount = result.usedHostCount+countIf(len(h.running) > 0), max(result.mostRunningCount, len(h.running))
		for version, held := range h.holdings {
			if version.StoredBytes > tailStoredBytes && (held.cached || held.runCount > 0) {
				result.largeOpenCount++
				result.largeFillCount += countIf(held.isFilled)
			}
		}
		result.mostLargeOpenCount = max(result.mostLargeOpenCount, result.largeOpenCount-previousCount)
	}
	return result
}

func describe(invocations []*invocation) population {
	if len(invocations) == 0 {
		return population{}
	}
	var latencies, overheads []time.Duration
	var coldCount, faultingCount, slowMachineCount int
	for _, call := range invocations {
		if call.overhead > 0 {
			latencies, overheads = append(latencies, call.latency), append(overheads, call.overhead)
		}
		slowMachineCount += countIf(call.host != nil && call.host.stolenShare >= minSlowShare)
		coldCount += countIf(call.wasCold)
		faultingCount += countIf(call.remoteFaultCount > 0)
	}
	slices.Sort(latencies)
	slices.Sort(overheads)
	toPercent := func(count int) float64 { return 100 * float64(count) / float64(len(invocations)) }
	return population{
		p50:                latencies[len(latencies)/2],
		p99:                latencies[len(latencies)*99/100],
		overheadP50:        overheads[len(overheads)/2],
		overheadP99:        overheads[len(overheads)*99/100],
		slowMachinePercent: toPercent(slowMachineCount),
		coldPercent:        toPercent(coldCount),
		faultingPercent:    toPercent(faultingCount),
		refusedPercent:     toPercent(len(invocations) - len(latencies)),
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
