package gateway

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// failedEventStore leads the only shard. It keeps one failed event, and lets each submitted invocation expire at once.
type failedEventStore struct {
	wire.UnimplementedStoreRoutingServer
	wire.UnimplementedLedgerServer
	address  string
	clock    clock.Clock
	onSubmit func()

	mu              sync.Mutex
	failed          *wire.FailedEvent
	watermarkUnixNs int64
}

func (s *failedEventStore) WatchLeaders(_ *wire.WatchLeadersRequest, stream wire.StoreRouting_WatchLeadersServer) error {
	stores := []*wire.Store{{Name: "store", Address: s.address}}
	err := stream.Send(&wire.LeaderAnnouncement{DirectoryVersion: 1, Stores: stores, ShardCount: 1, Terms: map[uint32]uint64{1: 1}})
	<-stream.Context().Done()
	return err
}

func (s *failedEventStore) ReadFailedEvent(context.Context, *wire.GetRequest) (*wire.FailedEvent, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return proto.CloneOf(s.failed), nil
}

func (s *failedEventStore) MarkReplayed(_ context.Context, mark *wire.MarkReplayedRequest) (*wire.Empty, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed.IsReplayed, s.failed.ReplayIntentUnixNs = new(mark.IntentUnixNs == 0), cmp.Or(s.failed.ReplayIntentUnixNs, mark.IntentUnixNs)
	return &wire.Empty{}, nil
}

func (s *failedEventStore) GetExpiryWatermark(context.Context, *wire.ShardStatusRequest) (*wire.ExpiryWatermark, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &wire.ExpiryWatermark{UnixNs: s.watermarkUnixNs}, nil
}

func (s *failedEventStore) StartCall(_ uint32, _ transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION}
	if call.Submit != nil {
		s.onSubmit()
		state.Status, s.watermarkUnixNs = wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED, s.clock.Now().UnixNano()+1
	}
	replies <- state
	return func() {}
}

func TestReplayWhoseClientDisconnectsIsSubmittedOnce(t *testing.T) {
	firstContext, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	endpoint, submitCount := transporttest.NewEndpoint(t, "store"), 0
	store := &failedEventStore{
		address: endpoint.Address(), failed: &wire.FailedEvent{Event: []byte("{}"), IsReplayed: new(false)},
		onSubmit: func() {
			submitCount++
			disconnect()
		},
	}
	wire.RegisterStoreRoutingServer(endpoint, store)
	wire.RegisterLedgerServer(endpoint, store)
	routes, err := router.New(router.Config{Endpoint: transporttest.NewEndpoint(t, "gateway"), Seeds: []string{store.address}})
	require.NoError(t, err)
	transporttest.Start(t, endpoint.Serve, routes.Run)
	require.NoError(t, routes.WaitReady(t.Context()))
	g := &Gateway{Config: Config{Router: routes, Clock: &store.clock}, invoker: invoker.New(invoker.Config{Router: routes, Ledger: store, Clock: &store.clock})}
	g.Tokens.Admin = []string{"admin"}
	sendReplay := func(ctx context.Context) error {
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
		request.Header.Set("Authorization", "Bearer admin")
		request.SetPathValue("function", "checkout")
		request.SetPathValue("id", "order-1")
		return g.replayInvocation(httptest.NewRecorder(), request)
	}

	err = sendReplay(firstContext)
	require.Equal(t, 1, submitCount, "error: %v", err)
	err = sendReplay(t.Context())
	require.Equal(t, 1, submitCount)
	require.ErrorContains(t, err, "expired")
}
