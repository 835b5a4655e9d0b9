package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

// The times of these tests are virtual. The order of goroutines still varies, so each limit is far from both outcomes.

// slowDownThirtyfold leaves a host fast enough to answer probes.
func slowDownThirtyfold(machine *simulatedMachine) { machine.slowdown = 30 }

func TestSlowOwnerHardlyDelaysTheOtherHosts(t *testing.T) {
	loads := map[string]struct {
		maxDuration time.Duration
		run         func(f *simulatedFleet, measured []*simulatedHost) []time.Duration
	}{
		// Without hedges, fills take 10 s instead of 1, and chains of faults 2.4 s instead of 0.8.
		"fills": {5 * time.Second, func(f *simulatedFleet, measured []*simulatedHost) []time.Duration {
			return f.fillAll(measured, FillNow)
		}},
		"faults": {1600 * time.Millisecond, (*simulatedFleet).runFaultChains},
	}
	for name, load := range loads {
		t.Run(name, func(t *testing.T) {
			simulateFleet(t, simulationConfig{seed: 1, hostCount: 7, chunkCounts: []int{1000}}, func(f *simulatedFleet) {
				f.hosts[0].injectFault(slowDownThirtyfold)
				f.hosts = f.hosts[1:] // The slow host only serves.
				durations := load.run(f, f.hosts)
				require.Less(f.t, durations[len(durations)/2], load.maxDuration)
				require.Less(f.t, f.getOriginRatio(), 1.2)
			})
		})
	}
}

func TestSlowHostAvoidsNoPeer(t *testing.T) {
	simulateFleet(t, simulationConfig{seed: 1, hostCount: 7, chunkCounts: []int{400}}, func(f *simulatedFleet) {
		deployed, slowHost := f.versions[0], f.hosts[0]
		slowHost.injectFault(slowDownThirtyfold)
		require.NoError(f.t, slowHost.faultInSeries(f.t.Context(), deployed, chainFaultCount))
		require.Zero(f.t, origintest.SumMetric(f.t, slowHost.registry, avoidedPeersMetric))
		require.Less(f.t, f.getOriginRatio(), 1.1)
	})
}

func TestSubscriptionPromotesChunksThatAreStoredAhead(t *testing.T) {
	simulateFleet(t, simulationConfig{seed: 1, hostCount: 1, chunkCounts: []int{1000}}, func(f *simulatedFleet) {
		deployed, host := f.versions[0], f.hosts[0]
		for _, hash := range deployed.Hashes {
			host.fetcher.join(deployed.id, hash, newLocalWaiter(f.t.Context(), mode{isBulk: true, priority: exchange.PriorityBackground}, 0, make(chan arrival, 1)))
		}
		host.fetcher.flush()
		require.NoError(f.t, host.Subscribe(f.t.Context(), deployed.id, deployed.Hashes[990:], chunk.AccessPrivate, func(int, []byte) {}))
		require.Less(f.t, countCachedChunks(host, deployed), 500)
	})
}

func countCachedChunks(host *simulatedHost, deployed version) (count int) {
	for _, hash := range deployed.Hashes {
		if host.HasChunk(hash) {
			count++
		}
	}
	return count
}

// The link needs 0.4 s for the version.
func TestSlowHolderHardlyDelaysAFill(t *testing.T) {
	var duration time.Duration
	simulateFleet(t, simulationConfig{seed: 1, hostCount: 2, chunkCounts: []int{1000}}, func(f *simulatedFleet) {
		deployed, slowHost := f.versions[0], f.hosts[0]
		share := slices.DeleteFunc(slices.Clone(deployed.Hashes), func(hash chunk.Hash) bool {
			return slowHost.fetcher.getTopology().plan.GetStripe(hash).Owner != slowHost.fetcher.self
		})
		require.NoError(f.t, slowHost.Fill(f.t.Context(), deployed.id, share, FillNow))
		slowHost.injectFault(slowDownTenfold)
		startTime := time.Now()
		require.NoError(f.t, f.hosts[1].Fill(f.t.Context(), deployed.id, deployed.Hashes, FillNow))
		duration = time.Since(startTime)
	})
	knownfailure.Expect(t, "a chunk that only a slow host has read from the origin waits for that host", func(t require.TestingT) {
		require.Less(t, duration, time.Second)
	})
}
