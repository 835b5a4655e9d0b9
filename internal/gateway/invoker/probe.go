package invoker

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// ProbeCall asks what a call by probingFunction would wait for, and records nothing. It uses request's Function, ID and
// CallDepth. It returns nil if the shard's leader does not answer.
func (i *Invoker) ProbeCall(ctx context.Context, probingFunction string, request Request) *wire.InvocationState {
	if i.config.Router.ShardCount() == 0 {
		return nil
	}
	caller := i.newCaller(ctx, request.Function, request.ID)
	defer caller.endCall()
	probe := &wire.SubmitRequest{
		Shard: caller.shard, Function: request.Function, InvocationId: request.ID, CallDepth: request.CallDepth,
		IsLookupOnly: true, ProbingFunction: probingFunction,
	}
	if caller.startCall(transport.ClassControl, &wire.LedgerCall{Submit: probe}) {
		if state := caller.receive(time.Now().Add(readTimeout)); isAnswer(state) {
			return state
		}
	}
	return nil
}
