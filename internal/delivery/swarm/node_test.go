package swarm

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

// originBound is the promised limit of origin reads, as a multiple of a version's size.
const originBound = 3.0

func TestEveryHostReceivesEveryChunk(t *testing.T) {
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, fleetConfig{hostCount: 20, cellSize: 8})
			deployed := f.deploy(1, 256, 4<<10)
			f.runReads(f.hosts, deployed, read)
			require.GreaterOrEqual(t, f.getOriginRatio(deployed), 1.0)
			require.Less(t, f.getOriginRatio(deployed), originBound)
		})
	}
}

func TestSingleHostReadsOrigin(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 1})
	deployed := f.deploy(1, 64, chunk.Size)
	f.runReads(f.hosts, deployed, subscribeAndFault)

	_, err := f.hosts[0].Source(deployed.id).Get(t.Context(), chunktest.GenerateSet(2, 1, 16).Hashes[0])
	require.ErrorIs(t, err, chunk.ErrNotFound)
}

func TestSmallSubscriptionPassesOnlyThroughRoots(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 16})
	deployed := f.deploy(1, maxDirectCount, 4<<10)
	subscriber := f.hosts[0]
	f.runReads(f.hosts[:1], deployed, subscribeAll)
	for _, hash := range deployed.Hashes {
		route := subscriber.fetcher.getTopology().plan.GetStripe(hash).DirectRoute
		for _, host := range f.hosts[1:] {
			if host.HasChunk(hash) {
				require.Contains(t, route, tree.Source{Address: host.endpoint.Address(), Level: tree.TopLevel})
			}
		}
	}
}

func TestSharedChunksAreReadOnce(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 4})
	first := f.deploy(1, 64, 4<<10)
	second := version{Set: first.Set, id: first.Hashes[1]}
	f.runReads(f.hosts, first, subscribeAll)
	f.runReads(f.hosts, second, subscribeAll)
	require.Zero(t, f.origin.GetReadBytes(second.id))
}

func TestClearedCachesCostOneMoreRead(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 6})
	deployed := f.deploy(1, 128, 4<<10)
	for round := range 4 {
		before := f.getOriginRatio(deployed)
		f.runReads(f.hosts, deployed, subscribeAll)
		require.InDelta(t, 1.5, f.getOriginRatio(deployed)-before, 0.501, "round %d", round)
		for _, host := range f.hosts {
			require.NoError(t, host.Cache().Clear())
			require.False(t, slices.ContainsFunc(deployed.Hashes, host.HasChunk))
		}
	}
}

// fillOwners has each host fetch the chunks that it owns.
func (f *fleet) fillOwners(deployed version) {
	f.runReads(f.hosts, deployed, func(ctx context.Context, host *testHost, share version) error {
		share.Hashes = slices.DeleteFunc(slices.Clone(share.Hashes), func(hash chunk.Hash) bool { return !host.isOwner(hash) })
		return fillCache(ctx, host, share)
	})
}

func TestHostsWithConflictingViewsFinish(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 12, cellSize: 6})
	// Every host plans without three others, and without the memory of having seen them.
	for index, host := range f.hosts {
		host.fetcher.topology.Store(&topology{plan: host.fetcher.getTopology().plan})
		f.publishView(f.hosts[index:index+1], slices.Concat(f.hosts, f.hosts)[index:index+9])
	}
	deployed := f.deploy(1, 256, 4<<10)
	f.runReads(f.hosts, deployed, subscribeAndFault)
	require.Less(t, f.getOriginRatio(deployed), originBound)
}

func TestDepartedHostKeepsItsPositionsForAWhile(t *testing.T) {
	members := []*wire.Member{}
	for index, name := range []string{"a", "b", "c", "d", "e", "f"} {
		members = append(members, &wire.Member{Name: name, Address: name, Role: wire.Role_ROLE_HOST, Cell: "cell", Epoch: uint64(index + 1)})
	}
	self, now := tree.Host{Name: "a", Address: "a"}, time.Now()
	complete := new(topology).update(membership.NewView(members), self, tree.DefaultShape, now)
	reduced := complete.update(membership.NewView(members[:5]), self, tree.DefaultShape, now)
	require.False(t, reduced.isMember("f"))
	require.Equal(t, complete.plan.ListNeighbors(), reduced.plan.ListNeighbors())

	expired := reduced.update(membership.NewView(members[:5]), self, tree.DefaultShape, now.Add(2*departureDelay))
	require.NotContains(t, expired.plan.ListNeighbors(), "f")
}

func TestCorruptCacheIsDetectedAndRefetched(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 4})
	deployed := f.deploy(1, 64, 4<<10)
	f.runReads(f.hosts, deployed, subscribeAll)
	failedHost := f.hosts[0]
	f.waitUntil(func() bool { return failedHost.cache.SizeBytes() == deployed.StoredBytes+64*chunklog.RecordOverhead })
	failedHost.stop()
	require.NoError(t, chunklog.Corrupt(failedHost.directory))
	f.startHost(failedHost)
	f.publishView(f.hosts, f.hosts)

	f.runReads(f.hosts, deployed, faultAll)
	require.EqualValues(t, 64, f.getMetric(failedHost, hashFailuresMetric))
	require.Less(t, f.getOriginRatio(deployed), originBound)
}

// The owner's cache takes the bytes for verified, as it would after a fault of its memory, so they reach the link.
func TestCorruptTransferFromAnOwnerCostsOnlyTime(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 4})
	deployed := f.deploy(1, 256, 4<<10)
	faultyHost := f.findTopRoot(deployed.id)
	corruptCount := 0
	for index, hash := range deployed.Hashes {
		if faultyHost.isOwner(hash) && index%2 == 0 {
			corrupt := slices.Clone(deployed.Stored[index])
			corrupt[len(corrupt)/2] ^= 1
			faultyHost.cache.Put(hash, corrupt, cache.ClassOwned)
			corruptCount++
		}
	}
	others := f.listHostsExcept(faultyHost)
	f.runReads(others, deployed, fillCache)
	f.runReads(others, deployed, subscribeAndFault)
	var failureCount int64
	for _, host := range others {
		failureCount += f.getMetric(host, hashFailuresMetric)
	}
	t.Logf("%d hash failures for %d corrupt chunks", failureCount, corruptCount)
	require.Positive(t, failureCount)
	require.Less(t, f.getOriginRatio(deployed), originBound)
}

// The origin and the first holders are slow, and every host misses at once (field fault 7).
func TestHerdingStaysWithinOriginBound(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 32, cellSize: 16, linkBitsPerSecond: 20e6})
	deployed := f.deploy(1, 256, 4<<10)
	f.origin.RestartWithLinkRate(4e6)
	f.runReads(f.hosts, deployed, subscribeAndFault)
	require.Less(t, f.getOriginRatio(deployed), originBound)
	for _, host := range f.hosts {
		// Without the trees one holder would serve 31 times the version's size.
		require.Less(t, f.getMetric(host, servedBytesMetric), 8*deployed.StoredBytes, host.member.Name)
	}
}

// A top root fails while more than 300 readers are blocked on its chunks (field fault 8).
func TestDyingPeerInMidTransfer(t *testing.T) {
	failures := map[string]func(*testHost){
		"killed": func(host *testHost) { host.stop() },
		"silent": func(host *testHost) { host.endpoint.SetIsolated(true) },
	}
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetConfig{hostCount: 21, cellSize: 11, linkBitsPerSecond: 20e6})
			deployed := f.deploy(1, 256, 8<<10)
			failedHost := f.findTopRoot(deployed.id)
			wait := f.startReads(f.listHostsExcept(failedHost), deployed, subscribeAndFault)
			f.waitUntil(func() bool { return f.getMetric(failedHost, servedBytesMetric) > 0 })
			fail(failedHost)
			failTime := time.Now()
			wait()
			t.Logf("reads ended %s after the failure", time.Since(failTime))
			require.Less(t, f.getOriginRatio(deployed), originBound)
		})
	}
}

func TestAwaitedFillOutlivesAnOwnerThatIsKilledInMidTransfer(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 4, linkBitsPerSecond: 50e6})
	deployed := f.deploy(1, 512, 8<<10)
	failedHost := f.findTopRoot(deployed.id)
	others := f.listHostsExcept(failedHost)
	wait := f.startReads(others, deployed, fillCache)
	f.waitUntil(func() bool { return f.getMetric(failedHost, servedBytesMetric) > 0 })
	failedHost.stop()
	wait()
	for _, host := range others {
		require.True(t, hasAllChunks(host, deployed.Hashes), host.member.Name)
	}
	f.runReads(others, deployed, subscribeAll)
	require.Less(t, f.getOriginRatio(deployed), originBound)
}

// A root drops all packets before any connection to it opens (field fault 8).
func TestSilentPeerIsAvoidedUntilItAnswers(t *testing.T) {
	for name, disableHedges := range map[string]bool{"with hedges": false, "without hedges": true} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, fleetConfig{hostCount: 5, disableHedges: disableHedges})
			deployed := f.deploy(1, 64, 4<<10)
			failedHost := f.findTopRoot(deployed.id)
			failedHost.stop()
			f.startHost(failedHost)
			failedHost.endpoint.SetIsolated(true)
			f.publishView(f.hosts, f.hosts)
			others := f.listHostsExcept(failedHost)
			f.runReads(others, deployed, faultAll)
			require.Less(t, f.getOriginRatio(deployed), originBound)

			peer := others[0].fetcher.hosts.GetPeer(failedHost.endpoint.Address())
			isHealthy := func() bool {
				health, _ := peer.GetHealth()
				return health == exchange.Healthy
			}
			if !disableHedges { // They may end the reads before the probe's timeout.
				f.waitUntil(func() bool { return !isHealthy() })
			}
			require.False(t, isHealthy())
			failedHost.endpoint.SetIsolated(false)
			f.waitUntil(isHealthy)
		})
	}
}

func TestStoreFailureInMidTransfer(t *testing.T) {
	failures := map[string]func(*origintest.Node){
		"killed": func(store *origintest.Node) { store.Stop() },
		"silent": func(store *origintest.Node) { store.Endpoint.SetIsolated(true) },
	}
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetConfig{hostCount: 6})
			deployed := f.deploy(1, 256, 8<<10)
			f.origin.RestartWithLinkRate(20e6)
			wait := f.startReads(f.hosts, deployed, subscribeAndFault)
			failedStore := f.origin.Nodes[0]
			f.waitUntil(func() bool { return origintest.SumMetric(t, failedStore.Metrics, "burst_origin_read_bytes_total") > 0 })
			fail(failedStore)
			wait()
			require.Less(t, f.getOriginRatio(deployed), originBound)
		})
	}
}

func TestCorruptStoreIsReadAround(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 2})
	deployed := f.deploy(1, 64, 4<<10)
	f.origin.Nodes[1].Stop()
	require.NoError(t, chunklog.Corrupt(f.origin.Nodes[1].Directory))
	f.origin.Restart(1)
	f.runReads(f.hosts, deployed, subscribeAll)
}

// Caches hold an eighth of the version, so eviction races every read (field fault 9).
func TestEvictionNeverLosesANeededChunk(t *testing.T) {
	const capacity = 128 << 10
	f := startFleet(t, fleetConfig{hostCount: 4, cacheBytes: capacity})
	deployed := f.deploy(1, 256, 4<<10)
	for round := range int64(3) {
		f.runReads(f.hosts, deployed, subscribeAndFault)
		// Eviction is asynchronous. The next round starts while it is under way on every host.
		for _, host := range f.hosts {
			f.waitUntil(func() bool { return f.getMetric(host, "burst_chunk_cache_evictions_total") > round*64 })
		}
	}
	for _, host := range f.hosts {
		f.waitUntil(func() bool {
			reported := f.getMetric(host, "burst_chunk_cache_bytes")
			return reported <= capacity && reported == measureDiskUse(host.directory)
		})
	}
}

// measureDiskUse sums the files below directory, including deleted ones that this process has open.
func measureDiskUse(directory string) (total int64) {
	addSize := func(path string) {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			total += info.Size()
		}
	}
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		addSize(path)
		return nil
	})
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor)
		if isDeleted, _ := filepath.Match(filepath.Join(directory, "*/*/* (deleted)"), target); isDeleted {
			addSize(descriptor)
		}
	}
	return total
}

func TestCancelledReadDoesNotFailOthers(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 1})
	deployed := f.deploy(1, 8, 4<<10)
	host := f.hosts[0]
	host.endpoint.SetIsolated(true)
	wait := f.startReads(f.hosts, deployed, faultAll)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, subscribeAll(ctx, host, deployed), context.DeadlineExceeded)
	host.endpoint.SetIsolated(false)
	wait()
}
