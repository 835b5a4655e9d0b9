package ledgerclient

import (
	"context"
	"sync"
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
// route. Each of these removes it from calls under mu, so it gets at most ACCEPTED and one other state.
type connection struct {
	close context.CancelFunc
	// stallTimeout is zero for a connection that never counts as stalled.
	stallTimeout time.Duration

	mu           sync.Mutex        // guards the fields below
	stream       *transport.Stream // nil between streams
	calls        map[uint64]openCall
	lastID       uint64
	lastSendTime time.Time
	health       peerhealth.Detector
}

type openCall struct {
	replies chan<- *wire.InvocationState
	// route ends when another leader is announced.
	route context.Context
	// waitsForResult is set until ACCEPTED has arrived for a call that asked for more.
	waitsForResult bool
}

func (c *connection) startCall(route router.Route, call *wire.LedgerCall, replies chan<- *wire.InvocationState) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if route.Current.Err() != nil || c.isStalledLocked(now) {
		return false
	}
	c.lastID++
	call.Id, call.Term = c.lastID, route.Term
	if !c.stream.Send(&wire.LedgerCalls{Calls: []*wire.LedgerCall{call}}) {
		return false
	}
	c.calls[call.Id] = openCall{replies, route.Current, call.Submit.GetWait() || call.Get.GetWaitMs() > 0}
	c.lastSendTime = now
	c.health.ExpectMessage(now)
	return true
}

// isStalledLocked reports whether a call would only queue behind others that have missed their deadline. Calls
// that are not sent cost the store nothing when it resumes, and their outcome is known.
func (c *connection) isStalledLocked(now time.Time) bool {
	return c.health.GetSilence(now) > c.stallTimeout && now.Sub(c.lastSendTime) < c.stallTimeout
}

func (c *connection) cancelCall(id uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, isOpen := c.calls[id]; isOpen {
		c.cancelLocked(id)
	}
}

// cancelLocked may fail to tell a store whose stream is full. That store then sends a result that nobody reads.
func (c *connection) cancelLocked(id uint64) {
	delete(c.calls, id)
	c.stream.Send(&wire.LedgerCalls{CancelledIds: []uint64{id}})
}

func (c *connection) endSupersededCalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, call := range c.calls {
		if call.route.Err() != nil {
			c.cancelLocked(id)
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
	c.mu.Lock()
	defer c.mu.Unlock()
	c.health.ObserveMessage(time.Now())
	for _, reply := range batch.Replies {
		call, isOpen := c.calls[reply.CallId]
		if !isOpen {
			continue
		}
		if call.waitsForResult && reply.State.GetStatus() == wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED {
			call.waitsForResult = false
			c.calls[reply.CallId] = call
		} else {
			delete(c.calls, reply.CallId)
		}
		call.replies <- reply.State
	}
}
