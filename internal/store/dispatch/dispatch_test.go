package dispatch_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/scheduler/relay"
	"github.com/burst-runtime/burst/internal/store/dispatch"
	"github.com/burst-runtime/burst/internal/store/placer"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	testFunction = "echo"
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond

	statusAccepted          = wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED
	statusCompleted         = wire.InvocationStatus_INVOCATION_STATUS_COMPLETED
	statusRefused           = wire.InvocationStatus_INVOCATION_STATUS_REFUSED
	statusUnknownInvocation = wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION
)

// fixture is three real stores, and a fake that is their placer and their only host. The host
// returns each event as its result once the gate is open. A real relay stands for its scheduler.
type fixture struct {
	wire.UnimplementedHostServer
	tb      testing.TB
	cluster *replicationtest.Cluster
	router  *router.Router
	members *membership.Watcher
	// address is where the stores call the host, and hostAddress where the scheduler does.
	address, hostAddress string
	epoch                atomic.Uint64
	isFull               atomic.Bool
	gate                 chan struct{}
	runs                 sync.Map
	runCount             atomic.Int64

	scheduler *wire.Member
	// results sends the host's reports.
	results *relay.Client
}

func startFixture(tb testing.TB, retention time.Duration, maxConcurrency uint32) *fixture {
	return startFixtureWithOldStore(tb, retention, maxConcurrency, false)
}

// startFixtureWithOldStore limits store 0 to the initial cluster version until its restart, if hasOldStore is set.
func startFixtureWithOldStore(tb testing.TB, retention time.Duration, maxConcurrency uint32, hasOldStore bool) *fixture {
	f := &fixture{tb: tb, members: membership.NewStaticWatcher(nil), gate: make(chan struct{})}
	f.cluster = replicationtest.StartCluster(tb, replicationtest.Config{
		ShardCount: 4,
		NewStore: func(store *replicationtest.Store) func(uint32) replication.StateMachine {
			if store.Index == 0 && hasOldStore {
				store.Config.SupportedVersion, hasOldStore = clusterversion.Initial, false
			}
			service, err := dispatch.New(dispatch.Config{
				Endpoint: store.Endpoint, Router: store.Router, Members: f.members, Placer: f, ResultRetention: retention,
			})
			require.NoError(tb, err)
			store.Go(service.Run)
			return service.NewStateMachine
		},
	})
	endpoint, shards := f.cluster.NewClient("host")
	f.router, f.address, f.hostAddress = shards, endpoint.Address(), endpoint.Address()
	wire.RegisterHostServer(endpoint, f)
	transporttest.Start(tb, endpoint.Serve)
	f.results = relay.NewClient(relay.Config{Endpoint: endpoint, Router: shards, Members: f.members})

	f.startScheduler()
	f.startEpoch()

	version := &wire.Version{Function: testFunction, Manifest: []byte("v1"), Generation: 1, Config: &wire.FunctionConfig{MaxConcurrency: maxConcurrency}}
	for index := range uint32(shards.ShardCount()) {
		_, err := callLedger(f, index+1, wire.LedgerClient.SetFunction, &wire.SetFunctionRequest{Shard: index + 1, Version: version})
		require.NoError(tb, err)
	}
	return f
}

func (f *fixture) startScheduler() {
	endpoint, routes := f.cluster.NewClient("scheduler")
	relay.NewServer(relay.Config{Endpoint: endpoint, Router: routes, Members: f.members}, nil)
	transporttest.Start(f.tb, endpoint.Serve)
	f.scheduler = &wire.Member{Name: endpoint.Name(), Role: wire.Role_ROLE_SCHEDULER, Address: endpoint.Address(), Epoch: f.epoch.Add(1)}
}

func (f *fixture) startEpoch() {
	host := &wire.Member{Name: "host", Role: wire.Role_ROLE_HOST, Address: f.hostAddress, Epoch: f.epoch.Add(1)}
	f.members.SetView(membership.NewView([]*wire.Member{f.scheduler, host}))
}

func (f *fixture) Place(context.Context, *wire.PlaceRequest) (*wire.Placement, error) {
	if f.isFull.Load() {
		return nil, &placer.RefusedError{RetryAfter: 70 * time.Millisecond, Reason: "full"}
	}
	return &wire.Placement{Address: f.address, HostEpoch: f.epoch.Load()}, nil
}

func (*fixture) Cancel(*wire.Placement, uint64) {}

func (f *fixture) Release(_ context.Context, request *wire.ReleaseRequest) (*wire.ReleaseResponse, error) {
	type runKey struct {
		id         string
		assignment uint32
	}
	if _, isRepeat := f.runs.LoadOrStore(runKey{request.Run.InvocationId, request.Run.Assignment}, true); !isRepeat {
		f.runCount.Add(1)
		go func() {
			<-f.gate
			report := &wire.CompleteRequest{Run: request.Run, HostEpoch: request.HostEpoch, Result: &wire.Result{Body: request.Event, Attempt: request.Attempt}}
			_ = f.results.Complete(f.tb.Context(), report) // a lost report fails the test's wait
		}()
	}
	return &wire.ReleaseResponse{Status: wire.ReleaseStatus_RELEASE_STATUS_RUNNING}, nil
}

func callLedger[Request, Response any](
	f *fixture, shard uint32, method func(wire.LedgerClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(f.tb.Context(), waitTimeout)
	defer cancel()
	err = f.router.Call(ctx, shard, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		response, err = method(wire.NewLedgerClient(conn), ctx, request)
		return err
	})
	return response, err
}

// submit returns the last state of the stream.
func (f *fixture) submit(id string, event []byte, wait bool) *wire.InvocationState {
	request := &wire.SubmitRequest{
		Shard: f.router.ShardFor(testFunction, id), Function: testFunction, InvocationId: id, Event: event, Wait: wait, DecisionTimeoutUs: 2e6,
	}
	state, err := callLedger(f, request.Shard,
		func(client wire.LedgerClient, ctx context.Context, request *wire.SubmitRequest, _ ...grpc.CallOption) (*wire.InvocationState, error) {
			stream, err := client.Submit(ctx, request)
			if err != nil {
				return nil, err
			}
			state, err := stream.Recv()
			if wait && state.GetStatus() == statusAccepted {
				return stream.Recv()
			}
			return state, err
		}, request)
	require.NoError(f.tb, err)
	return state
}

func (f *fixture) get(id string, wait time.Duration) *wire.InvocationState {
	shard := f.router.ShardFor(testFunction, id)
	state, err := callLedger(f, shard, wire.LedgerClient.Get, &wire.GetRequest{
		Shard: shard, Function: testFunction, InvocationId: id, WaitMs: uint32(wait.Milliseconds()),
	})
	require.NoError(f.tb, err)
	return state
}

func (f *fixture) waitForRuns(expected int64) {
	require.Eventually(f.tb, func() bool { return f.runCount.Load() >= expected }, waitTimeout, pollInterval)
}

func TestRefusalRecordsNothingAndResultsExpire(t *testing.T) {
	const retention = time.Second
	f := startFixture(t, retention, 0)
	close(f.gate)
	f.isFull.Store(true)
	refusal := f.submit("a", []byte("refused"), true)
	require.Equal(t, statusRefused, refusal.Status)
	require.EqualValues(t, 70, refusal.RetryAfterMs)
	require.Equal(t, statusUnknownInvocation, f.get("a", 0).Status)

	f.isFull.Store(false)
	start := time.Now()
	require.Equal(t, "accepted", string(f.submit("a", []byte("accepted"), true).GetResult().GetBody()))
	require.Eventually(t, func() bool { return f.get("a", 0).Status == statusUnknownInvocation }, waitTimeout, pollInterval)
	require.Greater(t, time.Since(start), retention)
	require.EqualValues(t, 1, f.runCount.Load())
}

func TestNewLeaderAdoptsRunsAndRerunsFromStoredEvents(t *testing.T) {
	const invocationCount = 20
	f := startFixture(t, 0, 0)
	buildEvent := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index<<12) }
	for index := range invocationCount {
		require.Equal(t, statusAccepted, f.submit(fmt.Sprint(index), buildEvent(index), false).Status)
	}
	f.waitForRuns(invocationCount)

	shard := f.router.ShardFor(testFunction, "0")
	f.cluster.Kill(f.cluster.Leader(shard))
	require.Equal(t, statusAccepted, f.get("0", 50*time.Millisecond).Status)
	require.Equal(t, wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH, f.submit("0", []byte("other"), false).Status)
	backlog, err := callLedger(f, shard, wire.LedgerClient.GetShardStatus, &wire.ShardStatusRequest{Shard: shard})
	require.NoError(t, err)
	require.NotZero(t, backlog.UnfinishedCount)
	require.Equal(t, [][]byte{[]byte("v1")}, backlog.ManifestsInUse)
	require.EqualValues(t, invocationCount, f.runCount.Load())

	f.startEpoch()
	f.waitForRuns(2 * invocationCount)
	close(f.gate) // the superseded runs report too
	for index := range invocationCount {
		result := f.get(fmt.Sprint(index), waitTimeout).GetResult()
		require.True(t, bytes.Equal(buildEvent(index), result.GetBody()))
		require.EqualValues(t, 2, result.GetAttempt())
	}
}

func TestOneTokenMovesBetweenShardsAndSurvivesItsOwner(t *testing.T) {
	f := startFixture(t, 0, 1)
	require.Equal(t, statusAccepted, f.submit("first", nil, false).Status)
	f.cluster.Kill(f.cluster.Leader(f.router.ShardFor(testFunction, "")))
	for _, id := range []string{"a", "b", "c"} {
		require.Equal(t, statusRefused, f.submit(id, nil, false).Status)
	}
	close(f.gate)
	require.Equal(t, statusCompleted, f.get("first", waitTimeout).Status)
	for index := range 30 {
		require.Eventually(t, func() bool { return f.submit(fmt.Sprint(index), nil, true).Status == statusCompleted }, waitTimeout, time.Millisecond)
	}
}

func TestInvocationsFinishWhileStoresAndHostCannotReachEachOther(t *testing.T) {
	for name, breakPath := range map[string]func(*transport.Endpoint){
		"dropped":  func(endpoint *transport.Endpoint) { endpoint.SetIsolated(true) },
		"rejected": (*transport.Endpoint).Close,
	} {
		t.Run(name, func(t *testing.T) {
			const invocationCount = 12
			f := startFixture(t, 0, 0)
			unreachable := transporttest.NewEndpoint(t, "unreachable")
			breakPath(unreachable)
			routes, err := router.New(router.Config{Endpoint: transporttest.NewEndpoint(t, "router"), Seeds: []string{unreachable.Address()}})
			require.NoError(t, err)
			transporttest.Start(t, routes.Run)
			f.address = unreachable.Address()
			f.results = relay.NewClient(relay.Config{Endpoint: transporttest.NewEndpoint(t, "host"), Router: routes, Members: f.members})
			close(f.gate)

			for index := range invocationCount {
				require.Equal(t, statusAccepted, f.submit(fmt.Sprint(index), []byte{byte(index)}, false).Status)
			}
			for index := range invocationCount {
				result := f.get(fmt.Sprint(index), waitTimeout/2).GetResult()
				require.Equal(t, []byte{byte(index)}, result.GetBody())
				require.EqualValues(t, 1, result.GetAttempt())
			}
			require.EqualValues(t, invocationCount, f.runCount.Load())
		})
	}
}

// BenchmarkInvocation covers both commits on three replicas with in-memory disks, and both ends of
// every call over TLS.
func BenchmarkInvocation(b *testing.B) {
	for _, isFull := range []bool{false, true} {
		b.Run(fmt.Sprint("refused=", isFull), func(b *testing.B) {
			f := startFixture(b, 0, 0)
			f.isFull.Store(isFull)
			close(f.gate)
			var lastID atomic.Int64
			event := make([]byte, 200)
			b.SetParallelism(64)
			b.ReportAllocs()
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					f.submit(fmt.Sprint(lastID.Add(1)), event, true)
				}
			})
		})
	}
}
