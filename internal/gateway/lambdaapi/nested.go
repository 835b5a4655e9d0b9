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
)

// NestedCall is an Invoke request of a running handler. Its host knows the caller, so it needs no credentials,
// and the host chooses its invocation ID.
type NestedCall struct {
	Function string
	// ID is the caller's own name for the call if IsNamed is set. Otherwise it is equal in an SDK's tries of one call.
	ID                         string
	IsNamed, IsAsync, IsDryRun bool
	Payload                    []byte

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
	return &NestedCall{
		Function: request.function, ID: request.id, IsNamed: request.isNamed, Payload: payload, request: request, source: r,
		IsAsync: request.invocationType == typeEvent, IsDryRun: request.invocationType == typeDryRun,
	}, validatePayload(payload)
}

// Submit makes one try under id. It returns nil once it has written the acceptance or the saved result to w.
func (c *NestedCall) Submit(ctx context.Context, w http.ResponseWriter, via *invoker.Invoker, id string) error {
	c.request.id = id
	w.Header().Set(headerRequestID, id)
	try := c.source.WithContext(ctx)
	try.Body, try.ContentLength = io.NopCloser(bytes.NewReader(c.Payload)), int64(len(c.Payload))
	event, err := via.ReadEvent(w, try, invoker.EventOptions{Account: c.Function})
	if err != nil {
		return err
	}
	defer event.Release()
	outcome, err := via.Submit(ctx, c.request.buildSubmission(event))
	if err != nil {
		return err
	}
	if err := checkAccepted(c.request, outcome.InvocationState); err != nil {
		return err
	}
	if result := outcome.Result; !c.IsAsync && result.GetFunctionError() != "" {
		// Some saved results are errors of the API, which another try would only get again.
		if saved := translateFunctionError(result); saved != nil {
			writeError(w, saved)
			return nil
		}
	}
	return (&handler{Config{Invoker: via}}).writeOutcome(ctx, w, c.request, outcome.InvocationState)
}

// GetRetryAfter reports whether another try may succeed after err, and when.
func GetRetryAfter(err error) (delay time.Duration, isTemporary bool) {
	failure := classifyError(err)
	return failure.retryAfter, failure.kind == kindTooManyRequests || failure.kind == kindService
}
