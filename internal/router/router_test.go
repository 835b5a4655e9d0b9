package router_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const shardCount = 12

// fakeStore announces what a test tells it to. Its GetDirectory call stands for any call to a leader.
type fakeStore struct {
	wire.UnimplementedStoreRoutingServer
	wire.UnimplementedStorePeerServer
	terms  chan map[uint32]uint64
	stores *[]*wire.Store
	handle func(context.Context) error
	// isAlone makes the store announce only the first of stores.
	isAlone atomic.Bool
	// isRestarting makes the store end its streams at their next announcement.
	isRestarting atomic.Bool
}

func (s *fakeStore) WatchLeaders(_ *wire.WatchLeadersRequest, stream wire.StoreRouting_WatchLeadersServer) error {
	for terms := map[uint32]uint64(nil); ; {
		if s.isRestarting.Load() {
			return status.Error(codes.Unavailable, "restarting")
		}
		stores := *s.stores
		if s.isAlone.Load() {
			stores = stores[:1]
		}
		if err := stream.Send(&wire.LeaderAnnouncement{DirectoryVersion: 1, Stores: stores, ShardCount: shardCount, Terms: terms}); err != nil {
			return err
		}
		select {
		case terms = <-s.terms:
		case <-stream.Context().Done():
			return nil
		}
	}
}

func (s *fakeStore) GetDirectory(ctx context.Context, _ *wire.Empty) (*wire.StoreDirectory, error) {
	return &wire.StoreDirectory{}, s.handle(ctx)
}

// startStores starts one store per handler, and a ready router that was seeded with the first only.
func startStores(t *testing.T, handlers ...func(context.Context) error) ([]*fakeStore, *router.Router) {
	var fakes []*fakeStore
	var stores []*wire.Store
	var serveFunctions []func(context.Context) error
	for index, handle := range handlers {
		endpoint := transporttest.NewEndpoint(t, fmt.Sprint("store-", index))
		fake := &fakeStore{terms: make(chan map[uint32]uint64), stores: &stores, handle: handle}
		wire.RegisterStoreRoutingServer(endpoint, fake)
		wire.RegisterStorePeerServer(endpoint, fake)
		fakes, stores = append(fakes, fake), append(stores, &wire.Store{Name: endpoint.Name(), Address: endpoint.Address()})
		serveFunctions = append(serveFunctions, endpoint.Serve)
	}
	routes, err := router.New(router.Config{Endpoint: transporttest.NewEndpoint(t, "client"), Seeds: []string{stores[0].Address}})
	require.NoError(t, err)
	transporttest.Start(t, append(serveFunctions, routes.Run)...)
	return fakes, routes
}

func callGroup(ctx context.Context, routes *router.Router) error {
	return routes.Call(ctx, 1, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := wire.NewStorePeerClient(conn).GetDirectory(ctx, &wire.Empty{})
		return err
	})
}

func TestCallMovesFromASilentLeaderToAHigherTerm(t *testing.T) {
	arrived := make(chan struct{})
	stores, routes := startStores(t,
		func(ctx context.Context) error { close(arrived); <-ctx.Done(); return ctx.Err() },
		func(context.Context) error { return nil })
	stores[0].terms <- map[uint32]uint64{1: 5}
	result := make(chan error)
	go func() { result <- callGroup(t.Context(), routes) }()
	<-arrived
	stores[1].terms <- map[uint32]uint64{1: 6}
	require.NoError(t, <-result)
	require.NoError(t, callGroup(t.Context(), routes), "the claim for term 5 still stands and must lose")
}

func TestCallRepeatsOnlyAfterUnavailable(t *testing.T) {
	var callCount atomic.Int32
	stores, routes := startStores(t, func(context.Context) error {
		if callCount.Add(1) < 3 {
			return router.NotLeaderError(1)
		}
		return status.Error(codes.NotFound, "unknown function")
	})
	stores[0].terms <- map[uint32]uint64{1: 1}
	require.Equal(t, codes.NotFound, status.Code(callGroup(t.Context(), routes)))
	require.EqualValues(t, 3, callCount.Load())
}

func TestCallWithoutLeaderEndsWithItsContext(t *testing.T) {
	_, routes := startStores(t, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	err := callGroup(ctx, routes)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))
}

func TestShardForIsStableAndEven(t *testing.T) {
	_, routes := startStores(t, nil)
	require.NoError(t, routes.WaitReady(t.Context()))
	counts := map[uint32]int{}
	for index := range 1000 * shardCount {
		counts[routes.ShardFor("payment", fmt.Sprint("order-", index))]++
	}
	for shard := range uint32(shardCount) {
		require.InDelta(t, 1000, counts[shard+1], 150)
	}
	require.Equal(t, []uint32{2, 5}, []uint32{routes.ShardFor("payment", "order-1"), routes.ShardFor("seat-hold", "a")}, "saved results depend on these values")
}

func TestStoreThatHasForgottenTheOthersIsNotUsed(t *testing.T) {
	answer := func(context.Context) error { return nil }
	stores, routes := startStores(t, answer, answer)
	stores[0].terms <- map[uint32]uint64{1: 5}
	require.NoError(t, callGroup(t.Context(), routes))

	stores[0].isAlone.Store(true)
	stores[0].terms <- map[uint32]uint64{1: 6}
	require.Eventually(t, func() bool { _, isKnown := routes.GetRoute(1); return !isKnown }, time.Minute, time.Millisecond)
	require.Len(t, routes.Stores(), 2)
}

func TestStoreWhoseStreamHasEndedGetsNoCallBeforeItsAnnouncement(t *testing.T) {
	stores, routes := startStores(t, func(context.Context) error { return nil })
	stores[0].terms <- map[uint32]uint64{1: 5}
	require.NoError(t, callGroup(t.Context(), routes))

	stores[0].isRestarting.Store(true)
	stores[0].terms <- nil
	require.Eventually(t, func() bool { _, isKnown := routes.GetRoute(1); return !isKnown }, 30*time.Second, time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, callGroup(ctx, routes), context.DeadlineExceeded)

	stores[0].isRestarting.Store(false)
	require.NoError(t, callGroup(t.Context(), routes))
}
