package gateway

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/httpserver"
	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/gateway/problem"
)

const (
	nativePathPrefix = "/v1/functions/"
	lambdaPathPrefix = "/2015-03-31/functions/"
	shedReason       = "the gateway is short of CPU, and this request did not run"
)

// These encode without an error.
var (
	refusedBody, _     = json.Marshal(problem.New(http.StatusTooManyRequests, shedReason))
	unconfirmedBody, _ = json.Marshal(problem.New(http.StatusServiceUnavailable, shedReason+"; retry with the same ID"))
	lambdaBody, _      = json.Marshal(map[string]string{"Type": "Service", "Message": shedReason})
)

// Shedder refuses the submits of all three APIs from their headers alone, before a token is checked. It never refuses
// a read, so a result stays available. The zero value, for a node that is no gateway, refuses nothing.
type Shedder struct{ invoker *invoker.Invoker }

// Classify implements httpserver.Shedder. The account is the function. A function URL's request with a key may
// repeat one that has run, so it must not get an error page without a lookup.
func (s Shedder) Classify(method, path string, getHeader func(string) string) (account string, isRefusable bool) {
	if s.invoker == nil {
		return "", false
	}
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

// Refuse implements httpserver.Shedder. A request with its own ID gets 503, because that ID may have been accepted.
func (s Shedder) Refuse(path string, getHeader func(string) string, queueDelay time.Duration) httpserver.Refusal {
	key, isLambda := getHeader("idempotency-key"), strings.HasPrefix(path, lambdaPathPrefix)
	retryAfterMs := strconv.FormatInt(s.invoker.RecordShedding(key == "" && !isLambda, queueDelay).Milliseconds(), 10)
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
