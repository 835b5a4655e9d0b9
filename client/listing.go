package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/burst-runtime/burst/api"
)

// ListOptions selects invocations. The zero value selects the newest api.DefaultListLimit.
type ListOptions struct {
	OnlyFailed bool
	// Since is the greatest time since an invocation's arrival, or with OnlyFailed since its failure.
	Since time.Duration
	// Limit is at most api.MaxListLimit.
	Limit int
	// Cursor is the NextCursor of the previous page.
	Cursor string
}

// ListInvocations returns one page of a function's invocations.
func (c *Client) ListInvocations(ctx context.Context, function string, options ListOptions) (page api.InvocationPage, err error) {
	query := url.Values{"failed": {strconv.FormatBool(options.OnlyFailed)}, "cursor": {options.Cursor}}
	if options.Since != 0 {
		query.Set("since", options.Since.String())
	}
	if options.Limit != 0 {
		query.Set("limit", strconv.Itoa(options.Limit))
	}
	if err = api.ValidateFunctionName(function); err == nil {
		err = c.callJSON(ctx, http.MethodGet, formatFunctionPath(function)+"/invocations?"+query.Encode(), nil, &page)
	}
	return page, err
}
