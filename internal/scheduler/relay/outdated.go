package relay

import (
	"context"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// ListOutdated sends request to the catalog's leader.
func (c *Client) ListOutdated(ctx context.Context, request *wire.OutdatedRequest) (*wire.OutdatedResponse, error) {
	return callHedged(ctx, c, path{shard: router.CatalogGroup}, request, wire.RunRelayClient.ListOutdated,
		func(ctx context.Context) (*wire.OutdatedResponse, error) {
			return listOutdatedAtLeader(ctx, c.config.Router, request)
		})
}

// ListOutdated implements wire.RunRelayServer.
func (s *Server) ListOutdated(ctx context.Context, request *wire.OutdatedRequest) (*wire.OutdatedResponse, error) {
	return forwardCall(s, "list_outdated", request, func() (*wire.OutdatedResponse, error) {
		return listOutdatedAtLeader(ctx, s.config.Router, request)
	})
}

func listOutdatedAtLeader(ctx context.Context, routes *router.Router, request *wire.OutdatedRequest) (*wire.OutdatedResponse, error) {
	return router.CallMethod(ctx, routes, router.CatalogGroup, wire.NewVersionAgeClient, wire.VersionAgeClient.ListOutdated, request)
}
