// Package relay makes the schedulers of a cell a path between its hosts and the stores, for when the network
// between just one store and one host has failed. The schedulers renew that host's lease and place work there.
package relay

import (
	"context"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// callTimeout bounds a forwarded call. It exceeds a failover of the catalog.
const callTimeout = time.Second

// Config is a node's view of the cluster.
type Config struct {
	Endpoint *transport.Endpoint
	Router   *router.Router
	Members  *membership.Watcher
}

// server implements wire.RunRelayServer by asking the catalog.
type server struct {
	wire.UnimplementedRunRelayServer
	router *router.Router
}

// Register makes a scheduler tunnel the stores' connections to hosts and other schedulers, and forward the hosts' ListOutdated.
func Register(config Config) {
	config.Endpoint.ServeDetours(func(targetAddress string) bool {
		view, isTarget := config.Members.View(), func(member *wire.Member) bool { return member.Address == targetAddress }
		return slices.ContainsFunc(view.Hosts(), isTarget) || slices.ContainsFunc(view.Schedulers(), isTarget)
	})
	wire.RegisterRunRelayServer(config.Endpoint, server{router: config.Router})
}

func (s server) ListOutdated(ctx context.Context, request *wire.OutdatedRequest) (*wire.OutdatedResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return router.CallMethod(ctx, s.router, router.CatalogGroup, wire.NewVersionAgeClient, wire.VersionAgeClient.ListOutdated, request)
}
