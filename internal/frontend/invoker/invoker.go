// Package invoker takes invocations to their ledger shards within the decision deadline. Every HTTP
// API of the gateway is a translation of it.
package invoker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// DecisionTimeout leaves the rest of the promised 50 ms for the client's round trip and for
	// scheduling delay. journal/decision-deadline.md has their distribution. A reply that is likely to come is awaited longer (extension.go).
	DecisionTimeout = 35 * time.Millisecond
	// StallTimeout is the silence after which a store gets no more calls. A store that has only paused for less would have decided most of them in time.
	StallTimeout = 3 * DecisionTimeout
	// readTimeout is how long a read may wait for a leader, beyond the wait that it asked for.
	readTimeout = time.Second
	// OutageTimeout is how long a shard may stay unreachable before a request that may have run gets an error.
	OutageTimeout = 30 * time.Second
	// meanRetryAfter is about half of a leader election.
	meanRetryAfter = 100 * time.Millisecond
)

var errNoStore = errors.New("the gateway has not reached a store yet, or may not use the one that answers; `burst status` has the cause")

// ShardRouter is the part of *router.Router that an Invoker uses.
type ShardRouter interface {
	ShardCount() int
	ShardFor(function, invocationID string) uint32
	Call(ctx context.Context, groupID uint32, call func(context.Context, grpc.ClientConnInterface) error) error
	CallBulk(ctx context.Context, groupID uint32, call func(context.Context, grpc.ClientConnInterface) (byteCount int, err error)) error
}

// Ledger is the part of *ledgerclient.Client that an Invoker uses.
type Ledger interface {
	StartCall(shard uint32, class transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func())
}

// Config configures an Invoker.
type Config struct {
	Router ShardRouter
	Ledger Ledger
	// HasRepliedSince is that of *ledgerclient.Client. Without it, no deadline is extended.
	HasRepliedSince func(shard uint32, since time.Time) bool
	Clock           *clock.Clock
	Tokens          auth.Tokens
	Metrics         prometheus.Registerer
}

// Invoker is safe for concurrent use.
type Invoker struct {
	config     Config
	budget     *memoryBudget
	metrics    *metrics
	urlLookups *semaphore.Weighted
	// partWindows maps a shard to the *semaphore.Weighted that counts its parts in flight.
	partWindows sync.Map
}

// New returns an Invoker.
func New(config Config) *Invoker {
	return &Invoker{config: config, budget: newMemoryBudget(budgetBytes), metrics: newMetrics(config.Metrics), urlLookups: semaphore.NewWeighted(maxURLLookups)}
}

// UnconfirmedError means that no shard leader answered in time. A submitted invocation may or may
// not have been accepted, and a retry with its ID completes once.
type UnconfirmedError struct {
	RetryAfter time.Duration
	// DecisionLatency runs from the event's last byte to this error. It is zero if no event was read.
	DecisionLatency time.Duration
	cause           error
}

func newUnconfirmedError(cause error) *UnconfirmedError {
	return &UnconfirmedError{RetryAfter: drawRetryAfter(), cause: cause}
}

func drawRetryAfter() time.Duration { return meanRetryAfter/2 + rand.N(meanRetryAfter) }

func (e *UnconfirmedError) Error() string {
	return fmt.Sprintf("the invocation's record could not be confirmed in time; retry with the same ID: %v", e.cause)
}

// Get returns an invocation's state, after waiting up to wait for its result. The error is always
// an *UnconfirmedError.
func (i *Invoker) Get(ctx context.Context, function, id string, wait time.Duration) (*wire.InvocationState, error) {
	return i.GetWhile(ctx, function, id, wait, func() bool { return true })
}

// GetWhile is Get, but waits for a shard without a reachable leader only while expectsLeader returns true. A call that
// was sent has readTimeout in any case, because only the lack of a reply shows that its packets are dropped.
func (i *Invoker) GetWhile(ctx context.Context, function, id string, wait time.Duration, expectsLeader func() bool) (*wire.InvocationState, error) {
	if i.config.Router.ShardCount() == 0 {
		return nil, newUnconfirmedError(errNoStore)
	}
	caller := i.newCaller(ctx, function, id)
	defer caller.endCall()
	start := time.Now()
	waitEnd := start.Add(wait)
	deadline := waitEnd.Add(readTimeout)
	canWait := func() bool { return time.Since(start) < readTimeout || expectsLeader() }
	for isFirst := true; isFirst || canWait() && caller.backOff(deadline); isFirst = false {
		request := &wire.GetRequest{Shard: caller.shard, Function: function, InvocationId: id, WaitMs: uint32(max(time.Until(waitEnd).Milliseconds(), 0))}
		if !caller.startCall(transport.ClassControl, &wire.LedgerCall{Get: request}) {
			if !expectsLeader() {
				break
			}
			continue
		}
		state := caller.receiveWhile(deadline, canWait)
		if state.GetStatus() == statusAccepted && request.WaitMs > 0 {
			state = cmp.Or(caller.receive(waitEnd), state)
		}
		if isAnswer(state) {
			return state, nil
		}
	}
	return nil, newUnconfirmedError(errNoLeader)
}
