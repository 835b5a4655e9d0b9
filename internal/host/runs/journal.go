package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/wire"
)

// errJournalUnavailable precedes the handler, so it uses no attempt.
var errJournalUnavailable = errors.New("the run has not started")

// waitForCallerSandbox gives a replay a sandbox without the state of other invocations. caller may be nil.
// It returns no sandbox after a final failure.
func (t *Table[S]) waitForCallerSandbox(ctx context.Context, r *run, slot *slots.Claim[S], caller calls.Caller) (sandbox S, err error) {
	isReplay := false
	if caller != nil {
		if isReplay, err = caller.LoadJournal(ctx); err != nil {
			return sandbox, fmt.Errorf("%w: %w", errJournalUnavailable, err)
		} else if caller.GetFinalFailure() != nil {
			return sandbox, nil
		}
	}
	if sandbox, err = t.waitForSandbox(ctx, r, slot); err != nil || !isReplay || !r.isReused {
		return sandbox, err
	} else if !slot.ExchangeSandbox() {
		return sandbox, errEpochEnded
	}
	return t.waitForSandbox(ctx, r, slot)
}

// repeatFailure returns the result of a run whose handler is not called.
func (r *run) repeatFailure(failure *wire.JournalFailure) handlerResult {
	clock := &handlerClock{startedAt: time.Now()}
	clock.finalReport.Store(&runclock.Report{})
	r.clock.Store(clock)
	return handlerResult{httpError: failure.HttpError, isFinal: true, Result: runtimeapi.Result{
		FunctionError: failure.FunctionError, Body: failure.Body, EnteredAt: clock.startedAt,
		LogTail: []byte("the handler has not run, because the error of an earlier run is final\n"),
	}}
}

// closeCaller replaces a result that contradicts the journal. It returns runErr, or another cause of a rerun.
func closeCaller(ctx context.Context, caller calls.Caller, result *handlerResult, runErr error) error {
	caller.Close()
	var failure *wire.JournalFailure
	if result.getFailure() != "" {
		failure = &wire.JournalFailure{FunctionError: result.FunctionError, HttpError: result.httpError, Body: result.Body, IsFinal: result.isFinal}
	} else if runErr != nil {
		return runErr
	}
	divergence, err := caller.CheckResult(ctx, failure)
	if err = cmp.Or(runErr, err); err == nil && divergence != nil {
		result.FunctionError, result.httpError, result.Body = divergence.Failure.FunctionError, divergence.Failure.HttpError, divergence.Failure.Body
		result.LogTail, result.Reusable = fmt.Appendf(result.LogTail, "%s: %s\n", calls.ErrorTypeReplayDiverged, divergence.Message), false
	}
	return err
}
