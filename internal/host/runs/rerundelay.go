package runs

import (
	"context"
	"errors"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// minOutagePageStall is longer than a fetch from a working origin.
	minOutagePageStall = 250 * time.Millisecond
	drainPollInterval  = time.Second
)

var errHostDraining = errors.New("the host is draining")

// hasLackedPages reports whether an outage of the origin may have caused the platform error err.
func (r handlerResult) hasLackedPages(err error) bool {
	return errors.Is(err, runtimeapi.ErrUnfetchablePage) || !r.hasSandboxFailed && r.pageStall >= minOutagePageStall
}

// delayRerun returns once a rerun would not meet the fault that has failed this run. A drain that has begun after the
// run's release ends the delay too. isExempt is set if the run must not count against the limit of attempts.
func (t *Table[S]) delayRerun(ctx context.Context, r *run, request *wire.ReleaseRequest, caller calls.Caller, result handlerResult, err error) (isExempt bool) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A draining host still gets the calls that have no other room, which would otherwise run without a limit.
	if !r.isReleasedInDrain {
		go func() {
			for clock.Sleep(ctx, drainPollInterval) {
				if t.isDraining() {
					cancel(errHostDraining)
				}
			}
		}()
	}
	// A rerun repeats the effects of a handler that has begun, so it waits for the end of an outage. The first rerun does not,
	// because an unfetchable page also kills the version's sandboxes that do not need it.
	isRerun := request.Attempt > request.RetryCount+1
	if isRerun && r.startedUnixNs.Load() != 0 && result.hasLackedPages(err) && t.config.WaitForOrigin != nil {
		isExempt = t.config.WaitForOrigin(ctx, request.Version)
	}
	// Each rerun would use an attempt to wait for the same callee. The loss of a sandbox is no evidence of that:
	// the handler may not need the answer, and the delay would keep its token.
	if caller != nil && !result.hasSandboxFailed {
		caller.WaitForCallees(ctx)
	}
	return isExempt || errors.Is(context.Cause(ctx), errHostDraining)
}

func (t *Table[S]) isDraining() bool { return t.config.IsDraining != nil && t.config.IsDraining() }
