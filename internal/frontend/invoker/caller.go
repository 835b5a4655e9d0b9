package invoker

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	statusAccepted          = wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED
	statusCompleted         = wire.InvocationStatus_INVOCATION_STATUS_COMPLETED
	statusRefused           = wire.InvocationStatus_INVOCATION_STATUS_REFUSED
	statusUnknownFunction   = wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION
	statusUnknownInvocation = wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION
	statusEventMismatch     = wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH
	statusEventNeeded       = wire.InvocationStatus_INVOCATION_STATUS_EVENT_NEEDED
	statusNotLeader         = wire.InvocationStatus_INVOCATION_STATUS_NOT_LEADER
	statusTermEnded         = wire.InvocationStatus_INVOCATION_STATUS_TERM_ENDED
	statusShed              = wire.InvocationStatus_INVOCATION_STATUS_SHED
)

// isAnswer reports whether state, which may be nil, is about the invocation and not about the call.
func isAnswer(state *wire.InvocationState) bool {
	return state != nil && state.Status != statusNotLeader && state.Status != statusTermEnded && state.Status != statusShed
}

// caller makes the calls of one HTTP request, one at a time.
type caller struct {
	ctx    context.Context
	ledger Ledger
	shard  uint32
	// replies and cancel belong to the latest call. timer and backoff are nil until they are needed.
	replies chan *wire.InvocationState
	cancel  func()
	timer   *time.Timer
	backoff *retry.Backoff
}

func (i *Invoker) newCaller(ctx context.Context, function, id string) caller {
	return caller{ctx: ctx, ledger: i.config.Ledger, shard: i.config.Router.ShardFor(function, id)}
}

// startCall ends the previous call. It returns false if nothing was sent.
func (c *caller) startCall(class transport.Class, call *wire.LedgerCall) bool {
	c.endCall()
	c.replies = make(chan *wire.InvocationState, 2)
	c.cancel = c.ledger.StartCall(c.shard, class, call, c.replies)
	return c.cancel != nil
}

func (c *caller) endCall() {
	if c.cancel != nil {
		c.cancel()
		c.cancel = nil
	}
}

// receive returns the next reply, or nil at deadline or when the client has gone.
func (c *caller) receive(deadline time.Time) *wire.InvocationState {
	if c.timer == nil {
		c.timer = time.NewTimer(time.Until(deadline))
	} else {
		c.timer.Reset(time.Until(deadline))
	}
	defer c.timer.Stop()
	var state *wire.InvocationState
	select {
	case state = <-c.replies:
	case <-c.timer.C:
	case <-c.ctx.Done():
	}
	if state == nil && len(c.replies) > 0 { // A goroutine that wakes late can have both.
		state = <-c.replies
	}
	if state != nil && state.Status != statusAccepted {
		c.cancel = nil // The call has ended.
	}
	return state
}

// receiveWhile is receive, but calls canWait after each readTimeout, and returns nil if that returns false.
func (c *caller) receiveWhile(deadline time.Time, canWait func() bool) *wire.InvocationState {
	for time.Until(deadline) > readTimeout {
		if state := c.receive(time.Now().Add(readTimeout)); state != nil || c.ctx.Err() != nil || !canWait() {
			return state
		}
	}
	return c.receive(deadline)
}

// backOff waits before the next try. It returns false if that would start after deadline.
func (c *caller) backOff(deadline time.Time) bool {
	if c.backoff == nil {
		c.backoff = retry.NewBackoff(2*time.Millisecond, meanRetryAfter)
	}
	delay := c.backoff.NextBackOff()
	return delay < time.Until(deadline) && clock.Sleep(c.ctx, delay)
}
