package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
)

var (
	defaultStrategy = newProductionStrategy(placement.Options{})
	strategies      = []struct {
		name    string
		install strategy
	}{
		{"load_only", newProductionStrategy(placement.Options{IgnoreCache: true, DisableDeliveryAhead: true})},
		{"stale_greedy", newGreedyStrategy},
		{"no_delivery_ahead", newProductionStrategy(placement.Options{DisableDeliveryAhead: true})},
		{"production", defaultStrategy},
	}
)

func TestOnSaleBurstAt2000Hosts(t *testing.T) {
	t.Parallel()
	actual := simulate(defaultStrategy, newOnSaleScenario(2000, 6000, false, 0), 1)
	require.Zero(t, actual.sale.refusedPercent)
	require.Zero(t, actual.tail.refusedPercent)
	require.Zero(t, actual.rejectedCount, "a scheduler offered a slot that was not free")
	require.Less(t, actual.sale.p99, 50*time.Millisecond)
	require.Less(t, actual.tail.p99, 150*time.Millisecond)
}

func TestDeliveryAheadRemovesMostColdStarts(t *testing.T) {
	t.Parallel()
	with := simulate(defaultStrategy, newOnSaleScenario(512, 1000, false, 0), 2)
	without := simulate(newProductionStrategy(placement.Options{DisableDeliveryAhead: true}), newOnSaleScenario(512, 1000, false, 0), 2)
	require.Less(t, with.sale.coldPercent, without.sale.coldPercent/4)
}

func TestBurstStartsOnResidentHosts(t *testing.T) {
	t.Parallel()
	for seed, leadIn := range []time.Duration{10 * time.Second, 4 * time.Second} {
		actual := simulate(defaultStrategy, newBurstScenario(denseFleet, leadIn, 0), uint64(seed+1))
		require.Zero(t, actual.sale.refusedPercent)
		require.Less(t, actual.sale.faultingPercent, 1.0)
		require.Less(t, actual.sale.overheadP99, 50*time.Millisecond)
		require.LessOrEqual(t, actual.largeFillCount, 110)
	}
}

func TestColdAndMixedBursts(t *testing.T) {
	t.Parallel()
	for _, s := range []struct {
		scenario
		maxStart, maxOverhead time.Duration
	}{
		// The goal for a cold start is 150 ms, which neither the model nor a cluster meets.
		{newBurstScenario(denseFleet, 0, 0), 225 * time.Millisecond, 800 * time.Millisecond},
		{mixedScenario, 50 * time.Millisecond, 100 * time.Millisecond},
	} {
		actual := simulate(defaultStrategy, s.scenario, 1)
		require.Zero(t, actual.sale.refusedPercent)
		require.Less(t, actual.sale.p99, s.maxStart)
		require.Less(t, actual.sale.overheadP99, s.maxOverhead)
		require.Less(t, float64(actual.largeOpenCount)/float64(s.hostCount), 1.2, "large versions opened on each host")
		require.LessOrEqual(t, actual.mostLargeOpenCount, 2)
	}
}

func TestMoreCopiesOnDiskAreFaster(t *testing.T) {
	t.Parallel()
	previous := time.Hour
	for _, storedShare := range []float64{0, 0.15, 1} {
		actual := simulate(defaultStrategy, newBurstScenario(denseFleet, 0, storedShare), 1).sale.overheadP99
		require.Less(t, actual, previous, "with copies on %v of the hosts", storedShare)
		previous = actual
	}
}

func TestCPUBoundHandlersSpread(t *testing.T) {
	t.Parallel()
	require.Less(t, simulate(defaultStrategy, computeScenario, 1).sale.overheadP99, 500*time.Millisecond)
}

func TestSteadyTrafficMovesNoVersionAgain(t *testing.T) {
	t.Parallel()
	const maxBytesPerCall = 200 << 10
	require.Less(t, simulate(defaultStrategy, steadyScenario, 1).deliveredBytes, uint64(24*3*60*maxBytesPerCall))
	require.Zero(t, simulate(defaultStrategy, periodicScenario, 1).largeFillCount)
}

// Each report follows a growth by a fixed share, so their number grows with the logarithm of the burst.
func TestDemandReportsDoNotGrowWithTheBurst(t *testing.T) {
	t.Parallel()
	countReports := func(startCount int) int {
		w := newWorld(defaultStrategy, denseFleet, 1)
		versions := appendVersions(nil, 3, smallWorkingSetBytes, smallStoredBytes)
		w.deployVersions(versions, false, 0)
		w.addArrivals(startCount, time.Second, 2*time.Second, time.Hour, w.drawUniform(versions))
		w.scheduleArrivals()
		w.runUntil(3 * time.Second)
		return w.demandReportCount
	}
	require.LessOrEqual(t, countReports(10_000), countReports(500)*3/2)
	require.LessOrEqual(t, countReports(20_000), countReports(2000)*11/10)
}

func TestHostsFillOneVersionEachWithin600Milliseconds(t *testing.T) {
	t.Parallel()
	w := newWorld(defaultStrategy, denseFleet, 1)
	versions := appendVersions(nil, 3, largeWorkingSetBytes, largeStoredBytes)
	w.deployVersions(versions, false, 0)
	w.addArrivals(runningCount, time.Second, time.Second, time.Hour, w.drawUniform(versions))
	w.scheduleArrivals()
	w.runUntil(time.Second + 600*time.Millisecond)
	for _, h := range w.hosts {
		require.Len(t, h.plan, 1)
	}
}

func TestSameSeedGivesSameOutcome(t *testing.T) {
	t.Parallel()
	for _, each := range strategies {
		require.Equal(t, simulate(each.install, newOnSaleScenario(128, 200, false, 0), 3), simulate(each.install, newOnSaleScenario(128, 200, false, 0), 3), each.name)
	}
}

// A stale view sends every arrival to the same few warm hosts, which then refuse work while slots are free.
func TestStaleGreedyViewHerdsAndProductionDoesNot(t *testing.T) {
	t.Parallel()
	s := newOnSaleScenario(512, 1000, false, 0)
	require.Greater(t, simulate(newGreedyStrategy, s, 4).rejectedCount, 1000)
	require.Zero(t, simulate(defaultStrategy, s, 4).rejectedCount)
}

type namedScenario struct {
	name string
	scenario
}

func BenchmarkScenarios(b *testing.B) {
	scenarios := []namedScenario{
		{"mixed", mixedScenario}, {"compute", computeScenario}, {"steady", steadyScenario}, {"periodic", periodicScenario},
		{"onsale_2000", newOnSaleScenario(2000, 6000, true, 0)},
		{"onsale_2000_with_history", newOnSaleScenario(2000, 6000, true, 2)},
	}
	for _, hosts := range []fleet{denseFleet, sparseFleet} {
		suffix := fmt.Sprintf("_%d_hosts", hosts.hostCount)
		scenarios = append(scenarios,
			namedScenario{"burst" + suffix, newBurstScenario(hosts, 10*time.Second, 0)},
			namedScenario{"burst_4s" + suffix, newBurstScenario(hosts, 4*time.Second, 0)},
			namedScenario{"silent" + suffix, newBurstScenario(hosts, 0, 1)},
			namedScenario{"silent_15_percent" + suffix, newBurstScenario(hosts, 0, 0.15)},
			namedScenario{"cold" + suffix, newBurstScenario(hosts, 0, 0)})
	}
	for _, s := range scenarios {
		for _, each := range strategies {
			b.Run(fmt.Sprintf("%s/%s", s.name, each.name), func(b *testing.B) { reportOutcome(b, each.install, s.scenario, 1) })
		}
	}
}

func reportOutcome(b *testing.B, install strategy, s scenario, seed uint64) {
	var actual outcome
	for b.Loop() {
		actual = simulate(install, s, seed)
	}
	for name, kind := range map[string]population{"sale": actual.sale, "tail": actual.tail} {
		if kind == (population{}) {
			continue
		}
		b.ReportMetric(kind.p50.Seconds()*1000, name+"-start-p50-ms")
		b.ReportMetric(kind.p99.Seconds()*1000, name+"-start-p99-ms")
		b.ReportMetric(kind.overheadP50.Seconds()*1000, name+"-overhead-p50-ms")
		b.ReportMetric(kind.overheadP99.Seconds()*1000, name+"-overhead-p99-ms")
		b.ReportMetric(kind.faultingPercent, name+"-faulting-%")
		b.ReportMetric(kind.refusedPercent, name+"-refused-%")
		b.ReportMetric(kind.slowMachinePercent, name+"-on-slow-machines-%")
	}
	b.ReportMetric(float64(actual.usedHostCount), "used-hosts")
	b.ReportMetric(float64(actual.mostRunningCount), "most-running")
	b.ReportMetric(float64(actual.rejectedCount), "host-rejections")
	b.ReportMetric(float64(actual.largeFillCount), "large-fills")
	b.ReportMetric(float64(actual.largeOpenCount), "large-openings")
	b.ReportMetric(float64(actual.deliveredBytes)/1e9, "delivered-GB")
	b.ReportMetric(actual.cpuTime.Seconds(), "cpu-s")
	b.ReportMetric(actual.acknowledgedAt.Seconds(), "deploy-acknowledged-s")
}
