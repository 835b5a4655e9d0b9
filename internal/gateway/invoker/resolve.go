package invoker

import (
	"context"
	"errors"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

// outageTimeout is how long a shard may stay unreachable before the caller of a function URL gets an error.
const outageTimeout = 30 * time.Second

// submitUntilResolved serves function URLs. A browser's form cannot retry under the same ID, so an error must
// mean that the request will not run. A try therefore waits for its answer past the decision deadline. After
// a try without an answer, a refusal proves nothing, and the request is repeated until it is accepted.
func (i *Invoker) submitUntilResolved(ctx context.Context, request Request) (Outcome, error) {
	tries := &submission{Request: request}
	for {
		remaining := outageTimeout - time.Since(request.Event.receivedAt)
		outcome, err := i.submit(ctx, tries, remaining)
		if !errors.Is(err, errEarlierTryOpen) {
			return outcome, err
		}
		if outcome.Status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION {
			return i.resolveDenial(ctx, request, outcome)
		}
		if delay := max(time.Duration(outcome.RetryAfterMs)*time.Millisecond, unconfirmedRetryAfter); delay >= remaining || !clock.Sleep(ctx, delay) {
			return outcome, err
		}
	}
}

// resolveDenial handles a URL that was closed after a try without an answer. That try can no longer be accepted,
// so a read is final. A read does not compare requests, so it may return only what no other caller can have submitted.
func (i *Invoker) resolveDenial(ctx context.Context, request Request, denial Outcome) (Outcome, error) {
	state, err := i.Get(ctx, request.Function, request.ID, 0)
	switch {
	case err != nil:
		return denial, err
	case state.Status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION:
		return denial, nil
	case request.IsIDGenerated:
		return Outcome{InvocationState: state, AcceptLatency: time.Since(request.Event.receivedAt)}, nil
	default:
		return denial, errEarlierTryOpen
	}
}
