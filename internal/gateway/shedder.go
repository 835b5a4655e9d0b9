package gateway

import (
	"encoding/json"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/admission"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway/httpserver"
	"github.com/burst-runtime/burst/internal/machine/cpuload"
)

const (
	nativePathPrefix = "/v1/functions/"
	lambdaPathPrefix = "/2015-03-31/functions/"
	shedReason       = "the function has more requests than the cluster can decide in time, and this one did not run"
	// A request over HTTP/1 waits admissionTimeout for a ticket, which leaves its decision within 50 ms. Over HTTP/2, a wait
	// would stop every request on the connection.
	admissionTimeout = 10 * time.Millisecond
	// busyAdmissionTimeout replaces it on busy CPUs. A refusal costs half of an acceptance there, so early ones would take all the
	// CPU time from the admitted and still be late, while a waiting client sends nothing more. See journal/bugs/http1-submits-waited-a-second.md.
	busyAdmissionTimeout = time.Second
)

// These encode without an error.
var (
	refusedBody, _     = json.Marshal(problem.New(http.StatusTooManyRequests, shedReason))
	unconfirmedBody, _ = json.Marshal(problem.New(http.StatusServiceUnavailable, shedReason+"; retry with the same ID"))
	lambdaBody, _      = json.Marshal(map[string]string{"Type": "Service", "Message": shedReason})
)

// Shedder refuses the submits of all three APIs from their headers alone, before a token is checked. Late decisions never
// make it refuse a read, so a result stays available. The zero value is for a node that is no gateway.
type Shedder struct {
	invoker *invoker.Invoker
	window  *admission.Window
	tokens  auth.Tokens
}

func newShedder(submitter *invoker.Invoker, tokens auth.Tokens) Shedder {
	return Shedder{submitter, admission.NewWindow(runtime.GOMAXPROCS(0), new(cpuload.Monitor).GetUtilization), tokens}
}

// Admit implements httpserver.Shedder.
func (s Shedder) Admit(method, path string, getHeader func(string) string, isMultiplexed bool) (*admission.Ticket, *httpserver.Refusal) {
	function, isRefusable := classifyRequest(method, path, getHeader)
	if s.window == nil || function == "" {
		return nil, nil
	}
	var timeout time.Duration
	if !isMultiplexed {
		timeout = admissionTimeout
	}
	ticket := s.window.Admit(function, timeout)
	if ticket == nil && !isMultiplexed && s.window.AreCPUsBusy() {
		ticket, timeout = s.window.Admit(function, busyAdmissionTimeout-timeout), busyAdmissionTimeout
	}
	if ticket != nil {
		return ticket, nil
	}
	if !isRefusable {
		return admission.LookupOnly, nil
	}
	return nil, new(s.buildRefusal(path, getHeader, timeout))
}

// classifyRequest returns no function for a request that is no submit. A function URL's request with a key may
// repeat one that has run, so it must not get an error page without a lookup.
func classifyRequest(method, path string, getHeader func(string) string) (function string, isRefusable bool) {
	path, _, _ = strings.Cut(path, "?")
	if rest, isURL := strings.CutPrefix(path, api.URLPathPrefix); isURL {
		function, _, _ := strings.Cut(rest, "/")
		return function, getHeader("idempotency-key") == ""
	}
	if function, isSubmit := strings.CutSuffix(path, "/invocations"); isSubmit && method == http.MethodPost {
		return strings.TrimPrefix(strings.TrimPrefix(function, nativePathPrefix), lambdaPathPrefix), true
	}
	return "", false
}

// buildRefusal gives a request with its own ID a 503, because that ID may have been accepted.
func (s Shedder) buildRefusal(path string, getHeader func(string) string, queueDelay time.Duration) httpserver.Refusal {
	key, isLambda := getHeader("idempotency-key"), strings.HasPrefix(path, lambdaPathPrefix)
	retryAfter := s.invoker.RecordShedding(key == "" && !isLambda, queueDelay)
	retryAfterMs := strconv.Itoa(int(float64(retryAfter.Milliseconds()) * s.window.GetOverloadFactor()))
	if isLambda {
		return httpserver.Refusal{Status: http.StatusInternalServerError, Body: lambdaBody, NamesAndValues: []string{
			"Content-Type", "application/json", "Retry-After", "1", "X-Amz-Retry-After", retryAfterMs, "X-Amzn-Errortype", "ServiceException",
		}}
	}
	refusal := httpserver.Refusal{Status: http.StatusTooManyRequests, Body: refusedBody, NamesAndValues: append(make([]string, 0, 10),
		"Content-Type", api.ProblemContentType, "Retry-After", "1", api.HeaderRetryAfterMs, retryAfterMs,
		api.HeaderAcceptLatencyMs, invoker.FormatMilliseconds(queueDelay))}
	if key != "" {
		refusal.Status, refusal.Body = http.StatusServiceUnavailable, unconfirmedBody
		refusal.NamesAndValues = append(refusal.NamesAndValues, api.HeaderInvocationID, key)
	}
	if origin := getHeader("origin"); origin != "" { // The response is the same for everybody.
		refusal.NamesAndValues = append(refusal.NamesAndValues, "Access-Control-Allow-Origin", origin,
			"Access-Control-Allow-Credentials", "true", "Access-Control-Expose-Headers", "Retry-After, "+api.HeaderRetryAfterMs)
	}
	return refusal
}
