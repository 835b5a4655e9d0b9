package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

const promisedStartLatency = 300 * time.Millisecond

func TestColdSearchesStartWithinThePromise(t *testing.T) {
	t.Parallel()
	actual := simulate(defaultStrategy, newSearchBurstScenario(0), 1)
	require.Zero(t, actual.sale.refusedPercent)
	knownfailure.Expect(t, "searches from empty caches saturate the hosts", func(t require.TestingT) {
		require.Less(t, actual.sale.p99, promisedStartLatency)
	})
}

func TestSaleWithUnfinishedFillsStartsWithinThePromise(t *testing.T) {
	t.Parallel()
	settings := saleSettings{hostCount: 224, hostsPerMachine: 10, hasScaledOut: true, isCold: true, waitsForSlowOwners: true}
	actual := simulate(defaultStrategy, newSaleScenario(settings), 1)
	require.Zero(t, actual.sale.refusedPercent)
	knownfailure.Expect(t, "a sale starts late while its hosts' fills wait for slow machines", func(t require.TestingT) {
		require.Less(t, max(actual.sale.p99, actual.tail.p99), promisedStartLatency)
	})
}

func TestColdLookupsOfEachFunctionStartWithinThePromise(t *testing.T) {
	t.Parallel()
	hosts := denseFleet
	hosts.hasOtherTenants = true
	sale, _ := newBurstScenario(hosts, 0, 0).run(newWorld(defaultStrategy, hosts, 1))
	invocationsByFunction := map[string][]*invocation{}
	for _, call := range sale {
		invocationsByFunction[call.version.Function] = append(invocationsByFunction[call.version.Function], call)
	}
	require.Zero(t, describe(sale).refusedPercent)
	knownfailure.Expect(t, "lookups from empty caches start late on shared machines", func(t require.TestingT) {
		for function, invocations := range invocationsByFunction {
			require.Less(t, describe(invocations).p99, promisedStartLatency, function)
		}
	})
}
