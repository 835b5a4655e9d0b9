package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/burst-runtime/burst/api"
)

// GetReadiness tells whether concurrency sandboxes of a function could start now without fetching its current version.
func (c *Client) GetReadiness(ctx context.Context, function string, concurrency uint32) (readiness api.Readiness, err error) {
	err = c.callJSON(ctx, http.MethodGet, fmt.Sprintf("%s/readiness?concurrency=%d", formatFunctionPath(function), concurrency), nil, &readiness)
	return readiness, err
}
