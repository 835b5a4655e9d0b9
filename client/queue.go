package client

import (
	"context"
	"net/http"
	"net/url"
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
	return c.callJSON(ctx, http.MethodPost, formatFunctionPath(function)+"/invocations/"+url.PathEscape(id)+cancelSuffix, nil, &api.CancelResult{})
}

// cancelSuffix ends the paths of cancellations, which take no change ID because the catalog has no part in them.
const cancelSuffix = "/cancel"

// CancelQueue cancels the invocations of a function that wait, and the running ones if request says so.
func (c *Client) CancelQueue(ctx context.Context, function string, request api.CancelRequest) (result api.CancelResult, err error) {
	err = c.callJSON(ctx, http.MethodPost, formatFunctionPath(function)+cancelSuffix, request, &result)
	return result, err
}
