package functionurl

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

// originWideHeaders would change how a browser treats the dashboard and every other function.
var originWideHeaders = []string{"Alt-Svc", "Clear-Site-Data", "Nel", "Report-To", "Service-Worker-Allowed", "Strict-Transport-Security"}

func (x *exchange) writeResponse(id string, state *wire.InvocationState) error {
	header := x.w.Header()
	header.Set(api.HeaderInvocationID, id)
	invoker.SetVersion(header, state)
	if state.Result == nil {
		return problem.New(http.StatusGatewayTimeout, "the invocation has not finished; repeat the request with its ID as the %s", api.HeaderIdempotencyKey)
	}
	maps.Copy(header, invoker.DescribeResult(state))
	if state.Result.FunctionError == api.ErrorQueueTimeout && len(state.Manifest) == 0 {
		problem.SetRetryAfter(header, time.Second)
		return problem.New(http.StatusServiceUnavailable, "the request has not run, because its wait in the queue timed out; send it again, with a new %s if it has one", api.HeaderIdempotencyKey)
	}
	if state.Result.FunctionError == api.ErrorCancelled && len(state.Manifest) == 0 {
		problem.SetRetryAfter(header, time.Second)
		return problem.New(http.StatusServiceUnavailable, "the request has not run, because it was cancelled or the URL was closed while it waited in the queue")
	}
	if state.Result.FunctionError != "" {
		// The error object has a message and a stack trace, which are not for an anonymous caller.
		return problem.New(http.StatusBadGateway, "the function failed")
	}
	result, err := x.Invoker.LoadResult(x.r.Context(), x.w, x.function, id, state)
	if err != nil {
		return err
	}
	defer result.Release()
	parsed, err := urlresponse.Parse(result.Body)
	if err != nil {
		return problem.New(http.StatusBadGateway, "the function's response is malformed: %v", err)
	}
	x.setHeaders(parsed)
	x.addCORSHeaders()
	x.w.WriteHeader(parsed.Status)
	result.Send(parsed.Body)
	return nil
}

func (x *exchange) setHeaders(response *urlresponse.Response) {
	header := x.w.Header()
	deleteHopByHopHeaders(response.Header)
	for name, values := range response.Header {
		if !x.isReservedHeader(name) {
			header[name] = append(header[name], values...)
		}
	}
	// A cache updates its stored response with the headers of a 304 or a HEAD.
	if response.Status != http.StatusNoContent && response.Status != http.StatusNotModified && (x.r.Method != http.MethodHead || len(response.Body) > 0) {
		header.Set("Content-Type", cmp.Or(header.Get("Content-Type"), "application/json"))
	}
	if location := header.Get("Location"); location != "" {
		header.Set("Location", x.relativizeLocation(location))
	}
	x.setContentLength(response)
}

// setContentLength also drops the body of a status that has none.
func (x *exchange) setContentLength(response *urlresponse.Response) {
	header := x.w.Header()
	switch {
	case response.Status == http.StatusNoContent || response.Status == http.StatusNotModified:
		response.Body = nil
		header.Del("Content-Length")
	case x.r.Method == http.MethodHead && len(response.Body) == 0:
		// Only the function knows the length that a GET would have.
		if _, err := strconv.ParseUint(header.Get("Content-Length"), 10, 63); err != nil {
			header.Del("Content-Length")
		}
	default:
		header.Set("Content-Length", strconv.Itoa(len(response.Body)))
	}
}

// isReservedHeader includes Date, because a server's cached one is as old as its snapshot.
func (x *exchange) isReservedHeader(name string) bool {
	return name == "Date" || slices.Contains(originWideHeaders, name) || strings.HasPrefix(name, "Burst-") ||
		x.handlesCORS() && strings.HasPrefix(name, "Access-Control-")
}
