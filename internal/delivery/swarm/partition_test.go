package swarm

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const refusalsMetric = "burst_chunk_refused_requests_total"

// pathCuts lists the directions that a partition between a host and the stores drops.
var pathCuts = map[string]struct{ dropsRequests, dropsReplies bool }{
	"both": {true, true}, "requests": {true, false}, "replies": {false, true},
}

func (f *fleet) restartWithStores(host *testHost, stores origin.StoreLister) {
	host.stop()
	host.stores = stores
	f.startHost(host)
	f.publishView(f.hosts, f.hosts)
}

// connectThroughPath restarts a host behind a path, and has it read from the stores to open its streams.
func (f *fleet) connectThroughPath(host *testHost) *origintest.Path {
	path := f.origin.NewPath()
	f.restartWithStores(host, path)
	f.runReads([]*testHost{host}, f.deploy(100, 256, 1<<10), faultAll)
	return path
}

// requestAtLevel joins a host's fetch as another host's request does.
func requestAtLevel(host *testHost, hash chunk.Hash, level uint32) <-chan arrival {
	arrivals := make(chan arrival, 1)
	joining := newLocalWaiter(context.Background(), faultMode, 0, arrivals)
	joining.level = level
	host.fetcher.join(hash, hash, joining)
	return arrivals
}

func TestEveryHostReadsWhileATopRootReachesNoStore(t *testing.T) {
	for name, cut := range pathCuts {
		for _, cellSize := range []int{1, 3, 6} {
			t.Run(fmt.Sprintf("%s/cells of %d", name, cellSize), func(t *testing.T) {
				f := startFleet(t, fleetConfig{hostCount: 6, cellSize: cellSize})
				deployed := f.deploy(1, 256, 4<<10)
				cutHost := f.findTopRoot(deployed.id)
				path := f.connectThroughPath(cutHost)
				path.Requests.SetClosed(cut.dropsRequests)
				path.Replies.SetClosed(cut.dropsReplies)
				f.runReads(f.hosts, deployed, subscribeAndFault)
				require.Less(t, f.getOriginRatio(deployed), originBound)
			})
		}
	}
}

func TestHostRefusesRequestsUntilItReachesAStore(t *testing.T) {
	for name, cut := range pathCuts {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, fleetConfig{hostCount: 1})
			deployed, host := f.deploy(1, 3, 4<<10), f.hosts[0]
			path := f.connectThroughPath(host)
			path.Requests.SetClosed(cut.dropsRequests)
			path.Replies.SetClosed(cut.dropsReplies)

			// A holder that reported a miss here would permit a read beyond the budget.
			asRoot, asHolder := requestAtLevel(host, deployed.id, tree.TopLevel), requestAtLevel(host, deployed.id, tree.OriginLevel)
			require.ErrorIs(t, (<-asRoot).err, errOriginUnreachable)
			require.ErrorIs(t, (<-asHolder).err, errOriginUnreachable)
			require.ErrorIs(t, (<-requestAtLevel(host, deployed.Hashes[1], tree.TopLevel)).err, errOriginUnreachable)

			path.Requests.SetClosed(false)
			path.Replies.SetClosed(false)
			f.waitUntil(func() bool { return (<-requestAtLevel(host, deployed.Hashes[2], tree.TopLevel)).err == nil })
		})
	}
}

func TestReadsResumeAfterAllStoresWereSilent(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 12, cellSize: 6})
	deployed := f.deploy(1, 256, 8<<10)
	f.origin.RestartWithLinkRate(4e6)
	setIsolated := func(isIsolated bool) {
		for _, store := range f.origin.Nodes {
			store.Endpoint.SetIsolated(isIsolated)
		}
	}
	topRoot := f.findTopRoot(deployed.id)
	setIsolated(true)
	wait := f.startReads(f.hosts, deployed, subscribeAndFault)
	f.waitUntil(func() bool { return f.getMetric(topRoot, refusalsMetric) > 0 })
	setIsolated(false)
	wait()
	require.Less(t, f.getOriginRatio(deployed), originBound)
}

// slowOrigin is one store that answers probes at once, and requests after a delay.
type slowOrigin struct{ endpoint *transport.Endpoint }

func (s slowOrigin) Stores() []*wire.Store {
	return []*wire.Store{{Name: s.endpoint.Name(), Address: s.endpoint.Address()}}
}

func TestSlowOriginIsNotUnreachable(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 1})
	deployed, host := f.deploy(1, 1, 4<<10), f.hosts[0]
	endpoint := transporttest.NewEndpoint(t, "slow-store")
	slow := &exchange.Server{Handle: func(requests []exchange.Request) {
		time.AfterFunc(10*unreachableSilence, func() {
			requests[0].Enqueue(func(context.Context, []byte) *wire.ChunkReply {
				return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_OK, Stored: deployed.Stored[0]}
			})
		})
	}}
	slow.Register(endpoint, exchange.StoreService)
	transporttest.Start(t, endpoint.Serve)
	f.restartWithStores(host, slowOrigin{endpoint})

	require.Equal(t, arrival{stored: deployed.Stored[0]}, <-requestAtLevel(host, deployed.id, tree.TopLevel))
	require.Zero(t, f.getMetric(host, refusalsMetric))
}

func TestChunksOfAHolderThatNoPeerReachesAreStillFetched(t *testing.T) {
	for name, isReachedByStores := range map[string]bool{"the stores relay": true, "the stores cannot connect either": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, fleetConfig{hostCount: 3})
			holder, others, deployed := f.hosts[0], f.hosts[1:], f.deploy(1, 32, 4<<10)
			// The holder reads alone, before and after it loses its disk, which spends the budget of every chunk.
			for range 2 {
				holder.stop()
				holder.directory = t.TempDir()
				f.startHost(holder)
				f.publishView(f.hosts[:1], f.hosts[:1])
				f.runReads(f.hosts[:1], deployed, subscribeAll)
			}
			spentBytes := f.origin.GetReadBytes(deployed.id)
			require.EqualValues(t, 2*deployed.StoredBytes, spentBytes)
			for _, other := range others {
				other.endpoint.SetIsolatedFrom(holder.member.Address, true)
			}
			for _, store := range f.origin.Nodes {
				store.Endpoint.SetIsolatedFrom(holder.member.Address, !isReachedByStores)
			}
			f.publishView(others, f.hosts)
			f.runReads(others, deployed, subscribeAll)
			if isReachedByStores {
				require.Equal(t, spentBytes, f.origin.GetReadBytes(deployed.id))
			}
		})
	}
}
