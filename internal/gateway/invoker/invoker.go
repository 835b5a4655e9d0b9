// Package invoker takes invocations to their ledger shards within the decision deadline. Every HTTP
// API of the gateway is a translation of it.
package invoker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/gateway/auth"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// decisionTimeout leaves the rest of the promised 50 ms for the client's round trip and for
	// scheduling delay. journal/decision-deadline.md has their distribution.
	decisionTimeout = 35 * time.Millisecond

	// An event above largeEventBytes gets its replication time on top: three transfers at a third of
	// 1 Gbit/s.
	largeEventBytes        = 256 << 10
	replicationTimePerByte = 72 * time.Nanosecond

	// readTimeout is how long a read may wait for a leader, beyond the wait that it asked for.
	readTimeout = time.Second

	// unconfirmedRetryAfter is about half of a leader election.
	unconfirmedRetryAfter = 100 * time.Millisecond
)

// ShardRouter is the part of *router.Router that an Invoker uses.
type ShardRouter interface {
	ShardCount() int
	ShardFor(function, invocationID string) uint32
	Call(ctx context.Context, groupID uint32, call func(context.Context, grpc.ClientConnInterface) error) error
	CallBulk(ctx context.Context, groupID uint32, call func(context.Context, grpc.ClientConnInterface) (byteCount int, err error)) error
}

// Invoker is safe for concurrent use.
type Invoker struct {
	router ShardRouter
	clock  *clock.Clock
	tokens auth.Tokens
	budget *memoryBudget
	// resultBudget is charged by LoadResult.
	resultBudget *memoryBudget
	metrics      *metrics
	urlLookups   *semaphore.Weighted
	// refusalTimes maps a function to the time.Time of its last refusal with a large event.
	refusalTimes sync.Map
	// probes maps a shard to the context.Context of its unanswered probe.
	probes sync.Map
	// partWindows maps a shard to the *semaphore.Weighted that counts its parts in flight.
	partWindows sync.Map
}

// New returns an Invoker.
func New(shards ShardRouter, clusterClock *clock.Clock, tokens auth.Tokens, registerer prometheus.Registerer) *Invoker {
	return &Invoker{
		router: shards, clock: clusterClock, tokens: tokens, metrics: newMetrics(registerer), urlLookups: semaphore.NewWeighted(maxURLLookups),
		budget: newMemoryBudget(eventBudgetBytes), resultBudget: newMemoryBudget(resultBudgetBytes),
	}
}

// Request is an invocation to submit.
type Request struct {
	Function, ID  string
	Event         *Event
	ClientContext string
	CallerKind    wire.CallerKind
	// IsIDGenerated is set if the gateway drew ID, so that no other request has it.
	IsIDGenerated bool
	// IsAsync has a failed handler retried. CallDepth is positive for a call by a running invocation.
	IsAsync   bool
	CallDepth uint32
	// Wait is how long to wait for the result after acceptance.
	Wait time.Duration
}

// Outcome is a shard's answer.
type Outcome struct {
	*wire.InvocationState
	// AcceptLatency runs from the event's last byte to the decision.
	AcceptLatency time.Duration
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
	return &UnconfirmedError{RetryAfter: unconfirmedRetryAfter/2 + rand.N(unconfirmedRetryAfter), cause: cause}
}

func (e *UnconfirmedError) Error() string {
	return fmt.Sprintf("the invocation's record could not be confirmed in time; retry with the same ID: %v", e.cause)
}

var (
	errNoStore        = errors.New("the gateway has not reached a store yet")
	errDecisionLate   = errors.New("the shard's leader did not decide before the deadline")
	errEarlierTryOpen = errors.New("the shard's leader changed during the request")
)

// Submit returns the decision on request, or the result if it arrives within request.Wait. It
// releases request.Event. The error is an *UnconfirmedError, or a problem with the request.
func (i *Invoker) Submit(ctx context.Context, request Request) (Outcome, error) {
	defer request.Event.Release()
	if !request.IsIDGenerated && i.tokens.ContainsToken(request.ID) {
		return Outcome{}, problem.New(http.StatusBadRequest, "the invocation ID contains a token, which the handler would see")
	}
	submit := i.submitWithDeadline
	if request.CallerKind != wire.CallerKind_CALLER_KIND_UNSPECIFIED {
		submit = i.submitUntilResolved
	}
	outcome, err := submit(ctx, request)
	if err != nil {
		unconfirmed := newUnconfirmedError(err)
		unconfirmed.DecisionLatency = time.Since(request.Event.receivedAt)
		i.metrics.recordDecision(decisionUnconfirmed, unconfirmed.DecisionLatency)
		return Outcome{}, unconfirmed
	}
	if remaining := request.Wait - time.Since(request.Event.receivedAt); outcome.isPending() && remaining > 0 {
		// The stream broke. The acceptance stands even if this read fails too.
		if state, err := i.Get(ctx, request.Function, request.ID, remaining); err == nil && state.Result != nil {
			outcome.InvocationState = state
		}
	}
	return outcome, nil
}

func (o Outcome) isPending() bool {
	return o.GetStatus() == wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED
}

// submission is the state of one request across its tries.
type submission struct {
	Request
	// isEarlierTryOpen is set once a try has ended without an answer, so that it may still be accepted.
	isEarlierTryOpen bool
}

func (i *Invoker) submitWithDeadline(ctx context.Context, request Request) (Outcome, error) {
	return i.submit(ctx, &submission{Request: request}, decisionTimeout-time.Since(request.Event.receivedAt))
}

// submit returns an error unless the shard decides within timeout.
func (i *Invoker) submit(ctx context.Context, request *submission, timeout time.Duration) (outcome Outcome, err error) {
	if i.router.ShardCount() == 0 {
		return outcome, errNoStore
	}
	event := request.Event
	replicationTime := getReplicationTime(len(event.data))
	deadline := time.Now().Add(timeout + replicationTime)
	// One timer ends the call. It runs without the replication time until the leader asks for the event,
	// and after the decision until the end of the wait.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	refuse := func() { cancel(errDecisionLate) }
	timer := time.AfterFunc(timeout, refuse)
	defer timer.Stop()
	shard := i.router.ShardFor(request.Function, request.ID)
	stopEarlyRefusal := i.refuseEarlyInOutage(shard, timeout-decisionTimeout+outageDecisionTimeout, refuse)
	defer stopEarlyRefusal()

	err = i.router.Call(ctx, shard, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		send := func(data, offeredHash []byte) (stream wire.Ledger_SubmitClient, err error) {
			stream, err = wire.NewLedgerClient(conn).Submit(ctx, &wire.SubmitRequest{
				Shard: shard, Function: request.Function, InvocationId: request.ID, Event: data, OfferedEventHash: offeredHash,
				ArrivalUnixNs: event.arrivalUnixNs, Wait: request.Wait > 0,
				ClientContext: event.trace.extendClientContext(request.ClientContext), TraceId: event.trace.amazonTraceID,
				DecisionTimeoutUs: uint32(max(min(time.Until(deadline), decisionTimeout+replicationTime).Microseconds(), 1)),
				OfferedEventBytes: uint32(len(event.data) - len(data)), AcceptsBodyReference: true,
				CallerKind: request.CallerKind, RequestHash: event.requestHash,
				IsAsync: request.IsAsync, CallDepth: request.CallDepth, IsNested: request.CallDepth > 0,
			})
			if err == nil {
				outcome.InvocationState, err = stream.Recv()
			}
			request.isEarlierTryOpen = request.isEarlierTryOpen || err != nil && offeredHash == nil && !router.IsNotLeader(err)
			return stream, err
		}
		stream, err := send(i.choosePayload(request.Request))
		if err == nil && outcome.Status == wire.InvocationStatus_INVOCATION_STATUS_EVENT_NEEDED {
			stopEarlyRefusal()
			timer.Reset(time.Until(deadline))
			stream, err = send(event.data, nil)
		}
		if err != nil {
			return err
		}
		stopEarlyRefusal()
		i.noteDecision(request.Request, outcome.Status)
		if request.isEarlierTryOpen && isRefusal(outcome.Status) {
			return errEarlierTryOpen // so "this request never runs" cannot be promised
		}
		outcome.AcceptLatency = time.Since(event.receivedAt)
		i.metrics.recordDecision(getDecision(outcome.Status), outcome.AcceptLatency)
		event.Release()
		if outcome.isPending() && request.Wait > 0 {
			timer.Reset(request.Wait - outcome.AcceptLatency)
			if state, err := stream.Recv(); err == nil {
				outcome.InvocationState = state
			}
		}
		return nil
	})
	if err != nil && errors.Is(context.Cause(ctx), errDecisionLate) {
		err = errDecisionLate
		i.startProbe(shard, request.Request)
	}
	return outcome, err
}

func getReplicationTime(eventBytes int) time.Duration {
	if eventBytes <= largeEventBytes {
		return 0
	}
	return time.Duration(eventBytes) * replicationTimePerByte
}

func isRefusal(status wire.InvocationStatus) bool {
	return status == wire.InvocationStatus_INVOCATION_STATUS_REFUSED || status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION
}

// Get returns an invocation's state, after waiting up to wait for its result. The error is always
// an *UnconfirmedError.
func (i *Invoker) Get(ctx context.Context, function, id string, wait time.Duration) (*wire.InvocationState, error) {
	if i.router.ShardCount() == 0 {
		return nil, newUnconfirmedError(errNoStore)
	}
	waitEnd := time.Now().Add(wait)
	ctx, cancel := context.WithDeadline(ctx, waitEnd.Add(readTimeout))
	defer cancel()
	state, err := i.readState(ctx, function, id, waitEnd)
	if err != nil {
		return nil, newUnconfirmedError(err)
	}
	return state, nil
}

func (i *Invoker) readState(ctx context.Context, function, id string, waitEnd time.Time) (state *wire.InvocationState, err error) {
	shard := i.router.ShardFor(function, id)
	err = i.router.Call(ctx, shard, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		waitMs := uint32(max(time.Until(waitEnd).Milliseconds(), 0))
		state, err = wire.NewLedgerClient(conn).Get(ctx, &wire.GetRequest{
			Shard: shard, Function: function, InvocationId: id, WaitMs: waitMs, AcceptsBodyReference: true,
		})
		return err
	})
	return state, err
}
