package invoker

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// SendProbe sends a lookup with ProbingFunction or RerunDelay, which records nothing. It sets probe.Shard and
// probe.IsLookupOnly, and returns nil if the shard's leader does not answer.
func (i *Invoker) SendProbe(ctx context.Context, probe *wire.SubmitRequest) *wire.InvocationState {
	if i.config.Router.ShardCount() == 0 {
		return nil
	}
	caller := i.newCaller(ctx, probe.Function, probe.InvocationId)
	defer caller.endCall()
	probe.Shard, probe.IsLookupOnly = caller.shard, true
	if caller.startCall(transport.ClassControl, &wire.LedgerCall{Submit: probe}) {
		if state := caller.receive(time.Now().Add(readTimeout)); isAnswer(state) {
			return state
		}
	}
	return nil
}
