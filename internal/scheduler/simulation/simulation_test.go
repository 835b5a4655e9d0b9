package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/scheduler/policy"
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

func TestOnSaleBurstAt2000Hosts(t *testing.T) {
	t.Parallel()
	actual := simulate(newProductionStrategy(policy.Options{}), newOnSaleScenario(2000, 6000), 1)
	require.Zero(t, actual.sale.refusedPercent)
	require.Zero(t, actual.tail.refusedPercent)
	require.Zero(t, actual.rejectedCount, "a scheduler offered a slot that was not free")
	require.Less(t, actual.sale.p99, 50*time.Millisecond)
	require.Less(t, actual.tail.p99, 150*time.Millisecond)
}

func TestDeliveryAheadRemovesMostColdStarts(t *testing.T) {
	t.Parallel()
	with := simulate(newProductionStrategy(policy.Options{}), newOnSaleScenario(512, 1000), 2)
	without := simulate(newProductionStrategy(policy.Options{DisableDeliveryAhead: true}), newOnSaleScenario(512, 1000), 2)
	require.Less(t, with.sale.coldPercent, without.sale.coldPercent/4)
}

func TestBurstStartsOnResidentHosts(t *testing.T) {
	t.Parallel()
	for seed, leadIn := range []time.Duration{10 * time.Second, 4 * time.Second} {
		actual := simulate(newProductionStrategy(policy.Options{}), newBurstScenario(leadIn), uint64(seed+1))
		require.Zero(t, actual.sale.refusedPercent)
		require.Less(t, actual.sale.faultingPercent, 1.0)
		require.Less(t, actual.sale.overheadP99, 50*time.Millisecond)
		require.LessOrEqual(t, actual.largeFillCount, 110)
	}
}

func TestHostsFillOneVersionEachWithin600Milliseconds(t *testing.T) {
	t.Parallel()
	w := newWorld(newProductionStrategy(policy.Options{}), 100, 253, 1)
	w.addArrivals(runningCount, time.Second, time.Second, time.Hour, w.drawUniform(appendVersions(nil, 3, largeWorkingSetBytes, largeStoredBytes)))
	w.scheduleArrivals()
	w.runUntil(time.Second + 600*time.Millisecond)
	for _, h := range w.hosts {
		require.Len(t, h.fetching, 1)
	}
}

func TestColdAndMixedBursts(t *testing.T) {
	t.Parallel()
	for _, s := range []scenario{newBurstScenario(0), mixedScenario} {
		actual := simulate(newProductionStrategy(policy.Options{}), s, 1)
		require.Zero(t, actual.sale.refusedPercent)
		require.Less(t, actual.sale.p99, 150*time.Millisecond)
		require.Less(t, actual.sale.overheadP99, 500*time.Millisecond)
		require.LessOrEqual(t, actual.mostLargeOpenCount, 2)
	}
}

func TestDemandReportsDoNotGrowWithTheBurst(t *testing.T) {
	t.Parallel()
	countReports := func(startCount int) int {
		w := newWorld(newProductionStrategy(policy.Options{}), 100, 253, 1)
		w.addArrivals(startCount, time.Second, 2*time.Second, time.Hour, w.drawUniform(appendVersions(nil, 3, smallWorkingSetBytes, smallStoredBytes)))
		w.scheduleArrivals()
		w.runUntil(3 * time.Second)
		return w.demandReportCount
	}
	require.LessOrEqual(t, countReports(10_000), countReports(500))
}

func TestSameSeedGivesSameOutcome(t *testing.T) {
	t.Parallel()
	for _, each := range strategies {
		require.Equal(t, simulate(each.install, newOnSaleScenario(128, 200), 3), simulate(each.install, newOnSaleScenario(128, 200), 3), each.name)
	}
}

// A stale view sends every arrival to the same few warm hosts, which then refuse work while slots are free.
func TestStaleGreedyViewHerdsAndProductionDoesNot(t *testing.T) {
	t.Parallel()
	s := newOnSaleScenario(512, 1000)
	require.Greater(t, simulate(newGreedyStrategy, s, 4).rejectedCount, 1000)
	require.Zero(t, simulate(newProductionStrategy(policy.Options{}), s, 4).rejectedCount)
}

func BenchmarkScenarios(b *testing.B) {
	for _, s := range []struct {
		name string
		scenario
	}{
		{"burst", newBurstScenario(10 * time.Second)},
		{"burst_4s", newBurstScenario(4 * time.Second)},
		{"cold", newBurstScenario(0)},
		{"mixed", mixedScenario},
		{"onsale_2000", newOnSaleScenario(2000, 6000)},
		{"onsale_20000", newOnSaleScenario(20000, 6000)},
	} {
		for _, each := range strategies {
			b.Run(fmt.Sprintf("%s/%s", s.name, each.name), func(b *testing.B) {
				var actual outcome
				for b.Loop() {
					actual = simulate(each.install, s.scenario, 1)
				}
				for name, kind := range map[string]population{"sale": actual.sale, "tail": actual.tail} {
					if kind == (population{}) {
						continue
					}
					b.ReportMetric(kind.p99.Seconds()*1000, name+"-start-p99-ms")
					b.ReportMetric(kind.overheadP50.Seconds()*1000, name+"-overhead-p50-ms")
					b.ReportMetric(kind.overheadP99.Seconds()*1000, name+"-overhead-p99-ms")
					b.ReportMetric(kind.faultingPercent, name+"-faulting-%")
					b.ReportMetric(kind.refusedPercent, name+"-refused-%")
				}
				b.ReportMetric(float64(actual.rejectedCount), "host-rejections")
				b.ReportMetric(float64(actual.largeFillCount), "large-fills")
				b.ReportMetric(float64(actual.deliveredBytes)/1e9, "delivered-GB")
			})
		}
	}
}
