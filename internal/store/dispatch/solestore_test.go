package dispatch_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/frontend/ledgerclient"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/dispatch"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// startProxy returns an address that forwards to targetAddress. After silence, the connections that were open carry nothing and stay open, as after a power loss.
func startProxy(t *testing.T, targetAddress string) (address string, silence func()) {
	listener, err := net.Listen("tcp", transporttest.DrawLoopbackIP()+":0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	silenced, silence := context.WithCancel(t.Context())
	forward := func(source net.Conn, isEarlier bool) {
		defer source.Close()
		target, err := net.Dial("tcp", targetAddress)
		if err != nil {
			return
		}
		defer target.Close()
		go func() { _, _ = io.Copy(target, source) }()
		for block := make([]byte, 4096); err == nil; {
			var count int
			if count, err = target.Read(block); isEarlier && silenced.Err() != nil {
				<-t.Context().Done()
				return
			} else if err == nil {
				_, err = source.Write(block[:count])
			}
		}
	}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go forward(source, silenced.Err() == nil)
		}
	}()
	return listener.Addr().String(), silence
}

// The gateway's stream of announcements outlives the first store's machine, so it keeps its route while its other connections reach the image.
func TestImageFromBeforeGrowthAnswersNoCallOnARouteOfItsSuccessor(t *testing.T) {
	t.Parallel()
	isListedAlone := false
	cluster := replicationtest.StartCluster(t, replicationtest.Config{
		StoreCount: 1, ShardCount: 3,
		NewStore: func(store *replicationtest.Store) func(uint32) replication.StateMachine {
			if isListedAlone {
				store.Config.Stores = store.Config.Stores[:1]
			}
			service, err := dispatch.New(dispatch.Config{Endpoint: store.Endpoint, Router: store.Router, Members: membership.NewStaticWatcher(nil), Placer: &fixture{}})
			require.NoError(t, err)
			store.Go(service.Run)
			return service.NewStateMachine
		},
	})
	image, address := cluster.CopyDisk(0), cluster.Addresses()[0]
	cluster.AddStore()
	cluster.AddStore()
	cluster.ListAllStores()
	cluster.Stop(0)
	cluster.Restart(0)
	cluster.WaitFullyReplicated()
	proxyAddress, silence := startProxy(t, address)
	endpoint, routes := cluster.NewClient("gateway", func(config *transport.Config) { config.Aliases = map[string]string{address: proxyAddress} })
	var shard uint32
	var route router.Route
	require.Eventually(t, func() bool {
		shard = shard%3 + 1
		route, _ = routes.GetRoute(shard)
		return route.Address == address
	}, waitTimeout, pollInterval)

	silence()
	for _, index := range []int{2, 1, 0} {
		cluster.Kill(index)
	}
	isListedAlone = true
	cluster.SetDisk(0, image)
	// Each start adds a term, and the store checks the term of a call.
	cluster.Restart(0)
	for getImageTerm(t, cluster, shard) < route.Term {
		cluster.Stop(0)
		cluster.Restart(0)
	}
	ledger := ledgerclient.New(endpoint, routes, waitTimeout)
	transporttest.Start(t, func(ctx context.Context) error { ledger.Run(ctx); return nil })

	replies := make(chan *wire.InvocationState, 2)
	require.Eventually(t, func() bool {
		_, isKnown := routes.GetRoute(shard) // On a slow machine the stream times out first.
		return !isKnown || ledger.StartCall(shard, transport.ClassControl, &wire.LedgerCall{Get: &wire.GetRequest{Shard: shard, Function: testFunction, InvocationId: "a"}}, replies) != nil
	}, waitTimeout, pollInterval)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	err := routes.CallBulk(ctx, shard, func(ctx context.Context, conn grpc.ClientConnInterface) (int, error) {
		_, err := wire.NewLedgerClient(conn).GetShardStatus(ctx, &wire.ShardStatusRequest{Shard: shard})
		return 0, err
	})
	require.Equal(t, codes.DeadlineExceeded, status.Code(err), "%v", err)
	for len(replies) > 0 {
		require.NotEqual(t, statusUnknownInvocation, (<-replies).Status)
	}
}

// getImageTerm waits until store 0, whose own router knows no other store, leads shard.
func getImageTerm(t *testing.T, cluster *replicationtest.Cluster, shard uint32) uint64 {
	routes := cluster.Store(0).Router
	require.Eventually(t, func() bool { _, isKnown := routes.GetRoute(shard); return isKnown }, waitTimeout, pollInterval)
	route, _ := routes.GetRoute(shard)
	return route.Term
}
