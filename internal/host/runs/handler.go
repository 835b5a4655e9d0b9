package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

// ErrBlocked ends a run for which runclock.CallLoss.IsBlocked holds.
var ErrBlocked = errors.New("a call has waited for the platform for a minute")

// handlerResult adds the failure of a handler that has caught its error, as web frameworks do, and answered with a 5xx.
type handlerResult struct {
	runtimeapi.Result
	httpError string
	// hasSandboxFailed is set if a fault ended the run before the handler had a result, for example a signal.
	hasSandboxFailed bool
	// isFinal is wire.CompleteRequest.IsFinal.
	isFinal bool
	// isProvisional is wire.CompleteRequest.IsProvisional.
	isProvisional bool
	pageStall     time.Duration
}

func (r handlerResult) getFailure() string { return cmp.Or(r.FunctionError, r.httpError) }

// invokeHandler returns an error if the invocation must run again. A provisional failure has a result too.
func (t *Table[S]) invokeHandler(ctx context.Context, r *run, request *wire.ReleaseRequest, slot *slots.Claim[S], caller calls.Caller, onOutput func([]byte)) (handlerResult, error) {
	sandbox, err := t.waitForCallerSandbox(ctx, r, slot, caller)
	if err != nil {
		return handlerResult{}, err
	} else if caller != nil && caller.GetFinalFailure() != nil {
		return r.repeatFailure(caller.GetFinalFailure()), nil
	}
	restoredAt, initialStall, initialSuspension := time.Now(), sandbox.StallTime(), t.suspension.advance()
	initialNetworkSetup := sandbox.GetNetworkSetupTime()
	t.observeStage("release_to_restored", restoredAt.Sub(r.releasedAt))
	clock := &handlerClock{
		startedAt: restoredAt, caller: caller, isRerun: request.Attempt > 1,
		getPageStall:    func() time.Duration { return sandbox.StallTime() - initialStall },
		getNetworkSetup: func() time.Duration { return sandbox.GetNetworkSetupTime() - initialNetworkSetup },
		getSuspension:   func() time.Duration { return t.suspension.advance() - initialSuspension },
	}
	r.clock.Store(clock)
	timeout := time.Duration(request.Version.GetConfig().GetTimeoutMs()) * time.Millisecond
	invocation := runtimeapi.Invocation{
		ID: calls.GetRequestID(request), Event: request.Event, ClientContext: request.ClientContext,
		TraceID: request.TraceId, OnOutput: onOutput, Calls: caller,
		MayReturnEarly: caller == nil, // a call needs the run, which ends with its outcome
		FunctionARN:    runtimeapi.FormatFunctionARN(api.JoinQualifier(request.Run.Function, request.Qualifier)),
		Timeout:        timeout,
		StallTime:      clock.getStall,
		CPUWait:        &clock.cpuWait,
		OnDelivered: func(deliveredAt time.Time) {
			r.startedUnixNs.Store(deliveredAt.Add(t.config.Clock.Offset()).UnixNano())
			t.answerCalls(r)
			t.config.SelfTest.RecordStart(request.Version)
			t.observeStage("restored_to_handler", deliveredAt.Sub(restoredAt))
		},
	}
	invocation.BeforeNetworkWrite = func(destination string, byteCount int, sinceInput time.Duration) error {
		if clock.recordWrite(); caller == nil {
			return nil
		}
		return caller.BeforeNetworkWrite(journal.Write{Destination: destination, ByteCount: byteCount, SinceInput: sinceInput})
	}
	// abandonedLoss is from before a timeout, which abandons the open calls too.
	var abandonedLoss atomic.Int64
	if caller != nil {
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		expiry, expire := context.WithCancel(context.Background())
		defer expire()
		caller.StartClock(func() time.Duration { return clock.getReport().Progress }, expire)
		invocation.Expiry = expiry
		invocation.CallLoss = func() time.Duration {
			loss := caller.GetLoss()
			if abandonedLoss.Store(int64(loss.Abandoned)); loss.IsBlocked(time.Since(restoredAt), timeout) {
				cancel(ErrBlocked)
			}
			return loss.Total
		}
	}
	var result handlerResult
	if result.Result, err = sandbox.Invoke(ctx, invocation); err == nil && result.FunctionError == "" {
		result.httpError = urlresponse.DescribeFailure(request.Run.InvocationId, result.Body, func() []byte { return request.Event })
	}
	loss, hasFailed := clock.stop(), result.getFailure() != ""
	result.hasSandboxFailed, result.pageStall = err != nil && !errors.Is(err, ErrBlocked), loss.Pages
	// The SDK may still hold calls, which it would send under the identity of the sandbox's next invocation.
	if caller != nil && (hasFailed || caller.MaySendRetry() || ctx.Err() != nil) {
		result.Reusable = false
	}
	if err != nil || !hasFailed {
		return result, err
	}
	isTimeout, isExit := result.FunctionError == runtimeapi.ErrorTypeTimeout, result.FunctionError == runtimeapi.ErrorTypeExit
	// The first sandbox starts before the release, so clock has missed the time that it lost until then.
	if result.FailedBeforeHandler && !isTimeout && !r.hasReplacedSandbox {
		return result, fmt.Errorf("%w: %s", runtimeapi.ErrStaleSandbox, result.FunctionError)
	}

	failure := runclock.Failure{
		Loss: loss, ThreadDelay: clock.cpuWait.GetThreadDelay(isExit), Timeout: timeout, IsTimeout: isTimeout, IsExit: isExit,
		Attempt: request.Attempt - request.RetryCount - request.ExemptAttemptCount, AfterLastWrite: clock.measureSinceLastWrite(),
	}
	if caller != nil {
		result.isFinal = !isTimeout && !isExit && caller.MayHaveCompensated()
		if failure.MayHaveCompensated = result.isFinal; !caller.EndsWithWrite() {
			failure.AfterLastWrite = nil
		}
		if failure.Calls.Abandoned = time.Duration(abandonedLoss.Load()); !failure.IsTimeout {
			failure.Calls = caller.MeasureFinalLoss()
		}
	}
	if failure.IsProvisional() {
		result.isProvisional = !isTimeout // Only the limit of attempts bounds the reruns of a timeout.
		err = fmt.Errorf("the function failed with %s after it had waited %s", result.getFailure(), failure)
	}
	return result, err
}
