package dispatch_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/scheduler/relay"
	"github.com/burst-runtime/burst/internal/store/dispatch"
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

var testManifest = bytes.Repeat([]byte{1}, chunk.HashSize)

// fixture is three real stores, a real table of runs as their only host, and a fake placer. The host
// returns each event as its result once the gate is open. Real relays stand for its schedulers.
type fixture struct {
	tb      testing.TB
	cluster *replicationtest.Cluster
	router  *router.Router
	members *membership.Watcher
	// client is the endpoint of the gateway and the host.
	client *transport.Endpoint
	runs   *runs.Table[*echoSandbox]
	// hostAddress is the one in the view. The schedulers reach the host at refusedAddress too.
	hostAddress, refusedAddress string
	schedulers                  []*wire.Member
	relays                      map[string]*transport.Endpoint
	stores                      sync.Map // index to *transport.Endpoint
	streams                     sync.Map // address to *atomic.Pointer[transport.Stream]
	calls                       sync.Map // call ID to chan *wire.InvocationState

	epoch, lastID atomic.Uint64
	isFull        atomic.Bool
	gate          chan struct{}
	runCount      atomic.Int64
	// endedRunCount counts the runs that the host has ended before the gate opened.
	endedRunCount atomic.Int64

	dropsNextAcknowledgement, dropsNextCancellation atomic.Bool
	// functionError must be set before the gate opens.
	functionError string
}

type echoSandbox struct {
	fixture *fixture
	exited  context.Context
	exit    context.CancelFunc
}

func (s *echoSandbox) Kill()                            { s.exit() }
func (*echoSandbox) Freeze()                            {}
func (s *echoSandbox) WaitExit()                        { <-s.exited.Done() }
func (*echoSandbox) GetNetworkSetupTime() time.Duration { return 0 }

func (*echoSandbox) StallTime() time.Duration { return 0 }

func (*echoSandbox) HasAbandonedDelayedBytes(time.Time) bool { return false }

func (s *echoSandbox) Invoke(ctx context.Context, invocation runtimeapi.Invocation) (runtimeapi.Result, error) {
	s.fixture.runCount.Add(1)
	invocation.OnDelivered(time.Now())
	select {
	case <-s.fixture.gate:
		return runtimeapi.Result{Body: invocation.Event, FunctionError: s.fixture.functionError, EnteredAt: time.Now(), Reusable: true}, nil
	case <-ctx.Done():
		s.fixture.endedRunCount.Add(1)
		return runtimeapi.Result{}, ctx.Err()
	}
}

func startFixture(tb testing.TB, retention time.Duration, maxConcurrency uint32, options ...func(*replicationtest.Store)) *fixture {
	f := &fixture{tb: tb, members: membership.NewStaticWatcher(nil), gate: make(chan struct{})}
	f.cluster = replicationtest.StartCluster(tb, replicationtest.Config{
		ShardCount: 4,
		NewStore: func(store *replicationtest.Store) func(uint32) replication.StateMachine {
			for _, configure := range options {
				configure(store)
			}
			service, err := dispatch.New(dispatch.Config{
				Endpoint: store.Endpoint, Router: store.Router, Members: f.members, Placer: f, ResultRetention: retention,
			})
			require.NoError(tb, err)
			f.stores.Store(store.Index, store.Endpoint)
			store.Go(service.Run)
			return service.NewStateMachine
		},
	})
	f.client, f.router = f.cluster.NewClient("host")
	f.startHost()
	f.startSchedulers()
	f.startEpoch()

	version := &wire.Version{Function: testFunction, Manifest: testManifest, Generation: 1, Config: &wire.FunctionConfig{MaxConcurrency: maxConcurrency}}
	for index := range uint32(f.router.ShardCount()) {
		_, err := callLedger(f, index+1, wire.LedgerClient.SetFunction, &wire.SetFunctionRequest{Shard: index + 1, Version: version})
		require.NoError(tb, err)
	}
	return f
}

func (f *fixture) startHost() {
	pool := slots.New(slots.Config[*echoSandbox]{
		Capacity: 10_000, OnChange: func(chunk.Hash) {},
		Restore: func(context.Context, *wire.Version) (*echoSandbox, error) {
			exited, exit := context.WithCancel(context.Background())
			return &echoSandbox{f, exited, exit}, nil
		},
	})
	f.tb.Cleanup(pool.Close)
	f.runs = runs.New(runs.Config[*echoSandbox]{
		Slots: pool, GetLease: f.getLease, CanRun: func(*wire.Version) bool { return true }, SelfTest: f, Logger: slog.New(slog.DiscardHandler),
		NewCaller:    func(*wire.ReleaseRequest) calls.Caller { return nil },
		StageSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"}),
	})
	f.tb.Cleanup(f.runs.Close)
	f.client.RegisterStream(wire.RunsService, transport.RunStreamOptions, func(stream *transport.Stream) {
		peer := &runs.Peer{Sender: stream}
		_ = transport.ReceiveBatches(stream, func(batch *wire.RunCommands) {
			if len(batch.AcknowledgedIds) > 0 && f.dropsNextAcknowledgement.Swap(false) {
				batch.AcknowledgedIds = nil
			}
			if len(batch.Cancellations) > 0 && f.dropsNextCancellation.Swap(false) {
				batch.Cancellations = nil
			}
			f.runs.ExecuteCommands(peer, batch)
		})
	})
	transporttest.Start(f.tb, f.client.Serve)
}

func (f *fixture) getLease() membership.State {
	return membership.State{Epoch: f.epoch.Load(), Valid: true}
}
func (*fixture) RecordStart(*wire.Version)                 {}
func (*fixture) Test(context.Context, *wire.Version) error { return nil }

func (f *fixture) startSchedulers() {
	closed := transporttest.NewEndpoint(f.tb, "closed", transporttest.WithAddress("127.0.0.2:0"))
	closed.Close()
	f.hostAddress, f.refusedAddress, f.relays = f.client.Address(), closed.Address(), map[string]*transport.Endpoint{}
	for _, name := range []string{"scheduler-0", "scheduler-1"} {
		endpoint := transporttest.NewEndpoint(f.tb, name, func(config *transport.Config) {
			config.Aliases = map[string]string{f.refusedAddress: f.hostAddress}
		})
		relay.Register(relay.Config{Endpoint: endpoint, Router: f.router, Members: f.members})
		transporttest.Start(f.tb, endpoint.Serve)
		f.relays[name] = endpoint
		f.schedulers = append(f.schedulers, &wire.Member{Name: name, Role: wire.Role_ROLE_SCHEDULER, Address: endpoint.Address(), Epoch: f.epoch.Add(1)})
	}
}

func (f *fixture) startEpoch() {
	host := &wire.Member{Name: "host", Role: wire.Role_ROLE_HOST, Address: f.hostAddress, Epoch: f.epoch.Add(1)}
	f.runs.SetLease(f.getLease())
	f.members.SetView(membership.NewView(append(slices.Clip(f.schedulers), host)))
}

func (f *fixture) Place(_ *wire.PlaceRequest, done func(*wire.PlaceResponse)) {
	if f.isFull.Load() {
		done(&wire.PlaceResponse{RetryAfterMs: 70, RefusalReason: "full"})
		return
	}
	done(&wire.PlaceResponse{Credit: &wire.Credit{Address: f.members.View().Hosts()[0].Address, HostEpoch: f.epoch.Load(), ReservationId: f.lastID.Add(1)}})
}

func (*fixture) Cancel(*wire.Credit) {}

func (*fixture) CountFreeSlots(*wire.Version) int { return 0 }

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

// getStream returns nil while there is no connection to address.
func (f *fixture) getStream(address string) *transport.Stream {
	value, isKnown := f.streams.LoadOrStore(address, new(atomic.Pointer[transport.Stream]))
	current := value.(*atomic.Pointer[transport.Stream])
	if !isKnown {
		go f.client.KeepStream(f.tb.Context(), address, wire.LedgerService, transport.StreamOptions{}, func(stream *transport.Stream) {
			current.Store(stream)
			_ = transport.ReceiveBatches(stream, func(batch *wire.LedgerReplies) {
				for _, reply := range batch.Replies {
					if states, found := f.calls.Load(reply.CallId); found {
						states.(chan *wire.InvocationState) <- reply.State
					}
				}
			})
		})
	}
	return current.Load()
}

// sendCall returns a call's final state, an empty one after its wait, or nil if the call needs to be repeated.
func (f *fixture) sendCall(shard uint32, call *wire.LedgerCall, wait bool) *wire.InvocationState {
	route, isKnown := f.router.GetRoute(shard)
	if !isKnown {
		return nil
	}
	states, stream := make(chan *wire.InvocationState, 2), f.getStream(route.Address)
	call.Id, call.Term = f.lastID.Add(1), route.Term
	f.calls.Store(call.Id, states)
	defer f.calls.Delete(call.Id)
	timeout := time.After(cmp.Or(time.Duration(call.Get.GetWaitMs())*time.Millisecond, waitTimeout))
	for isSent := stream.Send(&wire.LedgerCalls{Calls: []*wire.LedgerCall{call}}); isSent; {
		select {
		case <-stream.Context().Done():
			return nil
		case <-timeout:
			return &wire.InvocationState{}
		case state := <-states:
			if state.Status >= wire.InvocationStatus_INVOCATION_STATUS_NOT_LEADER {
				return nil
			} else if !wait || state.Status != statusAccepted {
				return state
			}
		}
	}
	return nil
}

func (f *fixture) repeatCall(shard uint32, call *wire.LedgerCall, wait bool) *wire.InvocationState {
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if state := f.sendCall(shard, call, wait); state != nil {
			return state
		}
	}
	f.tb.Errorf("shard %d did not answer within %v", shard, waitTimeout)
	return &wire.InvocationState{}
}

func (f *fixture) submit(id string, event []byte, wait bool) *wire.InvocationState {
	shard := f.router.ShardFor(testFunction, id)
	request := &wire.SubmitRequest{Shard: shard, Function: testFunction, InvocationId: id, Event: event, Wait: wait, DecisionTimeoutUs: 2e6}
	return f.repeatCall(shard, &wire.LedgerCall{Submit: request}, wait)
}

func (f *fixture) get(id string, wait time.Duration) *wire.InvocationState {
	shard := f.router.ShardFor(testFunction, id)
	request := &wire.GetRequest{Shard: shard, Function: testFunction, InvocationId: id, WaitMs: uint32(wait.Milliseconds())}
	return f.repeatCall(shard, &wire.LedgerCall{Get: request}, wait > 0)
}

// readBody joins the parts of a large result.
func (f *fixture) readBody(id string, state *wire.InvocationState) []byte {
	body, reference := state.GetResult().GetBody(), state.BodyReference
	request := &wire.ReadResultPartRequest{Shard: f.router.ShardFor(testFunction, id), Function: testFunction, InvocationId: id, BucketId: reference.GetBucketId(), Payload: reference.GetPayload()}
	for ; len(body) < int(reference.GetByteCount()); request.PartIndex++ {
		part, err := callLedger(f, request.Shard, wire.LedgerClient.ReadResultPart, request)
		require.NoError(f.tb, err)
		body = append(body, part.Data...)
	}
	return body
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
	require.Equal(t, statusAccepted, f.get("0", 0).Status)
	require.Equal(t, wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH, f.submit("0", []byte("other"), false).Status)
	backlog, err := callLedger(f, shard, wire.LedgerClient.GetShardStatus, &wire.ShardStatusRequest{Shard: shard})
	require.NoError(t, err)
	require.NotZero(t, backlog.UnfinishedCount)
	require.Equal(t, [][]byte{testManifest}, backlog.ManifestsInUse)
	require.EqualValues(t, invocationCount, f.runCount.Load())

	f.startEpoch()
	f.waitForRuns(2 * invocationCount)
	close(f.gate)
	for index := range invocationCount {
		state := f.get(fmt.Sprint(index), waitTimeout)
		require.True(t, bytes.Equal(buildEvent(index), f.readBody(fmt.Sprint(index), state)))
		require.EqualValues(t, 2, state.GetResult().GetAttempt())
	}
}

// The old leader dies between the commit and its acknowledgement, so the new one has no release to repeat.
func TestNewLeaderAcknowledgesAnOutcomeThatHasCommitted(t *testing.T) {
	for _, resultBytes := range []int{1, 4 * wire.SmallPayloadBytes} {
		t.Run(fmt.Sprint(resultBytes), func(t *testing.T) {
			f := startFixture(t, 0, 0)
			close(f.gate)
			f.dropsNextAcknowledgement.Store(true)
			require.Equal(t, statusCompleted, f.submit("a", make([]byte, resultBytes), true).Status)
			require.Eventually(t, func() bool { return !f.dropsNextAcknowledgement.Load() }, waitTimeout, pollInterval)
			f.cluster.Kill(f.cluster.Leader(f.router.ShardFor(testFunction, "a")))
			require.Eventually(t, func() bool {
				_, unacknowledgedCount := f.runs.CountRuns()
				return unacknowledgedCount == 0
			}, waitTimeout, pollInterval)
		})
	}
}

func TestOnePermitMovesBetweenShardsAndSurvivesItsOwner(t *testing.T) {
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

func (f *fixture) dropDirectPath() {
	for _, endpoint := range f.stores.Range {
		endpoint.(*transport.Endpoint).SetIsolatedFrom(f.hostAddress, true)
	}
}

func TestInvocationsFinishWhileStoresAndHostCannotReachEachOther(t *testing.T) {
	for name, test := range map[string]struct{ beforeReleases, beforeResults func(*fixture) }{
		"dropped": {beforeReleases: (*fixture).dropDirectPath},
		"rejected": {beforeReleases: func(f *fixture) {
			f.hostAddress = f.refusedAddress
			f.startEpoch()
		}},
		"dropped during the runs": {beforeResults: (*fixture).dropDirectPath},
		"dropped, with a silent scheduler": {beforeReleases: func(f *fixture) {
			f.dropDirectPath()
			f.relays[f.members.View().SchedulersFor("")[0].Name].SetIsolated(true)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const invocationCount = 12
			f := startFixture(t, 0, 0)
			if test.beforeReleases != nil {
				test.beforeReleases(f)
			}
			for index := range invocationCount {
				require.Equal(t, statusAccepted, f.submit(fmt.Sprint(index), []byte{byte(index)}, false).Status)
			}
			if test.beforeResults != nil {
				f.waitForRuns(invocationCount)
				test.beforeResults(f)
			}
			close(f.gate)
			for index := range invocationCount {
				result := f.get(fmt.Sprint(index), waitTimeout/2).GetResult()
				require.Equal(t, []byte{byte(index)}, result.GetBody())
				require.EqualValues(t, 1, result.GetAttempt())
			}
			require.EqualValues(t, invocationCount, f.runCount.Load())
		})
	}
}

func TestSubmitThatHasMissedItsDeadlineRecordsNothing(t *testing.T) {
	f := startFixture(t, 0, 0)
	shard := f.router.ShardFor(testFunction, "late")
	require.Equal(t, statusUnknownInvocation, f.get("late", 0).Status)
	request := &wire.SubmitRequest{Shard: shard, Function: testFunction, InvocationId: "late", Event: make([]byte, 16<<10), DecisionTimeoutUs: 1}
	require.Nil(t, f.sendCall(shard, &wire.LedgerCall{Submit: request}, false))
	require.Equal(t, statusUnknownInvocation, f.get("late", 0).Status)
}

func TestLargeResultsCommitOnceAcrossAFailover(t *testing.T) {
	const invocationCount = 12
	f := startFixture(t, 0, 0)
	buildEvent := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 2<<20) }
	for index := range invocationCount {
		require.Equal(t, statusAccepted, f.submit(fmt.Sprint(index), buildEvent(index), false).Status)
	}
	f.waitForRuns(invocationCount)
	close(f.gate)
	f.cluster.Kill(f.cluster.Leader(f.router.ShardFor(testFunction, "0")))
	for index := range invocationCount {
		id := fmt.Sprint(index)
		require.True(t, bytes.Equal(buildEvent(index), f.readBody(id, f.get(id, waitTimeout))))
	}
	require.EqualValues(t, invocationCount, f.runCount.Load())

	request := &wire.ReadResultPartRequest{Shard: f.router.ShardFor(testFunction, "0"), Function: testFunction, InvocationId: "0", BucketId: 9}
	_, err := callLedger(f, request.Shard, wire.LedgerClient.ReadResultPart, request)
	require.Equal(t, codes.NotFound, status.Code(err))
}

func TestLargeEventOfAFailureIsReadAfterAFailover(t *testing.T) {
	f := startFixture(t, 0, 0)
	f.functionError = "KeyError"
	close(f.gate)
	event, shard := bytes.Repeat([]byte("0123456789"), 30<<10), f.router.ShardFor(testFunction, "a")
	state := f.submit("a", event, true)
	require.NotNil(t, state.GetBodyReference().GetPayload())
	f.cluster.Kill(f.cluster.Leader(shard))
	failed, err := callLedger(f, shard, wire.LedgerClient.ReadFailedEvent, &wire.GetRequest{Shard: shard, Function: testFunction, InvocationId: "a"})
	require.NoError(t, err)
	require.True(t, bytes.Equal(event, failed.Event) && bytes.Equal(event, f.readBody("a", state)))

	request := &wire.ReadResultPartRequest{Shard: shard, Function: testFunction, InvocationId: "a", BucketId: 9, Payload: state.BodyReference.Payload}
	_, err = callLedger(f, shard, wire.LedgerClient.ReadResultPart, request)
	require.Equal(t, codes.NotFound, status.Code(err))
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
