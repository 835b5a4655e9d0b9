package gateway

import (
	"context"
	"fmt"
	"net/http"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// acceptLoss returns once every shard of the request serves again.
func (g *Gateway) acceptLoss(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.AcceptLossRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	if len(request.Shards) == 0 {
		return nil, problem.New(http.StatusBadRequest, "shards is empty, expected the shards that the status names as lost")
	}
	ctx, cancel := context.WithTimeout(r.Context(), catalogTimeout)
	defer cancel()
	if err := replication.AcceptLoss(ctx, g.Router, request.Shards); err != nil {
		return nil, err
	}
	for _, shard := range request.Shards {
		if _, err := g.newShardClient(shard).GetShardStatus(ctx, &wire.ShardStatusRequest{Shard: shard}); err != nil {
			return nil, fmt.Errorf("the loss is accepted, but shard %d has no leader yet: %w", shard, err)
		}
	}
	return nil, nil
}
