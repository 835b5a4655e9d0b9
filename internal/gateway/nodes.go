package gateway

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) setDraining(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.DrainRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	// disk_lost is not in the body, because gateways of earlier releases refuse unknown fields there.
	isDiskLost, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("disk_lost"), "false"))
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "disk_lost must be true or false, not %q", r.URL.Query().Get("disk_lost"))
	}
	return g.catalog.SetDraining(r.Context(), &wire.SetDrainingRequest{Name: r.PathValue("node"), Draining: request.Draining, IsDiskLost: isDiskLost})
}

// giveUpStore precedes the drain of a lost store. It takes no change ID, because the catalog may be waiting for that store.
func (g *Gateway) giveUpStore(_ http.ResponseWriter, r *http.Request) (any, error) {
	replication.GiveUpStore(r.Context(), g.Endpoint, g.Router.Stores(), r.PathValue("node"))
	return struct{}{}, nil
}

func (g *Gateway) forgetNode(_ http.ResponseWriter, r *http.Request) (any, error) {
	return g.roster.ForgetNode(r.Context(), &wire.ForgetNodeRequest{Name: r.PathValue("node")})
}
