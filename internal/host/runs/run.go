package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/cpuwait"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	leasePollInterval = 20 * time.Millisecond
	// restoreTimeout ends a run whose sandbox never starts, so that it moves to another host.
	restoreTimeout = time.Minute
	// maxPageStall bounds the extension of a timeout, so that a run on a host that pages this slowly moves to another.
	maxPageStall = time.Minute
	// A handler can watch its deadline, which no stall moves. Its error is the platform's if stalls
	// took one lateErrorStallDivisor-th of the timeout or more, and more than was left of it.
	lateErrorStallDivisor = 10
	// maxDoubtedAttempt is the last attempt, without asynchronous retries and exempt ones, whose error is the platform's on mere suspicion.
	// An error that every attempt has is the function's, and a host that pauses often must not turn it into Platform.AttemptsExhausted.
	maxDoubtedAttempt = 4
)

// run is an assignment from its release until its outcome has committed.
type run struct {
	isReused      bool
	key           runKey
	shard         uint32
	releasedAt    time.Time
	startedUnixNs atomic.Int64
	// isReleasedInDrain is set if the host was draining at releasedAt.
	isReleasedInDrain bool
	// clock is nil until the run has a sandbox, and after a platform error, because none of a lost attempt counts against its caller.
	clock atomic.Pointer[handlerClock]

	// The fields below are guarded by Table.mutex. calls wait for isAnswered, which is set when the handler has
	// the event or never will.
	calls      []releaseCall
	isAnswered bool
	outcome    *wire.CompleteRequest
}

func (r *run) getAnswer() tombstone {
	return tombstone{wire.ReleaseStatus_RELEASE_STATUS_RUNNING, r.startedUnixNs.Load()}
}

// execute runs the invocation and returns its outcome. It frees the slot once the sandbox has finished.
func (t *Table[S]) execute(ctx context.Context, r *run, request *wire.ReleaseRequest, slot *slots.Claim[S]) *wire.CompleteRequest {
	defer t.answerCalls(r)
	output := t.config.Logs.OpenStream(request)
	caller := t.config.NewCaller(request)
	result, err := t.invokeHandler(ctx, r, request, slot, caller, output.Append)
	// One restart of a database makes every idle sandbox stale, and reruns through the store would try them one by one.
	if errors.Is(err, runtimeapi.ErrStaleSandbox) && slot.ReplaceSandbox() {
		t.config.Logger.Warn("run continues in a new sandbox", "function", request.Run.Function, "invocation", request.Run.InvocationId, "error", err)
		r.startedUnixNs.Store(0)
		r.clock.Store(nil)
		if caller != nil {
			caller.Close()
		}
		caller = t.config.NewCaller(request)
		result, err = t.invokeHandler(ctx, r, request, slot, caller, output.Append)
	}
	var callIDs []string
	if caller != nil {
		// Close comes first, so that no open call of a failed handler is accepted during the wait for the verdict.
		callIDs = caller.Close()
		if failure := result.getFailure(); err == nil && failure != "" && isAttemptDoubted(request) && caller.HasCallAtStalledCap(ctx) {
			err = fmt.Errorf("the function failed with %s after a call had waited at a cap that a stalled invocation fills", failure)
		}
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
	isHostFault := errors.Is(err, runtimeapi.ErrStaleSandbox) || err != nil && r.startedUnixNs.Load() == 0 &&
		(errors.Is(err, runtimeapi.ErrRestorePollTimeout) || t.config.SelfTest.Test(ctx, request.Version) != nil)
	isReusable := err == nil && result.Reusable && !request.Version.GetConfig().GetNoReuse()
	if result.BecameIdle == nil {
		slot.Free(isReusable)
	} else {
		t.goroutines.Go(func() {
			isIdle := <-result.BecameIdle
			output.Close(result.getFailure(), err)
			slot.Free(isReusable && isIdle)
		})
	}

	outcome := &wire.CompleteRequest{Run: request.Run, HostEpoch: request.HostEpoch, ReservationId: request.ReservationId, IsHostFault: isHostFault}
	if err != nil {
		t.outcomes.WithLabelValues("platform_error").Inc()
		if ctx.Err() == nil {
			t.config.Logger.Warn("run failed", "function", request.Run.Function, "invocation", request.Run.InvocationId, "error", err)
		}
		outcome.PlatformError = strings.ToValidUTF8(err.Error(), "\uFFFD")
		outcome.HasWaitedForOrigin = t.delayRerun(ctx, r, request, caller, result, err)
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
	if outcome.Result.HttpError = result.httpError; result.FunctionError != "" {
		outcome.CallIds = callIDs
	}
	outcome.Result.HandlerTimeNs = int64(r.clock.Load().getHandlerTime())
	return outcome
}

// handlerResult adds the failure of a handler that has caught its error, as web frameworks do, and answered with a 5xx.
type handlerResult struct {
	runtimeapi.Result
	httpError string
	// hasSandboxFailed is set if the platform ended the run before the handler had a result, for example by a signal.
	hasSandboxFailed bool
	pageStall        time.Duration
}

func (r handlerResult) getFailure() string { return cmp.Or(r.FunctionError, r.httpError) }

func isAttemptDoubted(request *wire.ReleaseRequest) bool {
	return request.Attempt <= maxDoubtedAttempt+request.RetryCount+request.ExemptAttemptCount
}

func (t *Table[S]) invokeHandler(ctx context.Context, r *run, request *wire.ReleaseRequest, slot *slots.Claim[S], caller calls.Caller, onOutput func([]byte)) (handlerResult, error) {
	sandbox, err := t.waitForSandbox(ctx, r, slot)
	if err != nil {
		return handlerResult{}, err
	}
	restoredAt, initialStall := time.Now(), sandbox.StallTime()
	t.observeStage("release_to_restored", restoredAt.Sub(r.releasedAt))
	initialSuspension, initialPause := t.suspension.advance(), t.suspension.getLongTotal()
	clock := &handlerClock{
		function: request.Run.Function, invocationID: request.Run.InvocationId, callDepth: request.CallDepth, startedAt: restoredAt, caller: caller,
		getPageStall:  func() time.Duration { return sandbox.StallTime() - initialStall },
		getSuspension: func() time.Duration { return t.suspension.advance() - initialSuspension },
	}
	r.clock.Store(clock)
	timeout := time.Duration(request.Version.GetConfig().GetTimeoutMs()) * time.Millisecond
	invocation := runtimeapi.Invocation{
		ID: calls.GetRequestID(request), Event: request.Event, ClientContext: request.ClientContext,
		TraceID: request.TraceId, OnOutput: onOutput, Calls: caller,
		MayReturnEarly: caller == nil, // a call needs the run, which ends with its outcome
		FunctionARN:    runtimeapi.FormatFunctionARN(request.Run.Function),
		Timeout:        timeout,
		StallTime:      clock.getStall,
		CPUWait:        &clock.cpuWait,
		MeasureStall:   func() { clock.measureStall(ctx) },
		OnDelivered: func(deliveredAt time.Time) {
			r.startedUnixNs.Store(deliveredAt.Add(t.config.Clock.Offset()).UnixNano())
			t.answerCalls(r)
			t.config.SelfTest.RecordStart(request.Version)
			t.observeStage("restored_to_handler", deliveredAt.Sub(restoredAt))
		},
	}
	var result handlerResult
	if result.Result, err = sandbox.Invoke(ctx, invocation); err == nil && result.FunctionError == "" {
		result.httpError = urlresponse.DescribeFailure(request.Run.InvocationId, result.Body, func() []byte { return request.Event })
	}
	result.hasSandboxFailed, result.pageStall = err != nil, clock.getPageStall()
	clock.stop()
	failure := result.getFailure()
	// The SDK may still hold calls, which it would send under the identity of the sandbox's next invocation.
	if caller != nil && (failure != "" || caller.HasOpenCall()) {
		result.Reusable = false
	}
	if err == nil {
		err = clock.findCallFault(ctx, failure)
	}
	cpuWait := getDoubtedCPUWait(request, failure, clock.cpuWait.GetTotal)
	// A handler may undo a call before it fails, and a rerun would get that call's saved success. Waits for a CPU and for
	// pages are routine, and too little evidence for that risk.
	mayHaveUndoneCall := caller != nil && caller.HasCalled() && result.FunctionError != runtimeapi.ErrorTypeTimeout
	if mayHaveUndoneCall {
		cpuWait = 0
	}
	switch {
	case err != nil || failure == "":
	case result.FunctionError == runtimeapi.ErrorTypeTimeout:
		if clock.getPageStall() >= maxPageStall {
			err = fmt.Errorf("the function timed out after waiting for pages for %s or more", maxPageStall)
		} else if cpuWait >= cpuwait.GetMaxExtension(timeout) {
			err = fmt.Errorf("the function timed out after waiting for a CPU for %s", cpuWait.Round(time.Second))
		}
	case !isAttemptDoubted(request):
	case sandbox.HasAbandonedDelayedBytes(restoredAt):
		err = fmt.Errorf("the function failed with %s after it had given up on a connection that the host had delayed", failure)
	case isDeadlineFault(time.Until(result.DeliveredAt.Add(timeout)), timeout, clock.getStall(), cpuWait):
		err = fmt.Errorf("the function failed with %s near or after its deadline, of which the platform had taken %s", failure, clock.getStall()+cpuWait)
	case caller != nil && caller.GetStall().HasStalledOpenCall:
		err = fmt.Errorf("the function failed with %s while a call waited for the platform", failure)
	default:
		err = result.findTimerFault(t.suspension.getLongTotal()-initialPause, cpuWait, mayHaveUndoneCall)
	}
	return result, err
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
