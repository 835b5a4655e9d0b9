package lambdaapi

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/wire"
)

// NestedCall is an Invoke request of a running handler. Its host knows the caller, so it needs no credentials,
// and the host chooses its invocation ID.
type NestedCall struct {
	Function string
	// ID is the caller's own name for the call if IsNamed is set. Otherwise it is equal in an SDK's tries of one call.
	ID                         string
	IsNamed, IsAsync, IsDryRun bool
	Payload                    []byte
	IsLegacySDK                bool

	request *invokeRequest
	source  *http.Request
}

// ReadNestedCall checks a request that Route has passed on, by an invocation that may call allowedFunctions, and that
// callerDepth invocations have led to.
func ReadNestedCall(w http.ResponseWriter, r *http.Request, allowedFunctions []string, callerDepth uint32, rootArrivalUnixNs int64) (*NestedCall, error) {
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
	request.callDepth, request.rootArrivalUnixNs = callerDepth+1, rootArrivalUnixNs
	return &NestedCall{
		Function: request.function, ID: request.id, IsNamed: request.isNamed, Payload: payload, request: request, source: r,
		IsAsync: request.invocationType == typeEvent, IsDryRun: request.invocationType == typeDryRun, IsLegacySDK: isLegacySDK(r),
	}, validatePayload(payload)
}

// Submit makes one try under id, and writes only headers. A state other than an acceptance or a result comes with an error.
func (c *NestedCall) Submit(ctx context.Context, w http.ResponseWriter, via *invoker.Invoker, id string, callContext *wire.CallContext) (*wire.InvocationState, error) {
	c.request.id = id
	w.Header().Set(headerRequestID, id)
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
	if err != nil {
		return nil, err
	}
	return outcome.InvocationState, checkAccepted(c.request, outcome.InvocationState)
}

// WriteAnswer sends the acceptance or the saved result that Submit has returned. After an error, w is untouched.
func (c *NestedCall) WriteAnswer(ctx context.Context, w http.ResponseWriter, via *invoker.Invoker, state *wire.InvocationState) error {
	if result := state.Result; !c.IsAsync && result.GetFunctionError() != "" {
		// Some saved results are errors of the API, which another try would only get again.
		if saved := translateFunctionError(result); saved != nil {
			writeError(w, saved)
			return nil
		}
	}
	return (&handler{Config{Invoker: via}}).writeOutcome(ctx, w, c.request, state)
}

// RejectParallelCall returns the error for a call that was sent while an identical one was unanswered.
func (c *NestedCall) RejectParallelCall() error {
	return newError(kindInvalidParameter, "the call of %s has not run, because it has the same Payload as a parallel call and a rerun could not tell "+
		"their results apart; put an index in each Payload, or give each call its own DurableExecutionName", c.Function)
}

// GetRetryAfter reports whether another try may succeed after err, and when.
func GetRetryAfter(err error) (delay time.Duration, isTemporary bool) {
	failure := classifyError(err)
	return failure.retryAfter, failure.kind == kindTooManyRequests || failure.kind == kindService
}
