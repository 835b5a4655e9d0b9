package dispatch

import (
	"cmp"
	"crypto/sha256"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

var (
	stateNotLeader       = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_NOT_LEADER}
	stateTermEnded       = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_TERM_ENDED}
	stateShed            = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_SHED}
	stateUnknownFunction = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION}
)

// gatewayStream is the loop's state for one stream of wire.LedgerCalls.
type gatewayStream struct {
	sendReply func(*wire.LedgerReply)
	// calls holds those that expect another reply.
	calls map[uint64]*call
}

// call connects a wire.LedgerCall to a coordinator.
type call struct {
	coordinator.Caller
	id      uint64
	gateway *gatewayStream
	leader  *leader
}

func (c *call) sendState(state *wire.InvocationState) {
	if c.IsFinal(state) {
		delete(c.gateway.calls, c.id)
	}
	if state.BodyReference != nil && len(state.Result.Body) > 0 {
		// The result was saved before large bodies were stored in parts.
		state = proto.CloneOf(state)
		state.Result.Body = nil
	}
	c.gateway.sendReply(&wire.LedgerReply{CallId: c.id, State: state})
}

func (s *Service) serveGateway(stream *transport.Stream) {
	replies := &wire.LedgerReplies{Replies: make([]*wire.LedgerReply, 1)}
	gateway := s.openGateway(func(reply *wire.LedgerReply) {
		replies.Replies[0] = reply
		s.loop.send(stream, replies)
	})
	defer s.closeGateway(gateway)
	_ = transport.ReceiveBatches(stream, func(batch *wire.LedgerCalls) { s.postCalls(gateway, batch, stream.GetArrivalTime()) }) // The gateway reconnects.
}

func (s *Service) openGateway(sendReply func(*wire.LedgerReply)) *gatewayStream {
	gateway := &gatewayStream{sendReply: sendReply, calls: map[uint64]*call{}}
	s.loop.postArrival(func() { s.gateways[gateway] = struct{}{} })
	return gateway
}

func (s *Service) closeGateway(gateway *gatewayStream) {
	s.loop.postArrival(func() {
		delete(s.gateways, gateway)
		for id := range gateway.calls {
			gateway.cancelCall(id)
		}
	})
}

// postCalls does the work that needs no state of the loop, such as hashing events, on the caller's goroutine.
func (s *Service) postCalls(gateway *gatewayStream, batch *wire.LedgerCalls, arrivalTime time.Time) {
	calls := make([]*call, len(batch.Calls))
	for index, message := range batch.Calls {
		c := &call{id: message.Id, gateway: gateway}
		if submit, get := message.Submit, message.Get; submit != nil {
			c.Key, c.Wait, c.EventHash = ledger.Key{Function: submit.Function, InvocationID: submit.InvocationId}, submit.Wait, getEventHash(submit)
		} else {
			c.Key, c.Wait = ledger.Key{Function: get.GetFunction(), InvocationID: get.GetInvocationId()}, get.GetWaitMs() > 0
		}
		c.Reply, calls[index] = c.sendState, c
	}
	s.loop.postArrival(func() {
		queueDelay := s.loop.now.Sub(arrivalTime)
		s.stages.queue.Observe(queueDelay.Seconds())
		for index, c := range calls {
			s.startCall(c, batch.Calls[index], queueDelay)
		}
		for _, id := range batch.CancelledIds {
			gateway.cancelCall(id)
		}
	})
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

func (s *Service) startCall(c *call, message *wire.LedgerCall, queueDelay time.Duration) {
	submit := message.Submit
	l := s.findLeader(cmp.Or(submit.GetShard(), message.Get.GetShard()))
	if l == nil || message.Term != 0 && message.Term != l.term {
		c.sendState(stateNotLeader)
		return
	}
	c.leader, c.gateway.calls[c.id] = l, c
	switch timeoutUs, delayUs := int64(submit.GetDecisionTimeoutUs()), max(queueDelay.Microseconds(), 0); {
	case submit == nil:
		l.coordinator.Get(&c.Caller)
	case timeoutUs > 0 && delayUs >= timeoutUs:
		s.shedCalls.Inc()
		c.sendState(stateShed)
	case submit.CallerKind != wire.CallerKind_CALLER_KIND_UNSPECIFIED && !ledger.AdmitsCaller(l.ledger.GetVersion(submit.Function), submit.CallerKind):
		// Admission checks only new IDs, and a URL that is turned off returns no saved result either.
		c.sendState(stateUnknownFunction)
	default:
		submit.DecisionTimeoutUs = uint32(max(timeoutUs-delayUs, 0))
		l.coordinator.Submit(submit, &c.Caller)
	}
}

func (g *gatewayStream) cancelCall(id uint64) {
	if c := g.calls[id]; c != nil {
		delete(g.calls, id)
		c.leader.coordinator.Detach(&c.Caller)
	}
}
