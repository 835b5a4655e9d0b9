package client

import (
	"context"
	"net/http"

	"github.com/burst-runtime/burst/api"
)

// acceptLossPath takes no change ID, because the catalog that issues them may be among the lost groups.
const acceptLossPath = "/v1/shards/accept-loss"

// AcceptLoss lets groups that have lost most of their replicas continue from the others, and starts shards that have lost all of them
// again, with every function. An ID whose record is lost can then run again. It changes no group that has a leader.
func (c *Client) AcceptLoss(ctx context.Context, request api.AcceptLossRequest) error {
	return c.callJSON(ctx, http.MethodPost, acceptLossPath, request, nil)
}
