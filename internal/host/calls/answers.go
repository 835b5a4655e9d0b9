package calls

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/wire"
)

const minRetryDelay = 5 * time.Millisecond

// answerCall calls onAnswer before the first byte of an answer to a client that still waits. Afterwards the client may
// have closed its connection, or have sent its next call.
func (c *caller) answerCall(ctx context.Context, w http.ResponseWriter, request *lambdaapi.NestedCall, opened *openRequest, onAnswer func()) error {
	return repeatUntilFinal(ctx, func() error {
		id, state, versionNumber, err := c.waitForAnswer(ctx, w, request, opened.call)
		if err != nil {
			return err
		}
		recorded := encodeAnswer(request, state)
		recorded.VersionNumber = versionNumber
		answer := &answerWriter{caller: c, key: waitKey{request.Function, id}, statusWriter: statusWriter{ResponseWriter: w, onStatus: func(int) {
			if isClientWaiting(ctx) {
				c.updateJournal(func(j *journal.Journal) {
					j.RecordAnswer(opened.call, recorded, time.Now())
					opened.hasAnswer = true
				})
				onAnswer()
			}
		}}}
		answer.beginTransfer()
		defer answer.abandonTransfer()
		err = request.WriteAnswer(ctx, answer, c.invoker, id, state, versionNumber)
		answer.settleTransfer()
		return err
	})
}

// waitForAnswer returns the try that answers call, once the journal no longer withholds it.
func (c *caller) waitForAnswer(ctx context.Context, w http.ResponseWriter, request *lambdaapi.NestedCall, call *journal.Call) (
	id string, state *wire.InvocationState, versionNumber uint64, err error,
) {
	for err == nil {
		var current journal.Call
		c.readJournal(func(*journal.Journal) { current = *call })
		isForeign := false
		if id = invoker.FormatRepeatID(current.FirstTryID, current.TryIndex); current.HasFailed() || current.Answer != nil && !current.Answer.IsBodyOmitted {
			state, err = c.decodeAnswer(ctx, request.Function, id, current.Answer)
		} else {
			callContext := c.buildCallContext(request, &current)
			if state, err = c.submitTry(ctx, w, request, id, callContext); err == nil {
				isForeign, err = c.isForeignTry(ctx, request, callContext, id, state)
			}
		}
		if err == nil {
			versionNumber = c.findVersionNumber(ctx, request, current.Answer, state)
			err = c.withholdAnswer(ctx, call)
		}
		if err != nil || !isForeign {
			break
		}
		c.updateJournal(func(j *journal.Journal) { j.SkipTry(call, current.TryIndex) })
	}
	return id, state, versionNumber, err
}

// findVersionNumber gives every run the number of the recorded answer, which may be nil, because a handler may pass it on to a call.
func (c *caller) findVersionNumber(ctx context.Context, request *lambdaapi.NestedCall, recorded *wire.JournalAnswer, state *wire.InvocationState) uint64 {
	if recorded != nil || !request.NeedsVersionNumber(state) || !c.checkJournal(func(j *journal.Journal) bool { return j.MayRecordV8 }) {
		return recorded.GetVersionNumber()
	}
	wait := c.beginJournalWait()
	defer wait.settle(nil)
	return c.versionNumbers.Find(ctx, request, state)
}

// submitTry returns the result, the acceptance of an asynchronous call, or a rejection.
func (c *caller) submitTry(ctx context.Context, w http.ResponseWriter, request *lambdaapi.NestedCall, id string, callContext *wire.CallContext) (*wire.InvocationState, error) {
	if err := c.commitJournal(ctx, c.countEntries()); err != nil {
		return nil, err
	}
	var newCalleeTimeout time.Duration
	if c.release.Attempt <= 1 && c.loadedCount == 0 && request.Name == "" {
		newCalleeTimeout = time.Duration(c.config.TimeoutMs) * time.Millisecond
	}
	return c.waitForState(ctx, c.stalls.beginWait(request.Function, id, request.IsAsync, newCalleeTimeout), func() (*wire.InvocationState, error) {
		return request.Submit(ctx, w, c.invoker, id, callContext)
	})
}

// readState does not wait for a result, so all of its time is the platform's.
func (c *caller) readState(ctx context.Context, function, id string) (*wire.InvocationState, error) {
	return c.waitForState(ctx, c.stalls.beginWait(function+"/state", id, true, 0), func() (*wire.InvocationState, error) { return c.invoker.Get(ctx, function, id, 0) })
}

// waitForState ends wait, which accounts for the time of fetch in the run's clock.
func (c *caller) waitForState(ctx context.Context, wait *wait, fetch func() (*wire.InvocationState, error)) (state *wire.InvocationState, err error) {
	defer func() { c.endWait(wait, ctx.Err() != nil) }()
	err = repeatUntilFinal(ctx, func() (err error) {
		state, err = fetch()
		return err
	})
	if err == nil && ctx.Err() == nil {
		wait.settle(state.GetResult())
	}
	return state, err
}

// repeatUntilFinal waits out refusals and failovers. The caller is accepted work, which would fail halfway once
// its SDK had used up its few tries.
func repeatUntilFinal(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		if delay, isTemporary := lambdaapi.GetRetryAfter(err); !isTemporary || !clock.Sleep(ctx, max(delay, minRetryDelay)) {
			return err
		}
	}
}

func encodeAnswer(request *lambdaapi.NestedCall, state *wire.InvocationState) *wire.JournalAnswer {
	answer := &wire.JournalAnswer{Status: int32(state.Status), Manifest: state.Manifest}
	if !request.IsAsync {
		answer.FunctionError, answer.Body, answer.IsBodyOmitted = state.Result.GetFunctionError(), state.Result.GetBody(), state.BodyReference != nil
	}
	return answer
}

// decodeAnswer never runs the callee, because the handler has acted on a recorded failure even if its body has expired.
func (c *caller) decodeAnswer(ctx context.Context, function, id string, answer *wire.JournalAnswer) (*wire.InvocationState, error) {
	result := &wire.Result{FunctionError: answer.FunctionError, Body: answer.Body}
	if answer.IsBodyOmitted {
		if state, err := c.readState(ctx, function, id); err != nil || state.Result.GetFunctionError() != "" {
			return state, err
		}
		result.Body, _ = json.Marshal(errorObject{Type: answer.FunctionError, Message: "the result of invocation " + id + " has expired"}) // strings always encode
	}
	return &wire.InvocationState{Status: wire.InvocationStatus(answer.Status), Manifest: answer.Manifest, Result: result}, nil
}
