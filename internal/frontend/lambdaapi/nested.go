package lambdaapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/wire"
)

// NestedCall is an Invoke request of a running handler. Its host knows the caller, so it needs no credentials,
// and the host chooses its invocation ID.
type NestedCall struct {
	Function string
	// Name is the caller's own name for the call, or empty.
	Name string
	// RequestID is equal in an SDK's retries of one call if HasSDKID is set, and otherwise unique.
	RequestID                   string
	HasSDKID, IsAsync, IsDryRun bool
	Payload                     []byte
	PayloadHash                 [sha256.Size]byte

	request *invokeRequest
	source  *http.Request
}

// ReadNestedCall checks a request that Route has passed on, by an invocation that may call allowedFunctions, and that
// callerDepth invocations have led to.
func ReadNestedCall(w http.ResponseWriter, r *http.Request, allowedFunctions []string, callerDepth uint32) (*NestedCall, error) {
	request, err := parseRequest(r)
	switch {
	case err != nil:
		return nil, err
	case !slices.Contains(allowedFunctions, request.function):
		return nil, newError(kindAccessDenied, "the caller was deployed without --allow-invoke %s", request.function)
	case request.includeLogTail:
		return nil, newError(kindAccessDenied, "LogType=Tail: --allow-invoke does not give access to the logs of %s", request.function)
	case callerDepth+1 >= api.MaxCallChainLength:
		return nil, newError(kindRecursive, "the call of %s would make a chain of more than %d invocations", request.function, api.MaxCallChainLength)
	}
	payload, err := io.ReadAll(http.MaxBytesReader(w, r.Body, api.MaxEventBytes))
	if err != nil {
		return nil, err
	} else if len(payload) == 0 {
		payload = []byte(emptyEvent)
	}
	request.callDepth = callerDepth + 1
	sdkID := getSDKInvocationID(r.Header)
	return &NestedCall{
		Function: request.function, Name: r.Header.Get(headerExecutionName), RequestID: cmp.Or(sdkID, uuid.NewString()), HasSDKID: sdkID != "",
		IsAsync: request.invocationType == typeEvent, IsDryRun: request.invocationType == typeDryRun,
		Payload: payload, PayloadHash: sha256.Sum256(payload), request: request, source: r,
	}, validatePayload(payload)
}

// GetTarget returns the callee with its qualifier, if it has one.
func (c *NestedCall) GetTarget() string { return api.JoinQualifier(c.Function, c.request.qualifier) }

// GetClientContext returns a JSON object, or the empty string.
func (c *NestedCall) GetClientContext() string { return c.request.clientContext }

// Submit sends the call under id, and writes nothing. It returns the result, the acceptance of an asynchronous call, or a rejection.
func (c *NestedCall) Submit(ctx context.Context, w http.ResponseWriter, via *invoker.Invoker, id string, callContext *wire.CallContext) (*wire.InvocationState, error) {
	c.request.id = id
	try := c.source.WithContext(ctx)
	try.Body, try.ContentLength = io.NopCloser(bytes.NewReader(c.Payload)), int64(len(c.Payload))
	event, err := via.ReadEvent(w, try, invoker.EventOptions{Account: c.Function})
	if err != nil {
		return nil, err
	}
	defer event.Release()
	submission := c.request.buildSubmission(event)
	submission.CallContext = callContext
	outcome, err := via.Submit(ctx, submission)
	if err != nil || IsRejection(outcome.InvocationState) {
		return outcome.InvocationState, err
	} else if err = checkAccepted(c.request, outcome.InvocationState); err == nil && !c.IsAsync && outcome.Result == nil {
		err = newUnfinishedError(id)
	}
	return outcome.InvocationState, err
}

// IsRejection reports whether state ends a call that has no invocation.
func IsRejection(state *wire.InvocationState) bool {
	return state.Status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION || state.Status == wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH
}

// NeedsVersionNumber reports whether the answer with state names its version by a number, if it has one.
func (c *NestedCall) NeedsVersionNumber(state *wire.InvocationState) bool {
	return c.request.qualifier != "" && !c.IsAsync && len(state.Manifest) > 0
}

// WriteAnswer sends a state that Submit has returned for id, in this run or an earlier one, with the result of VersionNumbers.Find.
// After an error, only headers are set.
func (c *NestedCall) WriteAnswer(ctx context.Context, w http.ResponseWriter, via *invoker.Invoker, id string, state *wire.InvocationState, versionNumber uint64) error {
	c.request.id = id
	w.Header().Set(headerRequestID, id)
	if IsRejection(state) {
		writeError(w, checkAccepted(c.request, state))
		return nil
	}
	if result := state.Result; !c.IsAsync && result.GetFunctionError() != "" {
		// Some saved results are errors of the API, which another try would only get again.
		if saved := translateFunctionError(result); saved != nil {
			writeError(w, saved)
			return nil
		}
	}
	return (&handler{Config: Config{Invoker: via}}).writeOutcome(ctx, w, c.request, state, formatNumber(versionNumber, state.Manifest))
}

// AnswerDryRun takes the callee's versions. A handler cannot call one by its number.
func (c *NestedCall) AnswerDryRun(w http.ResponseWriter, list *wire.VersionList) error {
	return answerDryRun(w, &wire.VersionList{Versions: list.Versions, Routings: list.Routings}, c.request)
}

// RejectParallelCall returns the error for a call that was sent while an identical one was unanswered.
func (c *NestedCall) RejectParallelCall() error {
	return newError(kindInvalidParameter, "the call of %s has not run, because it has the same Payload as a parallel call and a rerun could not tell "+
		"their results apart; put an index in each Payload, or give each call its own DurableExecutionName", c.Function)
}

// RejectCall returns the error for a call that exceeds a limit.
func (c *NestedCall) RejectCall(cause error) error {
	return newError(kindInvalidParameter, "the call of %s has not run, because %v", c.Function, cause)
}

// GetRetryAfter reports whether another try may succeed after err, and when.
func GetRetryAfter(err error) (delay time.Duration, isTemporary bool) {
	failure := classifyError(err)
	return failure.retryAfter, failure.kind == kindTooManyRequests || failure.kind == kindService
}
