package ledgerclient

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	accepted  = wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED
	completed = wire.InvocationStatus_INVOCATION_STATUS_COMPLETED
	termEnded = wire.InvocationStatus_INVOCATION_STATUS_TERM_ENDED
)

// fakeStore leads the only shard, and is its own router. The test reads its calls and sends its replies.
type fakeStore struct {
	client  *Client
	streams chan *transport.Stream
	batches chan *wire.LedgerCalls

	mu        sync.Mutex // guards the fields below
	route     router.Route
	supersede context.CancelFunc
	changed   chan struct{}
}

func startStore(t *testing.T, stallTimeout time.Duration) *fakeStore {
	endpoint := transporttest.NewEndpoint(t, "store")
	s := &fakeStore{streams: make(chan *transport.Stream, 16), batches: make(chan *wire.LedgerCalls, 16), supersede: func() {}, changed: make(chan struct{})}
	s.route.Address = endpoint.Address()
	s.startTerm()
	endpoint.RegisterStream(wire.LedgerService, transport.StreamOptions{}, func(stream *transport.Stream) {
		announceStream := sync.OnceFunc(func() { s.streams <- stream })
		_ = transport.ReceiveBatches(stream, func(batch *wire.LedgerCalls) { announceStream(); s.batches <- batch })
	})
	transporttest.Start(t, endpoint.Serve)
	s.client = New(transporttest.NewEndpoint(t, "gateway"), s, stallTimeout)
	transporttest.Start(t, func(ctx context.Context) error { s.client.Run(ctx); return nil })
	return s
}

func (*fakeStore) ShardCount() int       { return 1 }
func (*fakeStore) Stores() []*wire.Store { return nil }

func (s *fakeStore) GetRoute(uint32) (router.Route, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.route, true
}

func (s *fakeStore) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

func (s *fakeStore) startTerm() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.supersede()
	s.route.Term++
	s.route.Current, s.supersede = context.WithCancel(context.Background())
	close(s.changed)
	s.changed = make(chan struct{})
}

// startCall returns once the store has received a submit that waits for its result.
func (s *fakeStore) startCall(t *testing.T) (received *wire.LedgerCall, replies chan *wire.InvocationState, cancel func()) {
	replies = make(chan *wire.InvocationState, 2)
	require.Eventually(t, func() bool {
		cancel = s.client.StartCall(1, transport.ClassControl, &wire.LedgerCall{Submit: &wire.SubmitRequest{Wait: true}}, replies)
		return cancel != nil
	}, time.Minute, time.Millisecond)
	return (<-s.batches).Calls[0], replies, cancel
}

func sendReply(stream *transport.Stream, call *wire.LedgerCall, status wire.InvocationStatus) {
	stream.Send(&wire.LedgerReplies{Replies: []*wire.LedgerReply{{CallId: call.Id, State: &wire.InvocationState{Status: status}}}})
}

func TestEveryCallEndsOnce(t *testing.T) {
	s := startStore(t, time.Hour)
	cancelled, cancelledReplies, cancel := s.startCall(t)
	stream := <-s.streams
	cancel()
	require.Equal(t, []uint64{cancelled.Id}, (<-s.batches).CancelledIds)
	sendReply(stream, cancelled, completed)

	sendTime := time.Now()
	call, replies, _ := s.startCall(t)
	sendReply(stream, call, accepted)
	sendReply(stream, call, completed)
	require.Equal(t, []wire.InvocationStatus{accepted, completed}, []wire.InvocationStatus{(<-replies).Status, (<-replies).Status})
	require.Empty(t, cancelledReplies)
	require.True(t, s.client.HasRepliedSince(1, sendTime))
	require.False(t, s.client.HasRepliedSince(1, time.Now()))

	superseded, supersededReplies, _ := s.startCall(t)
	s.startTerm()
	require.Equal(t, termEnded, (<-supersededReplies).Status)
	require.Equal(t, []uint64{superseded.Id}, (<-s.batches).CancelledIds)

	interrupted, interruptedReplies, _ := s.startCall(t)
	require.Equal(t, superseded.Term+1, interrupted.Term)
	stream.Close()
	require.Equal(t, termEnded, (<-interruptedReplies).Status)
	s.startCall(t)
	require.Zero(t, len(replies)+len(supersededReplies)+len(interruptedReplies))
}

func TestSilentStoreGetsOneCallForEachTimeout(t *testing.T) {
	c, start := &connection{stallTimeout: time.Second}, time.Now()
	send := func(offset time.Duration) bool {
		now := start.Add(offset)
		if c.isStalledLocked(now) {
			return false
		}
		c.lastSendTime = now
		c.health.ExpectMessage(now)
		return true
	}
	var sentOffsets []time.Duration
	for offset := time.Duration(0); offset <= 4*time.Second; offset += time.Second / 2 {
		if send(offset) {
			sentOffsets = append(sentOffsets, offset)
		}
	}
	require.Equal(t, []time.Duration{0, time.Second / 2, time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second}, sentOffsets)
	c.deliverReplies(&wire.LedgerReplies{})
	require.True(t, send(4*time.Second))
}
