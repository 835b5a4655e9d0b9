package swarm

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
)

// startSearches returns how many searches may start at now, and the decision on the next one.
func (b *searchBudget) startSearches(now time.Time) (count int, next searchDecision) {
	for next = b.decide(now); next == startSearch; next = b.decide(now) {
		count++
	}
	return count, next
}

func TestSearchesStopWhileTheyFindNothingAndResumeAfterAFind(t *testing.T) {
	var budget searchBudget
	requireSearches := func(now time.Time, expectedCount int, expectedNext searchDecision) {
		t.Helper()
		count, next := budget.startSearches(now)
		require.Equal(t, expectedCount, count)
		require.Equal(t, expectedNext, next)
	}
	now := time.Now()
	requireSearches(now, initialSearchCount, postponeSearch)
	now = now.Add(searchLifetime + 1)
	requireSearches(now, initialSearchCount, postponeSearch) // Cancelled searches block no later ones.
	for range futileSearchCount {
		budget.recordEmpty()
	}
	requireSearches(now, 0, skipSearch)
	now = now.Add(futileSamplingInterval)
	requireSearches(now, 1, skipSearch)
	budget.recordFound()
	requireSearches(now, searchesPerFind, postponeSearch)
	for range futileSearchCount {
		budget.recordEmpty()
	}
	requireSearches(now.Add(futileLifetime+1), initialSearchCount, postponeSearch)
}

func TestRestartedStoresCauseFewSearchesForChunksThatNoHostHas(t *testing.T) {
	simulateFleet(t, simulationConfig{seed: 1, hostCount: 24, chunkCounts: []int{2000}, areStoresRestarted: true, connectsOnDemand: true}, func(f *simulatedFleet) {
		var searchedCount atomic.Int64
		for _, host := range f.hosts {
			host.Node.server.exchange.Handle = func(requests []exchange.Request) {
				for _, request := range requests {
					if request.Level == tree.OriginLevel {
						searchedCount.Add(1)
					}
				}
				host.Node.server.handleRequests(requests)
			}
		}
		require.NoError(f.t, f.hosts[0].storeVersions(f.t.Context(), f.versions))
		require.Less(f.t, int(searchedCount.Load()), len(f.versions[0].Hashes)*len(f.hosts)/3)
	})
}

func TestRestartedStoresSendNoChunkThatAHostHas(t *testing.T) {
	simulateFleet(t, simulationConfig{seed: 1, hostCount: 24, chunkCounts: []int{2000}, areStoresRestarted: true}, func(f *simulatedFleet) {
		deployed := f.versions[0]
		for index, hash := range deployed.Hashes {
			f.hosts[1].cache.Put(hash, deployed.Stored[index], cache.ClassFilled)
		}
		require.NoError(f.t, f.hosts[0].storeVersions(f.t.Context(), f.versions))
		require.Less(f.t, f.getOriginRatio(), 0.1)
	})
}
