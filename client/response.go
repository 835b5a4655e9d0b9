package client

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/burst-runtime/burst/api"
)

// A status of 2xx alone acknowledges nothing, because a proxy, another server or another route may have sent it.
// A response counts only if it names the request's invocation or change, or is the document that was requested.

// maxProblemBytes bounds how much of an error response is read.
const maxProblemBytes = 1 << 20

func newForeignResponseError(response *http.Response, format string, arguments ...any) error {
	return fmt.Errorf("the response to %s %s has status %d, but is not a gateway's answer to that request: %s; check the endpoint and its proxy",
		response.Request.Method, response.Request.URL.Redacted(), response.StatusCode, fmt.Sprintf(format, arguments...))
}

// checkHeader requires the header to equal expected, or to be present if expected is empty.
func checkHeader(response *http.Response, name, expected string) error {
	switch actual := response.Header.Get(name); {
	case actual == "":
		return newForeignResponseError(response, "the header %s is missing", name)
	case expected != "" && actual != expected:
		return newForeignResponseError(response, "the header %s is %.80q, expected %q", name, actual, expected)
	}
	return nil
}

// decodeResponse closes the response's body.
func decodeResponse(response *http.Response, output any) error {
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return readProblem(response)
	}
	if output == nil {
		return nil
	}
	if err := json.NewDecoder(response.Body).Decode(output); err != nil {
		return fmt.Errorf("decode response of %s: %w", response.Request.URL.Redacted(), err)
	}
	if member := findMissingMember(output); member != "" {
		return newForeignResponseError(response, "the body lacks %s", member)
	}
	return nil
}

// findMissingMember names a part of document that a gateway always sends, or returns "".
func findMissingMember(document any) string {
	var member string
	var isPresent bool
	switch document := document.(type) {
	case *api.Change:
		member, isPresent = `"id"`, document.ID != 0
	case *api.Finalization:
		member, isPresent = `"cluster_version"`, document.ClusterVersion != 0
	case *api.Version:
		member, isPresent = `"version"`, document.Version != ""
	case *[]api.Version:
		member, isPresent = "a list of versions", *document != nil && (len(*document) == 0 || (*document)[0].Version != "")
	case *[]api.Token:
		member, isPresent = "a list of tokens", *document != nil && (len(*document) == 0 || len((*document)[0].Scopes) > 0)
	case *api.InvocationPage:
		member, isPresent = `"invocations"`, document.Invocations != nil
	case *api.SettingsDiff:
		member, isPresent = `"changes"`, document.Changes != nil
	case *api.Status:
		member, isPresent = `"state" and "shard_count"`, document.ShardCount > 0 || document.State == api.StateFailing
	}
	if isPresent {
		return ""
	}
	return member
}

func readProblem(response *http.Response) *api.Problem {
	problem := &api.Problem{Detail: http.StatusText(response.StatusCode)}
	// A proxy's error page is not JSON; the status then stands alone.
	_ = json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(problem)
	problem.Status = response.StatusCode
	if location, err := response.Location(); err == nil && response.StatusCode < http.StatusBadRequest {
		problem.Detail = fmt.Sprintf("%s redirects to %.300s, and redirects are not followed; set the endpoint to the address that serves the API",
			response.Request.URL.Redacted(), location.Redacted())
	}
	return problem
}
