package gateway

import (
	"context"
	"net/http"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) setDraining(w http.ResponseWriter, r *http.Request) error {
	var request api.DrainRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	_, err := callCatalog(r.Context(), g.Router, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: r.PathValue("node"), Draining: request.Draining})
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (g *Gateway) forgetNode(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), catalogTimeout)
	defer cancel()
	_, err := router.CallMethod(ctx, g.Router, router.CatalogGroup, wire.NewRosterClient, wire.RosterClient.ForgetNode, &wire.ForgetNodeRequest{Name: r.PathValue("node")})
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}
