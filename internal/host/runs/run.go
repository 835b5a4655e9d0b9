package runs

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	leasePollInterval = 20 * time.Millisecond
	// restoreTimeout ends a run whose sandbox never starts, so that it moves to another host.
	restoreTimeout = time.Minute
	restartNotice  = "the handler runs again, because it may have timed out on an answer that the host had delayed\n"
)

// run is an assignment from its release until its outcome has committed.
type run struct {
	isReused      bool
	key           runKey
	id            *wire.RunID
	reservationID uint64
	shard         uint32
	releasedAt    time.Time
	cancel        context.CancelCauseFunc
	startedUnixNs atomic.Int64
	// hasReplacedSandbox is set after runtimeapi.ErrStaleSandbox.
	hasReplacedSandbox bool
	// isReleasedInDrain is set if the host was draining at releasedAt.
	isReleasedInDrain bool
	// clock is nil until the run has a sandbox, and after a platform error, because none of a lost attempt counts against its caller.
	clock atomic.Pointer[handlerClock]

	// The fields below are guarded by Table.mutex. calls wait for isAnswered, which is set when the handler has
	// the event or never will.
	calls      []releaseCall
	isAnswered bool
	outcome    *wire.CompleteRequest
	// onAcknowledged is nil unless the outcome has a large result.
	onAcknowledged func()
}

func (r *run) getAnswer() tombstone {
	return tombstone{wire.ReleaseStatus_RELEASE_STATUS_RUNNING, r.startedUnixNs.Load()}
}

// execute runs the invocation and returns its outcome. It frees the slot.
func (t *Table[S]) execute(ctx context.Context, r *run, request *wire.ReleaseRequest, slot *slots.Claim[S]) *wire.CompleteRequest {
	defer t.answerCalls(r)
	output := t.config.Followers.Attach(t.config.Logs.OpenStream(request), request)
	caller := t.config.NewCaller(request)
	result, err := t.invokeHandler(ctx, r, request, slot, caller, output.Append)
	// One restart of a database makes every idle sandbox stale, and reruns through the store would try them one by one.
	if errors.Is(err, runtimeapi.ErrStaleSandbox) && slot.ReplaceSandbox() {
		t.config.Logger.Warn("run continues in a new sandbox", "function", request.Run.Function, "invocation", request.Run.InvocationId, "error", err)
		r.hasReplacedSandbox = true
		r.startedUnixNs.Store(0)
		r.clock.Store(nil)
		if caller != nil {
			caller.Close()
		}
		caller = t.config.NewCaller(request)
		result, err = t.invokeHandler(ctx, r, request, slot, caller, output.Append)
	}
	for caller != nil && !result.hasSandboxFailed {
		next := caller.Restart()
		if next == nil {
			break
		}
		if caller, result, err = next, (handlerResult{}), errEpochEnded; slot.ReplaceSandbox() {
			output.Append([]byte(restartNotice))
			result, err = t.invokeHandler(ctx, r, request, slot, caller, output.Append)
		}
	}
	if caller != nil {
		err = closeCaller(ctx, caller, &result, err)
	}
	if err != nil {
		r.clock.Store(nil)
	}
	if result.BecameIdle == nil {
		output.Close(result.getFailure(), err)
	}
	// The slot stays taken during the self-test, so a host whose starts fail attracts no more work than it has slots.
	// Each host can have its own timeouts of a restore poll before its copies work, so those must use no attempt either.
	// Nor may a stale sandbox, which has not called the handler.
	isHostFault := errors.Is(err, runtimeapi.ErrStaleSandbox) || errors.Is(err, errJournalUnavailable) || err != nil && r.startedUnixNs.Load() == 0 &&
		(errors.Is(err, runtimeapi.ErrRestorePollTimeout) || t.config.SelfTest.Test(ctx, request.Version) != nil)
	isReusable := err == nil && result.Reusable && !request.Version.GetConfig().GetNoReuse()
	t.freeSlot(r, slot, result, isReusable, func() { output.Close(result.getFailure(), err) })

	outcome := &wire.CompleteRequest{Run: request.Run, HostEpoch: request.HostEpoch, ReservationId: request.ReservationId, IsHostFault: isHostFault}
	if err != nil {
		t.outcomes.WithLabelValues("platform_error").Inc()
		if ctx.Err() == nil {
			t.config.Logger.Warn("run failed", "function", request.Run.Function, "invocation", request.Run.InvocationId, "error", err)
		}
		outcome.PlatformError = strings.ToValidUTF8(err.Error(), "\uFFFD")
		outcome.HasWaitedForOrigin, outcome.IsProvisional = t.delayRerun(ctx, r, request, result, err), result.isProvisional
		// Each rerun would use an attempt to wait for the same callee. The loss of a sandbox is no evidence of that.
		if caller != nil && !result.hasSandboxFailed {
			outcome.AwaitedCalls = caller.ListUnansweredCalls()
		}
		return outcome
	}
	if r.isReused {
		t.outcomes.WithLabelValues("reuse").Inc()
	} else {
		t.outcomes.WithLabelValues("restore").Inc()
	}
	offset := t.config.Clock.Offset()
	r.startedUnixNs.Store(result.EnteredAt.Add(offset).UnixNano())
	outcome.Result = &wire.Result{
		Body: result.Body, FunctionError: result.FunctionError, LogTail: result.LogTail,
		Host: t.config.Name, Attempt: request.Attempt, Reused: r.isReused,
		StartedUnixNs: r.startedUnixNs.Load(), HostClockOffsetNs: int64(offset),
	}
	outcome.Result.HttpError, outcome.IsFinal = result.httpError, result.isFinal
	outcome.Result.HandlerTimeNs = int64(r.clock.Load().getReport().Progress)
	return outcome
}

// waitForSandbox returns the slot's sandbox at a moment when the lease is valid.
func (t *Table[S]) waitForSandbox(ctx context.Context, r *run, slot *slots.Claim[S]) (S, error) {
	restoreCtx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	sandbox, isUsed, err := slot.WaitRestored(restoreCtx)
	r.isReused = isUsed
	if err != nil {
		return sandbox, fmt.Errorf("wait for sandbox: %w", err)
	}
	for !t.config.GetLease().Valid && ctx.Err() == nil {
		membership.SleepWithJitter(ctx, leasePollInterval)
	}
	return sandbox, context.Cause(ctx)
}

func (t *Table[S]) observeStage(stage string, duration time.Duration) {
	t.config.StageSeconds.WithLabelValues(stage).Observe(duration.Seconds())
}
