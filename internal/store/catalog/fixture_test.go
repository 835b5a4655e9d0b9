package catalog

import (
	"context"
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/fence/fencetest"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	shardCount   = 2
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
	// longLease never expires during a test.
	longLease = time.Hour
)

// fakeLedger stands in for every shard, on every store.
type fakeLedger struct {
	wire.UnimplementedLedgerServer

	mu             sync.Mutex
	latest         [shardCount + 1]*wire.SetFunctionRequest
	failingShard   uint32
	manifestsInUse [][]byte
	syncCounts     [shardCount + 1]int
	cancelledCount int64
	// fence stands in for that of every shard, and isFenceDown makes it unavailable.
	fence       *fence.Shard
	isFenceDown bool
}

func (l *fakeLedger) getFence(uint32) (*fence.Shard, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isFenceDown {
		return nil, status.Error(codes.Unavailable, "the test has stopped the shards")
	}
	return l.fence, nil
}

func (l *fakeLedger) SetFunction(_ context.Context, request *wire.SetFunctionRequest) (*wire.Empty, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if request.Shard == l.failingShard {
		return nil, status.Error(codes.Unavailable, "the test has stopped this shard")
	}
	if request.Version.Generation >= l.latest[request.Shard].GetVersion().GetGeneration() {
		l.latest[request.Shard] = request
	}
	return &wire.Empty{}, nil
}

func (l *fakeLedger) SyncFunctions(_ context.Context, request *wire.ShardStatusRequest) (*wire.Empty, error) {
	l.update(func() { l.syncCounts[request.Shard]++ })
	return &wire.Empty{}, nil
}

func (l *fakeLedger) GetShardStatus(context.Context, *wire.ShardStatusRequest) (*wire.ShardStatus, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &wire.ShardStatus{ManifestsInUse: l.manifestsInUse}, nil
}

func (l *fakeLedger) Cancel(context.Context, *wire.CancelRequest) (*wire.CancelResponse, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &wire.CancelResponse{CancelledCount: l.cancelledCount}, nil
}

func (l *fakeLedger) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func (l *fakeLedger) getLatest(shard uint32) *wire.SetFunctionRequest {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.latest[shard]
}

type emptyStateMachine struct{}

func (emptyStateMachine) Load(kv.Reader) error                             { return nil }
func (emptyStateMachine) Apply(kv.ReadWriter, []byte) any                  { return nil }
func (emptyStateMachine) Lead(context.Context, *replication.Group, uint64) {}

type fixture struct {
	*replicationtest.Cluster
	t        *testing.T
	ledger   *fakeLedger
	endpoint *transport.Endpoint
	router   *router.Router
	members  *membership.Watcher
	// clock is that of every store.
	clock *clock.Clock
}

func startFixture(t *testing.T, leaseDuration time.Duration, options ...func(*replicationtest.Store)) *fixture {
	return startFixtureWithClock(t, nil, leaseDuration, options...)
}

func startFixtureWithClock(t *testing.T, clusterClock *clock.Clock, leaseDuration time.Duration, options ...func(*replicationtest.Store)) *fixture {
	t.Parallel()
	f := &fixture{t: t, clock: clusterClock, ledger: &fakeLedger{fence: fence.NewShard(new(fencetest.Storage))}}
	f.Cluster = replicationtest.StartCluster(t, replicationtest.Config{
		ShardCount: shardCount,
		NewStore: func(store *replicationtest.Store) func(uint32) replication.StateMachine {
			for _, option := range options {
				option(store)
			}
			service, err := New(Config{Endpoint: store.Endpoint, Router: store.Router, Clock: f.clock, CellSize: 2, LeaseDuration: leaseDuration})
			require.NoError(t, err)
			wire.RegisterLedgerServer(store.Endpoint, f.ledger)
			wire.RegisterFencesServer(store.Endpoint, fence.Server{GetShard: f.ledger.getFence})
			return func(groupID uint32) replication.StateMachine {
				if groupID == router.CatalogGroup {
					return service.NewStateMachine(groupID)
				}
				return emptyStateMachine{}
			}
		},
	})
	f.WaitFullyReplicated()
	f.endpoint, f.router = f.NewClient("client")
	f.members = membership.NewWatcher(membership.Config{Endpoint: f.endpoint, Router: f.router})
	transporttest.Start(t, f.members.Run)
	return f
}

// call runs a method of wire.CatalogClient on the leader.
func call[Request, Response any](
	f *fixture, method func(wire.CatalogClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	err = f.router.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		response, err = method(wire.NewCatalogClient(conn), ctx, request)
		return err
	})
	return response, err
}

func mustCall[Request, Response any](
	f *fixture, method func(wire.CatalogClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) Response {
	f.t.Helper()
	response, err := call(f, method, request)
	require.NoError(f.t, err)
	return response
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, waitTimeout, pollInterval)
}

// testMember is a process with one role.
type testMember struct {
	endpoint   *transport.Endpoint
	lease      *membership.Lease
	instanceID string
	// epoch is the first one.
	epoch uint64
	stop  func()
}

// startMember returns once the member holds a lease and is in the fixture's view.
func (f *fixture) startMember(name string, member *wire.Member) *testMember {
	endpoint, stores := f.NewClient(name)
	config := membership.Config{Endpoint: endpoint, Router: stores}
	watcher := membership.NewWatcher(config)
	membership.RegisterRelay(config)
	membership.RegisterFenceRelay(endpoint, stores)
	m := &testMember{endpoint: endpoint, instanceID: rand.Text()}
	m.lease = membership.NewLease(membership.LeaseConfig{Endpoint: endpoint, Router: stores, Members: watcher, Member: member, InstanceID: m.instanceID})
	m.stop = transporttest.Start(f.t, endpoint.Serve, watcher.Run, m.lease.Run)
	f.waitUntil(func() bool {
		state := m.lease.State()
		m.epoch = state.Epoch
		return state.Valid && f.members.View().MemberByEpoch(m.epoch) != nil && watcher.View().MemberByEpoch(m.epoch) != nil
	})
	return m
}

func (f *fixture) startHost(name string) *testMember {
	return f.startMember(name, &wire.Member{Role: wire.Role_ROLE_HOST})
}
