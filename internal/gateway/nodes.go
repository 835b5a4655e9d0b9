package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/storeadmin"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) setDraining(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.DrainRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	isDiskLost, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("disk_lost"), "false"))
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "disk_lost must be true or false, not %q", r.URL.Query().Get("disk_lost"))
	}
	return g.catalog.SetDraining(r.Context(), &wire.SetDrainingRequest{Name: r.PathValue("node"), Draining: request.Draining, IsDiskLost: isDiskLost})
}

// giveUpStore precedes the drain of a lost store. It takes no change ID, because the catalog may be waiting for that store.
func (g *Gateway) giveUpStore(_ http.ResponseWriter, r *http.Request) (any, error) {
	name := r.PathValue("node")
	if storeadmin.GiveUpStore(r.Context(), g.Endpoint, g.Router.Stores(), name) || g.Members.View().Member(name) != nil {
		return struct{}{}, nil
	}
	// A client makes this request for any node that is down.
	ctx, cancel := context.WithTimeout(r.Context(), catalogTimeout)
	defer cancel()
	roster, err := g.roster.GetRoster(ctx, &wire.RosterRequest{})
	if err != nil {
		return nil, fmt.Errorf("no store is named %q, and the catalog did not list the other nodes: %w", name, err)
	}
	if !slices.ContainsFunc(roster.AbsentNodes, func(node *wire.AbsentNode) bool { return node.Name == name }) {
		return nil, problem.New(http.StatusNotFound, "no node is named %q", name)
	}
	return struct{}{}, nil
}

func (g *Gateway) forgetNode(_ http.ResponseWriter, r *http.Request) (any, error) {
	return g.roster.ForgetNode(r.Context(), &wire.ForgetNodeRequest{Name: r.PathValue("node")})
}
