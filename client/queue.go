package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
)

// formatQuery returns the parameters of a submit, with the question mark if there are any.
func (r Request) formatQuery(wait time.Duration) string {
	query := url.Values{}
	if wait > 0 {
		query.Set("wait", wait.String())
	}
	if r.IsQueued {
		query.Set("queue", "true")
	}
	if r.Delay != 0 {
		query.Set("delay", r.Delay.String())
	}
	return (&url.URL{RawQuery: query.Encode()}).String()
}

// SetPaused pauses or resumes a function. Once a pause has returned, no further run of the function is assigned to a host.
func (c *Client) SetPaused(ctx context.Context, function string, isPaused bool) error {
	return c.callJSON(ctx, http.MethodPut, formatFunctionPath(function)+"/paused", api.PauseRequest{IsPaused: isPaused}, nil)
}

// Cancel saves api.ErrorCancelled as the result of an invocation, and ends its run. It fails with status 409 if there is another result.
func (c *Client) Cancel(ctx context.Context, function, id string) error {
	if err := api.ValidateInvocationID(id); err != nil {
		return err
	}
	return c.callJSON(ctx, http.MethodPost, formatFunctionPath(function)+"/invocations/"+url.PathEscape(id)+"/cancel", nil, &api.CancelResult{})
}

// isInvocationPath is true for the requests about one invocation, which its ID makes idempotent.
func isInvocationPath(path string) bool {
	segments := strings.Split(path, "/")
	return len(segments) > 5 && segments[4] == "invocations"
}

// CancelQueue cancels the invocations of a function that wait, and the running ones if request says so.
func (c *Client) CancelQueue(ctx context.Context, function string, request api.CancelRequest) (result api.CancelResult, err error) {
	err = c.callJSON(ctx, http.MethodPost, formatFunctionPath(function)+"/cancel", request, &result)
	return result, err
}
