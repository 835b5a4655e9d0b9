package invoker

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/admission"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A reply after lateReplyDelay tells admission of a queue, before most decisions time out.
	lateReplyDelay = DecisionTimeout * 5 / 7
	// Tries are tryInterval apart at first. One with less than minTryTime would probably end open.
	tryInterval, minTryTime = 2 * time.Millisecond, 6 * time.Millisecond
	// An event above largeEventBytes gets its replication time on top: three transfers at a third of
	// 1 Gbit/s.
	largeEventBytes        = 256 << 10
	replicationTimePerByte = 72 * time.Nanosecond
)

var (
	errNoLeader     = errors.New("the shard's leader is unknown or does not answer")
	errDecisionLate = errors.New("the shard's leader did not decide before the deadline")
	errStoreBusy    = errors.New("the shard's store has more requests than it can decide in time")
	errGatewayBusy  = errors.New("the function's requests exceed its share of the gateway")
	errTryOpen      = errors.New("the connection to the shard's leader broke during the request")
)

// Request is an invocation to submit.
type Request struct {
	Function, ID string
	// Qualifier is an alias, a version ID, or empty.
	Qualifier string
	// IsIDGenerated is set if the gateway drew ID, so that no other request has it.
	IsIDGenerated bool
	// IsAsync has a failed handler retried. CallDepth is positive for a call by a running invocation.
	IsAsync       bool
	CallDepth     uint32
	Event         *Event
	ClientContext string
	CallerKind    wire.CallerKind
	// CallContext is that of wire.LedgerRecord.
	CallContext *wire.CallContext
	// IsQueued accepts the invocation without a slot. It is due Delay after its arrival.
	IsQueued bool
	Delay    time.Duration
	// Wait is how long to wait for the result after acceptance.
	Wait time.Duration
}

// Outcome is a shard's answer.
type Outcome struct {
	*wire.InvocationState
	// AcceptLatency runs from the event's last byte to the decision.
	AcceptLatency time.Duration
}

// Submit returns the decision on request, or the result if it arrives within request.Wait. It releases an
// event that is accepted. The error is an *UnconfirmedError, or a problem with the request.
func (i *Invoker) Submit(ctx context.Context, request Request) (Outcome, error) {
	if !request.IsIDGenerated && i.config.Tokens.ContainsToken(request.ID) {
		return Outcome{}, problem.New(http.StatusBadRequest, "the invocation ID contains a token, which the handler would see")
	}
	s := submission{Request: request, invoker: i}
	defer s.endCall()
	state, err := s.decide(ctx)
	if err != nil && s.IsIDGenerated && s.openTerm == 0 {
		state, err = &wire.InvocationState{Status: statusRefused, RefusalReason: err.Error(), RetryAfterMs: uint32(drawRetryAfter().Milliseconds())}, nil
	}
	admission.GetTicket(ctx).Release()
	latency := time.Since(request.Event.receivedAt)
	i.metrics.recordDecision(state, latency)
	if err != nil {
		unconfirmed := newUnconfirmedError(err)
		unconfirmed.DecisionLatency = latency
		return Outcome{}, unconfirmed
	}
	if state.Status == statusAccepted || state.Status == statusCompleted {
		request.Event.Release()
	}
	if state.Status == statusAccepted && request.Wait > 0 {
		state = s.waitForResult(state)
	}
	return Outcome{state, latency}, nil
}

// submission is one request across its tries. Each try ends in one of three ways:
//
//   - It is answered.
//   - It recorded nothing: it was not sent, it was an offer or a lookup, or the reply is NOT_LEADER or SHED.
//   - It is open: no reply came, so it may still be accepted, but only in the Raft term that it named.
//
// A refusal promises that the request never runs. It is therefore passed on only if no try is open in its term
// or a later one. The gateway refuses by itself only an ID that it drew, and only if no try is open.
type submission struct {
	Request
	caller
	invoker *Invoker
	// term is that of the latest try, and openTerm that of the latest open one, or zero.
	term, openTerm uint64
}

// mustResolve reports whether the request waits for its decision past the deadline. A browser's form cannot retry
// under the same ID, so an error from a function URL must mean that the request will not run.
func (s *submission) mustResolve() bool {
	return s.CallerKind != wire.CallerKind_CALLER_KIND_UNSPECIFIED
}

func (s *submission) decide(ctx context.Context) (*wire.InvocationState, error) {
	if s.Event.IsShed() && s.IsIDGenerated {
		return nil, errGatewayBusy
	}
	timeout := DecisionTimeout
	if s.mustResolve() {
		if timeout = OutageTimeout; s.Event.IsShed() { // The budget does not bound the number of these.
			timeout = readTimeout
		}
	}
	deadline := s.Event.receivedAt.Add(timeout)
	for s.ctx = ctx; s.invoker.config.Router.ShardCount() == 0; {
		if !s.backOff(deadline.Add(-DecisionTimeout / 2)) {
			return nil, errNoStore
		}
	}
	s.caller = s.invoker.newCaller(ctx, s.Function, s.ID)
	for isFirst := true; ; isFirst = false {
		state := s.sendTry(deadline)
		cause, isRepeatable := errNoLeader, true
		switch status := state.GetStatus(); {
		case state == nil:
			return nil, errDecisionLate
		case status == statusUnknownFunction && s.openTerm != 0 && s.mustResolve():
			return s.resolveDenial(state)
		case status == statusShed:
			// A busy store sheds at once, and a stalled one only after the deadline. A caller's key may have run before.
			wasStalled := isFirst && time.Since(s.Event.receivedAt) > DecisionTimeout
			cause, isRepeatable = errStoreBusy, s.mustResolve() && (s.openTerm != 0 || wasStalled || !s.IsIDGenerated)
		case (status == statusRefused || status == statusUnknownFunction) && s.openTerm != 0 && s.term <= s.openTerm:
			cause, isRepeatable = errTryOpen, s.mustResolve()
		case isAnswer(state):
			return state, nil
		}
		if !isRepeatable || !s.waitForNextTry(deadline) {
			return nil, cause
		}
	}
}

// waitForNextTry returns false if that try would start too late. Within the first DecisionTimeout it does not back off, because
// a leadership transfer takes about half of that.
func (s *submission) waitForNextTry(deadline time.Time) bool {
	lastStart := deadline.Add(-minTryTime)
	if time.Since(s.Event.receivedAt) >= DecisionTimeout {
		return s.backOff(lastStart)
	}
	return tryInterval < time.Until(lastStart) && clock.Sleep(s.ctx, tryInterval)
}

// sendTry returns nil if no reply arrives in time.
//
// An event that is not small is first offered by its hash, and follows once the leader holds a slot for it. That
// keeps refused events off the links to the stores, where every other request would queue behind them.
func (s *submission) sendTry(deadline time.Time) *wire.InvocationState {
	event, replicationTime := s.Event, getReplicationTime(len(s.Event.data))
	request := &wire.SubmitRequest{
		Shard: s.shard, Function: s.Function, InvocationId: s.ID, RequestHash: event.hash, ArrivalUnixNs: event.arrivalUnixNs,
		Wait: s.Wait > 0, CallerKind: s.CallerKind, IsIdNew: s.IsIDGenerated && s.term == 0, IsLookupOnly: event.IsShed(),
		IsAsync: s.IsAsync, CallDepth: s.CallDepth, CallContext: s.CallContext, Qualifier: s.Qualifier, IsQueued: s.IsQueued, DelayNs: int64(s.Delay),
		ClientContext: event.trace.extendClientContext(s.ClientContext), TraceId: event.trace.amazonTraceID, LacksClusterTime: event.lacksClusterTime,
	}
	setTimeout := func(remaining time.Duration) {
		request.DecisionTimeoutUs = uint32(max(min(remaining, DecisionTimeout+replicationTime).Microseconds(), 1))
	}
	class := transport.ClassControl
	if len(event.data) > smallEventBytes {
		request.OfferedEventHash, request.OfferedEventBytes = event.hash, uint32(len(event.data))
		setTimeout(time.Until(deadline) + replicationTime)
		if state := s.exchange(class, request, deadline); state.GetStatus() != statusEventNeeded {
			return state
		}
		request.OfferedEventHash, request.OfferedEventBytes, request.IsIdNew = nil, 0, false
		class, deadline = transport.ClassBulk, deadline.Add(replicationTime)
	}
	request.Event = event.data
	setTimeout(time.Until(deadline))
	return s.exchange(class, request, deadline)
}

// exchange treats a request that was not sent as one that reached no leader.
func (s *submission) exchange(class transport.Class, request *wire.SubmitRequest, deadline time.Time) *wire.InvocationState {
	call := &wire.LedgerCall{Submit: request}
	isSent := s.startCall(class, call)
	request.Event = nil // The call outlives the event's reservation.
	if !isSent {
		return &wire.InvocationState{Status: statusNotLeader}
	}
	s.term = call.Term
	sendTime := time.Now()
	state := s.receive(deadline)
	if state == nil && s.ctx.Err() == nil {
		state = s.receive(s.extendDeadline(sendTime, deadline))
	}
	if delay := time.Since(sendTime); delay > lateReplyDelay && class == transport.ClassControl && state.GetStatus() != statusTermEnded {
		admission.GetTicket(s.ctx).RecordLateDecision(float64(delay) / float64(lateReplyDelay))
	}
	if (state == nil || state.Status == statusTermEnded) && request.OfferedEventHash == nil && !request.IsLookupOnly {
		s.openTerm = max(s.openTerm, s.term)
	}
	return state
}

func getReplicationTime(eventBytes int) time.Duration {
	if eventBytes <= largeEventBytes {
		return 0
	}
	return time.Duration(eventBytes) * replicationTimePerByte
}

// resolveDenial handles a URL that was closed while a try was open. That try can no longer be accepted, so a read
// is final. A read does not compare requests, so it may return only what no other caller can have submitted.
func (s *submission) resolveDenial(denial *wire.InvocationState) (*wire.InvocationState, error) {
	s.endCall()
	switch state, err := s.invoker.Get(s.ctx, s.Function, s.ID, 0); {
	case err == nil && state.Status == statusUnknownInvocation:
		return denial, nil
	case err == nil && s.IsIDGenerated:
		return state, nil
	default:
		return nil, errTryOpen
	}
}

// waitForResult returns acceptance, which stands whatever fails, if no result arrives in time.
func (s *submission) waitForResult(acceptance *wire.InvocationState) *wire.InvocationState {
	waitEnd := s.Event.receivedAt.Add(s.Wait)
	var state *wire.InvocationState
	if s.cancel != nil {
		state = s.receive(waitEnd)
		s.endCall()
	}
	if remaining := time.Until(waitEnd); state.GetResult() == nil && remaining > 0 && s.ctx.Err() == nil {
		state, _ = s.invoker.Get(s.ctx, s.Function, s.ID, remaining)
	}
	if state.GetResult() == nil {
		return acceptance
	}
	return state
}
