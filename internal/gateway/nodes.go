package gateway

import (
	"net/http"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) setDraining(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.DrainRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	return g.catalog.SetDraining(r.Context(), &wire.SetDrainingRequest{Name: r.PathValue("node"), Draining: request.Draining})
}

func (g *Gateway) forgetNode(_ http.ResponseWriter, r *http.Request) (any, error) {
	return g.roster.ForgetNode(r.Context(), &wire.ForgetNodeRequest{Name: r.PathValue("node")})
}
