package runs

import (
	"context"
	"errors"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// minOutagePageStall is longer than a fetch from a working origin.
	minOutagePageStall = 250 * time.Millisecond
	drainPollInterval  = time.Second
	// maxExemptAttemptCount bounds the reruns for slow delivery, which make no progress if caches evict what has arrived.
	maxExemptAttemptCount = 32
)

var errHostDraining = errors.New("the host is draining")

// hasLackedPages reports whether an outage of the origin may have caused the platform error err.
func (r handlerResult) hasLackedPages(err error) bool {
	return errors.Is(err, runtimeapi.ErrUnfetchablePage) || !r.hasSandboxFailed && r.pageStall >= minOutagePageStall
}

// hasTimedOutOnPages reports whether err is the timeout of a fetch or of a restore, or follows the limit of page stalls.
func (r handlerResult) hasTimedOutOnPages(err error, hasStarted bool) bool {
	if !hasStarted || errors.Is(err, runtimeapi.ErrUnfetchablePage) {
		return errors.Is(err, context.DeadlineExceeded)
	}
	return !r.hasSandboxFailed && r.pageStall >= runclock.MaxPageLoss
}

// hasReceivedChunks reports whether the host has received a chunk of version since the release of r.
func (t *Table[S]) hasReceivedChunks(r *run, version *wire.Version) bool {
	return t.config.GetLastArrivalTime != nil && t.config.GetLastArrivalTime(chunk.Hash(version.Manifest)).After(r.releasedAt)
}

// delayRerun returns once a rerun would not meet the fault that has failed this run. A drain that has begun after the
// run's release ends the delay too. isExempt is set if the run must not count against the limit of attempts.
func (t *Table[S]) delayRerun(ctx context.Context, r *run, request *wire.ReleaseRequest, result handlerResult, err error) (isExempt bool) {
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
	// because an unfetchable page can also kill sandboxes that do not need it.
	isRerun := request.Attempt > request.RetryCount+1
	isChunkLost := errors.Is(err, chunk.ErrNotFound)
	if isRerun && (isChunkLost || r.startedUnixNs.Load() != 0 && result.hasLackedPages(err)) && t.config.WaitForOrigin != nil {
		isExempt = t.config.WaitForOrigin(ctx, request.Version)
	}
	if isChunkLost { // A host may have seen the loss just before the chunk returned.
		clock.Sleep(ctx, chunk.LossLifetime)
	}
	// A rerun finds the chunks that have arrived, so it gets further than this run.
	if isRerun && request.ExemptAttemptCount < maxExemptAttemptCount &&
		result.hasTimedOutOnPages(err, r.startedUnixNs.Load() != 0) && t.hasReceivedChunks(r, request.Version) {
		isExempt = true
	}
	return isExempt || errors.Is(err, ErrBlocked) || errors.Is(context.Cause(ctx), errHostDraining)
}

func (t *Table[S]) isDraining() bool { return t.config.IsDraining != nil && t.config.IsDraining() }
