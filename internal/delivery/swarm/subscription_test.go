package swarm

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

func TestBlockedSubscriptionIsBoundedAndDelaysNoOther(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 2})
	large, small, host := f.deploy(1, 2*maxSubscribedCount, 100), f.deploy(2, 200, 100), f.hosts[0]
	unblocked := make(chan struct{})
	wait := f.startReads(f.hosts[:1], large, func(ctx context.Context, host *testHost, deployed version) error {
		return host.Subscribe(ctx, deployed.id, deployed.Hashes, chunk.AccessPrivate, func(int, []byte) { <-unblocked })
	})
	f.waitUntil(func() bool { return hasAllChunks(host, large.Hashes[:maxSubscribedCount]) })
	f.runReads(f.hosts[:1], small, subscribeAll)
	require.False(t, slices.ContainsFunc(large.Hashes[maxSubscribedCount:], host.HasChunk))
	close(unblocked)
	wait()
}

func TestSharedSubscriptionGoesAroundADeadRelay(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 16})
	deployed := f.deploy(1, 192, 1000)
	f.hosts[0].stop()
	f.runReads(f.hosts[1:], deployed, subscribeShared)
	require.LessOrEqual(t, f.getOriginRatio(deployed), originGoal)
}

func TestOwnerCountsOnlyTheFaultsThatItPassesOn(t *testing.T) {
	const metric = "burst_chunk_forwarded_faults_total"
	f := startFleet(t, fleetConfig{hostCount: 2, disableHedges: true})
	deployed := f.deploy(1, 1, 100)
	owner := f.findTopRoot(deployed.id)
	others := f.listHostsExcept(owner)
	for range 2 {
		f.runReads(others, deployed, faultAll)
		f.waitUntil(func() bool { return owner.HasChunk(deployed.id) })
		require.NoError(t, others[0].Cache().Clear())
	}
	require.EqualValues(t, 1, f.getMetric(owner, metric))
}

func hasAllChunks(host *testHost, hashes []chunk.Hash) bool {
	return !slices.ContainsFunc(hashes, func(hash chunk.Hash) bool { return !host.HasChunk(hash) })
}
