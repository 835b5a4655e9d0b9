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

func TestSameSeedGivesSameOutcome(t *testing.T) {
	t.Parallel()
	for _, each := range strategies {
		require.Equal(t, simulate(each.install, newOnSaleScenario(128, 200), 3), simulate(each.install, newOnSaleScenario(128, 200), 3), each.name)
	}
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
