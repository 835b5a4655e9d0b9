package client

import (
	"context"
	"net/http"

	"github.com/burst-runtime/burst/api"
)

// AcceptLoss starts shards whose replicas are all lost again, with every function and without any invocation or result.
// An ID that such a shard had completed can then run again. It never changes a shard of which a store has the data.
func (c *Client) AcceptLoss(ctx context.Context, shards []uint32) error {
	return c.callJSON(ctx, http.MethodPost, "/v1/shards/accept-loss", api.AcceptLossRequest{Shards: shards}, nil)
}
