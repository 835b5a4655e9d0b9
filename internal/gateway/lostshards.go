package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/storeadmin"
	"github.com/burst-runtime/burst/internal/wire"
)

// acceptLoss returns once every shard of the request serves again. It takes no change ID, because the catalog may have no leader.
func (g *Gateway) acceptLoss(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.AcceptLossRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	groupIDs := slices.Clone(request.Shards)
	for _, shard := range request.Shards {
		if shardCount := g.Router.ShardCount(); shard < 1 || int(shard) > shardCount {
			return nil, problem.New(http.StatusBadRequest, "shard is %d, expected 1 to %d", shard, shardCount)
		}
	}
	if request.Catalog {
		groupIDs = append(groupIDs, router.CatalogGroup)
	}
	if request.Directory {
		groupIDs = append(groupIDs, router.DirectoryGroup)
	}
	if len(groupIDs) == 0 {
		return nil, problem.New(http.StatusBadRequest, "shards, catalog and directory are unset, expected the groups that the status names as lost")
	}
	ctx, cancel := context.WithTimeout(r.Context(), catalogTimeout)
	defer cancel()
	if err := storeadmin.AcceptLoss(ctx, g.Endpoint, g.Router, groupIDs); err != nil {
		return nil, err
	}
	for _, shard := range request.Shards {
		if _, err := g.newShardClient(shard).GetShardStatus(ctx, &wire.ShardStatusRequest{Shard: shard}); err != nil {
			return nil, fmt.Errorf("the loss is accepted, but shard %d has no leader yet: %w", shard, err)
		}
	}
	return nil, nil
}
