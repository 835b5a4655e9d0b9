package lambdaapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// errorKind is one of Lambda's error shapes. SDKs retry kindTooManyRequests, kindService and
// kindRequestTimeout. The last has status 500, because botocore's default retry mode does not retry 408.
type errorKind struct {
	status int
	name   string
}

var (
	kindInvalidContent      = errorKind{http.StatusBadRequest, "InvalidRequestContentException"}
	kindInvalidParameter    = errorKind{http.StatusBadRequest, "InvalidParameterValueException"}
	kindRecursive           = errorKind{http.StatusBadRequest, "RecursiveInvocationException"}
	kindSnapStart           = errorKind{http.StatusBadRequest, "SnapStartException"}
	kindSnapStartTimeout    = errorKind{http.StatusRequestTimeout, "SnapStartTimeoutException"}
	kindRequestTimeout      = errorKind{http.StatusInternalServerError, "RequestTimeoutException"}
	kindIncompleteSignature = errorKind{http.StatusForbidden, "IncompleteSignatureException"}
	kindInvalidSignature    = errorKind{http.StatusForbidden, "InvalidSignatureException"}
	kindAccessDenied        = errorKind{http.StatusForbidden, "AccessDeniedException"}
	kindNotFound            = errorKind{http.StatusNotFound, "ResourceNotFoundException"}
	kindUnknownOperation    = errorKind{http.StatusNotFound, "UnknownOperationException"}
	kindAlreadyStarted      = errorKind{http.StatusConflict, "DurableExecutionAlreadyStartedException"}
	kindTooLarge            = errorKind{http.StatusRequestEntityTooLarge, "RequestTooLargeException"}
	kindTooManyRequests     = errorKind{http.StatusTooManyRequests, "TooManyRequestsException"}
	kindService             = errorKind{http.StatusInternalServerError, "ServiceException"}
)

// kindByStatus translates the errors that this API shares with the native one.
var kindByStatus = map[int]errorKind{
	http.StatusBadRequest:            kindInvalidContent,
	http.StatusRequestTimeout:        kindRequestTimeout,
	http.StatusForbidden:             kindAccessDenied,
	http.StatusNotFound:              kindNotFound,
	http.StatusRequestEntityTooLarge: kindTooLarge,
}

type lambdaError struct {
	kind       errorKind
	message    string
	retryAfter time.Duration
}

func newError(kind errorKind, format string, arguments ...any) *lambdaError {
	return &lambdaError{kind: kind, message: fmt.Sprintf(format, arguments...)}
}

func (e *lambdaError) Error() string { return e.kind.name + ": " + e.message }

func newUnfinishedError(id string) error {
	return newError(kindService, "invocation %q has not finished after %v; a retry with the same ID waits for it again", id, api.MaxWait)
}

// checkAccepted returns the error for a state that describes no accepted invocation.
func checkAccepted(request *invokeRequest, state *wire.InvocationState) error {
	switch state.Status {
	case wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED, wire.InvocationStatus_INVOCATION_STATUS_COMPLETED:
		return nil
	case wire.InvocationStatus_INVOCATION_STATUS_REFUSED:
		refusal := newError(kindTooManyRequests, "Rate Exceeded: %s", state.RefusalReason)
		refusal.retryAfter = time.Duration(state.RetryAfterMs) * time.Millisecond
		return refusal
	case wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION:
		return newError(kindNotFound, "Function not found: %s", api.JoinQualifier(request.function, request.qualifier))
	case wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH:
		return newError(kindAlreadyStarted, "invocation ID %q was already used with a different payload", request.id)
	default:
		return newError(kindService, "the shard answered with unexpected status %v", state.Status)
	}
}

func classifyError(err error) *lambdaError {
	if known, ok := errors.AsType[*lambdaError](err); ok {
		return known
	}
	if unconfirmed, ok := errors.AsType[*invoker.UnconfirmedError](err); ok {
		return &lambdaError{kind: kindService, message: err.Error(), retryAfter: unconfirmed.RetryAfter}
	}
	document := problem.From(err)
	kind, found := kindByStatus[document.Status]
	if !found {
		kind = kindService
	}
	return &lambdaError{kind: kind, message: document.Detail}
}

func writeError(w http.ResponseWriter, err error) {
	failure, header := classifyError(err), w.Header()
	body := map[string]string{"Type": "User", "Message": failure.message}
	switch failure.kind {
	case kindTooManyRequests:
		// Lambda's model spells this one message in lower case.
		body = map[string]string{"Type": "User", "message": failure.message, "Reason": "ConcurrentInvocationLimitExceeded"}
	case kindService:
		body["Type"] = "Service"
	}
	if failure.retryAfter > 0 {
		// The JavaScript SDK reads the first header, and the Go SDK only the second. By default botocore reads neither.
		header.Set("Retry-After", strconv.FormatInt(int64((failure.retryAfter+time.Second-1)/time.Second), 10))
		header.Set("X-Amz-Retry-After", strconv.FormatInt(failure.retryAfter.Milliseconds(), 10))
	}
	header.Set("X-Amzn-Errortype", failure.kind.name)
	header.Set("Content-Type", "application/json")
	w.WriteHeader(failure.kind.status)
	_ = json.NewEncoder(w).Encode(body) // fails only when the client has gone
}
