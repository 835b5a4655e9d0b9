package dispatch

import (
	"cmp"
	"crypto/sha256"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

var (
	stateNotLeader       = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_NOT_LEADER}
	stateTermEnded       = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_TERM_ENDED}
	stateShed            = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_SHED}
	stateUnknownFunction = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION}
)

// gatewayStream is one stream of wire.LedgerCalls.
type gatewayStream struct {
	stream *transport.Stream
	loop   *loop
	// calls belongs to the loop, and holds those that expect another reply.
	calls map[uint64]*call
}

// call connects a wire.LedgerCall to a coordinator.
type call struct {
	coordinator.Caller
	message *wire.LedgerCall
	gateway *gatewayStream
	leader  *leader
}

func (c *call) buildReplies(state *wire.InvocationState) *wire.LedgerReplies {
	if state.BodyReference != nil && len(state.Result.Body) > 0 {
		// The result was saved before large bodies were stored in parts.
		state = proto.CloneOf(state)
		state.Result.Body = nil
	}
	if state.Result != nil && strings.HasPrefix(c.Key.InvocationID, urlresponse.IDPrefix) {
		// The gateway answers a URL's request with the CORS settings of the current version, whichever version has run.
		if generation := c.leader.ledger.GetVersion(c.Key.Function).GetGeneration(); generation != state.Generation {
			state = proto.CloneOf(state)
			state.Generation = generation
		}
	}
	return &wire.LedgerReplies{Replies: []*wire.LedgerReply{{CallId: c.message.Id, State: state}}}
}

func (c *call) sendState(state *wire.InvocationState) {
	if state.Status == wire.InvocationStatus_INVOCATION_STATUS_REFUSED {
		c.leader.service.activity.RecordRefusal(c.Key.Function, state.RefusalReason)
	}
	if c.IsFinal(state) {
		delete(c.gateway.calls, c.message.Id)
	}
	c.gateway.loop.send(c.gateway.stream, c.buildReplies(state))
}

// sendConfirmed sends the final state of a call that has not reached the loop, once its leader is confirmed. A deposed
// leader may hold the result of an ID that has expired and has been used again, or a URL that has been turned off.
func (c *call) sendConfirmed(state *wire.InvocationState) {
	send := func(err error) {
		if err != nil {
			state = stateNotLeader
		}
		c.gateway.stream.Send(c.buildReplies(state))
	}
	if err := c.leader.group.RequestConfirmation(send); err != nil {
		send(err)
	}
}

func (s *Service) serveGateway(stream *transport.Stream) {
	gateway := &gatewayStream{stream: stream, loop: s.loop, calls: map[uint64]*call{}}
	s.loop.postArrival(func() { s.gateways[gateway] = struct{}{} })
	_ = transport.ReceiveBatches(stream, func(batch *wire.LedgerCalls) { s.postCalls(gateway, batch) }) // The gateway reconnects.
	s.loop.postArrival(func() {
		delete(s.gateways, gateway)
		for id := range gateway.calls {
			gateway.cancelCall(id)
		}
	})
}

// postCalls answers what needs no coordinator on the stream's goroutine, and posts the rest to the loop.
func (s *Service) postCalls(gateway *gatewayStream, batch *wire.LedgerCalls) {
	calls, arrivalTime := make([]*call, 0, len(batch.Calls)), gateway.stream.GetArrivalTime()
	for _, message := range batch.Calls {
		if message.HasSeveralStores && s.config.Endpoint.IsSoleStore() {
			gateway.stream.Send(&wire.LedgerReplies{Replies: []*wire.LedgerReply{{CallId: message.Id, State: stateNotLeader}}})
			continue
		}
		if message.AppendJournal != nil {
			s.postAppend(gateway, message)
			continue
		}
		c := newCall(gateway, message)
		switch state := s.findAnswer(c); state {
		case nil:
			calls = append(calls, c)
		case stateNotLeader:
			gateway.stream.Send(c.buildReplies(state))
		default:
			c.sendConfirmed(state)
		}
	}
	s.loop.postArrival(func() {
		queueDelay := max(s.loop.now.Sub(arrivalTime), 0)
		s.stages.queue.Observe(queueDelay.Seconds())
		for _, c := range calls {
			s.startCall(c, uint32(queueDelay.Microseconds()))
		}
		for _, id := range batch.CancelledIds {
			gateway.cancelCall(id)
		}
	})
}

func newCall(gateway *gatewayStream, message *wire.LedgerCall) *call {
	c := &call{message: message, gateway: gateway}
	if submit, get := message.Submit, message.Get; submit != nil {
		c.Key, c.Wait, c.EventHash = ledger.Key{Function: submit.Function, InvocationID: submit.InvocationId}, submit.Wait, getEventHash(submit)
	} else {
		c.Key, c.Wait = ledger.Key{Function: get.GetFunction(), InvocationID: get.GetInvocationId()}, get.GetWaitMs() > 0
	}
	c.Reply = c.sendState
	return c
}

func getEventHash(request *wire.SubmitRequest) []byte {
	switch {
	case request.RequestHash != nil:
		return request.RequestHash
	case request.OfferedEventHash != nil:
		return request.OfferedEventHash
	}
	hash := sha256.Sum256(request.Event)
	return hash[:]
}

// findAnswer sets c.leader, and returns nil unless the answer is known already. Reading a saved result
// can take a disk access, so retries and reads of results never occupy the loop.
func (s *Service) findAnswer(c *call) *wire.InvocationState {
	submit := c.message.Submit
	l := s.findLeader(cmp.Or(submit.GetShard(), c.message.Get.GetShard()))
	if c.leader = l; l == nil || c.message.Term != 0 && c.message.Term != l.term {
		return stateNotLeader
	}
	if kind := submit.GetCallerKind(); kind != wire.CallerKind_CALLER_KIND_UNSPECIFIED && !ledger.AdmitsCaller(l.ledger.GetVersion(c.Key.Function), kind) {
		// Admission checks only new IDs, and a URL that is turned off returns no saved result either.
		return stateUnknownFunction
	}
	var result *wire.LedgerResult
	if submit.GetIsIdNew() || !l.readState(func(state kv.Reader) { result = l.ledger.FindResult(state, c.Key) }) || result == nil {
		return nil
	}
	s.coordinatorMetrics.CountAttachment()
	return c.DescribeResult(result)
}

func (s *Service) startCall(c *call, queueDelayUs uint32) {
	submit := c.message.Submit
	c.gateway.calls[c.message.Id] = c
	switch timeoutUs := submit.GetDecisionTimeoutUs(); {
	case !c.leader.isCurrent():
		c.sendState(stateNotLeader)
	case submit == nil:
		c.leader.coordinator.Get(&c.Caller)
	case timeoutUs > 0 && queueDelayUs >= timeoutUs:
		s.shedCalls.Inc()
		c.sendState(stateShed)
	default:
		submit.DecisionTimeoutUs -= min(queueDelayUs, timeoutUs)
		s.pacer.recordSubmit(submit, s.loop.now)
		c.leader.coordinator.Submit(submit, &c.Caller)
		submit.Event = nil // The call outlives the event's part of the budget.
	}
}

func (g *gatewayStream) cancelCall(id uint64) {
	if c := g.calls[id]; c != nil {
		delete(g.calls, id)
		c.leader.coordinator.Detach(&c.Caller)
	}
}
