package ledgerclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/peerhealth"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

var stateTermEnded = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_TERM_ENDED}

// connection holds the calls on the successive streams to one address.
//
// A call is open from startCall until its last reply, its cancellation, the end of its stream or the end of its
// route. Each of these removes it from calls under mu, so it gets at most ACCEPTED and one other state. Every
// request takes mu, so calls are encoded and callers are woken outside it.
type connection struct {
	close context.CancelFunc
	// stallTimeout is zero for a connection that never counts as stalled.
	stallTimeout time.Duration

	// hasReplied is for Client.HasReplied.
	hasReplied atomic.Bool

	mu            sync.Mutex        // guards the fields below
	stream        *transport.Stream // nil between streams
	calls         map[uint64]openCall
	lastID        uint64
	lastSendTime  time.Time
	lastReplyTime time.Time
	health        peerhealth.Detector
}

type openCall struct {
	replies chan<- *wire.InvocationState
	// route ends when another leader is announced.
	route context.Context
	// waitsForResult is set until ACCEPTED has arrived for a call that asked for more.
	waitsForResult bool
}

func (c *connection) startCall(route router.Route, call *wire.LedgerCall, replies chan<- *wire.InvocationState) bool {
	stream := c.openCall(route, call, replies)
	if stream == nil {
		return false
	}
	isSent := stream.Send(&wire.LedgerCalls{Calls: []*wire.LedgerCall{call}})
	if !isSent {
		c.removeCall(call.Id)
	}
	return isSent
}

// openCall returns the stream on which to send call, or nil.
func (c *connection) openCall(route router.Route, call *wire.LedgerCall, replies chan<- *wire.InvocationState) *transport.Stream {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream == nil || route.Current.Err() != nil || c.isStalledLocked(now) {
		return nil
	}
	c.lastID++
	call.Id, call.Term, call.HasSeveralStores = c.lastID, route.Term, route.HasSeveralStores
	c.calls[call.Id] = openCall{replies, route.Current, call.Submit.GetWait() || call.Get.GetWaitMs() > 0}
	c.lastSendTime = now
	c.health.ExpectMessage(now)
	return c.stream
}

// isStalledLocked reports whether a call would only queue behind others that have missed their deadline. Calls
// that are not sent cost the store nothing when it resumes, and their outcome is known.
func (c *connection) isStalledLocked(now time.Time) bool {
	return c.health.GetSilence(now) > c.stallTimeout && now.Sub(c.lastSendTime) < c.stallTimeout
}

// removeCall returns the call's stream, or nil if the call has ended.
func (c *connection) removeCall(id uint64) *transport.Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, isOpen := c.calls[id]; !isOpen {
		return nil
	}
	delete(c.calls, id)
	return c.stream
}

// cancelCall may fail to tell a store whose stream is full. That store then sends a result that nobody reads.
func (c *connection) cancelCall(id uint64) {
	c.removeCall(id).Send(&wire.LedgerCalls{CancelledIds: []uint64{id}})
}

func (c *connection) endSupersededCalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, call := range c.calls {
		if call.route.Err() != nil {
			delete(c.calls, id)
			c.stream.Send(&wire.LedgerCalls{CancelledIds: []uint64{id}})
			call.replies <- stateTermEnded
		}
	}
}

func (c *connection) serveStream(stream *transport.Stream) {
	c.setStream(stream)
	defer c.setStream(nil)
	_ = transport.ReceiveBatches(stream, c.deliverReplies) // The callers learn of the end, and the cause changes nothing.
}

func (c *connection) setStream(stream *transport.Stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.calls {
		call.replies <- stateTermEnded
	}
	clear(c.calls)
	c.stream, c.health = stream, peerhealth.Detector{}
}

func (c *connection) deliverReplies(batch *wire.LedgerReplies) {
	c.hasReplied.Store(true)
	for index, replies := range c.matchReplies(batch) {
		if replies != nil {
			replies <- batch.Replies[index].State
		}
	}
}

// matchReplies returns each reply's channel, or nil for a call that has ended.
func (c *connection) matchReplies(batch *wire.LedgerReplies) []chan<- *wire.InvocationState {
	channels := make([]chan<- *wire.InvocationState, len(batch.Replies))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastReplyTime = time.Now()
	c.health.ObserveMessage(c.lastReplyTime)
	for index, reply := range batch.Replies {
		call := c.calls[reply.CallId]
		if channels[index] = call.replies; call.waitsForResult && reply.State.GetStatus() == wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED {
			call.waitsForResult = false
			c.calls[reply.CallId] = call
		} else {
			delete(c.calls, reply.CallId)
		}
	}
	return channels
}
