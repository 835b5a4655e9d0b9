package invoker

import (
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// getReadClockID and readClockStart define the clock of api.HeaderReadTime. The ID is drawn at its first use, because the
// verifier deploys this binary as a function, and a draw during initialization prevents a full snapshot.
var getReadClockID, readClockStart = sync.OnceValue(func() string { return strconv.FormatUint(rand.Uint64(), 36) }), time.Now()

// SetReadTime lets a client find out how long its request waited before this process read it.
func (e *Event) SetReadTime(header http.Header) {
	header.Set(api.HeaderReadTime, getReadClockID()+":"+strconv.FormatInt(e.receivedAt.Sub(readClockStart).Nanoseconds(), 10))
}

// DescribeUnconfirmed sets the headers of a 503 if err calls for one, and returns err.
func DescribeUnconfirmed(w http.ResponseWriter, id string, err error) error {
	if unconfirmed, ok := errors.AsType[*UnconfirmedError](err); ok {
		w.Header().Set(api.HeaderInvocationID, id)
		problem.SetRetryAfter(w.Header(), unconfirmed.RetryAfter)
		if unconfirmed.DecisionLatency > 0 {
			w.Header().Set(api.HeaderAcceptLatencyMs, FormatMilliseconds(unconfirmed.DecisionLatency))
		}
	}
	return err
}

// CheckAccepted returns the problem for a state that describes no accepted invocation.
func CheckAccepted(w http.ResponseWriter, function, id string, state *wire.InvocationState) error {
	switch state.Status {
	case statusAccepted, statusCompleted:
		return nil
	case statusRefused:
		problem.SetRetryAfter(w.Header(), time.Duration(state.RetryAfterMs)*time.Millisecond)
		return problem.New(http.StatusTooManyRequests, "the invocation was refused and nothing was recorded: %s", state.RefusalReason)
	case statusUnknownFunction:
		return problem.New(http.StatusNotFound, "function %q is not deployed", function)
	case statusUnknownInvocation:
		return problem.New(http.StatusNotFound, "function %q has no invocation %q, or its result has expired", function, id)
	case statusEventMismatch:
		return problem.New(http.StatusUnprocessableEntity, "invocation ID %q was already used with a different event", id)
	default:
		return problem.New(http.StatusInternalServerError, "the shard answered with unknown status %d", state.Status)
	}
}

// SetVersion sets no header for an invocation that has never left its queue.
func SetVersion(header http.Header, state *wire.InvocationState) {
	if len(state.Manifest) > 0 {
		header.Set(api.HeaderVersion, hex.EncodeToString(state.Manifest))
	}
}

// DescribeResult returns the headers that describe a completed run.
func DescribeResult(state *wire.InvocationState) http.Header {
	header, result := http.Header{}, state.Result
	start := api.StartRestore
	if result.Reused {
		start = api.StartReuse
	}
	header.Set(api.HeaderStart, start)
	header.Set(api.HeaderHost, result.Host)
	header.Set(api.HeaderAttempt, strconv.Itoa(int(result.Attempt)))
	header.Set(api.HeaderStartLatencyMs, FormatMilliseconds(time.Duration(state.StartLatencyNs)))
	header.Set(api.HeaderHostClockOffsetNs, strconv.FormatInt(result.HostClockOffsetNs, 10))
	if result.FunctionError != "" {
		// The function chose this text. Escaping leaves type names such as Runtime.ExitError as they are.
		header.Set(api.HeaderFunctionError, url.PathEscape(result.FunctionError))
	}
	return header
}

// FormatMilliseconds formats the value of a latency header.
func FormatMilliseconds(duration time.Duration) string {
	return strconv.FormatFloat(float64(duration)/float64(time.Millisecond), 'f', 3, 64)
}
