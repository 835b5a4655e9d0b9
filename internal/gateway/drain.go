package gateway

import (
	"context"
	"net/http"
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) setDraining(w http.ResponseWriter, r *http.Request) error {
	var request api.DrainRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	name := r.PathValue("node")
	isStore := slices.ContainsFunc(g.Router.Stores(), func(store *wire.Store) bool { return store.Name == name })
	if isStore {
		if !request.Draining {
			return problem.New(http.StatusConflict, "draining store %s cannot be undone; start it again with an empty data directory", name)
		}
		if err := g.removeStore(r.Context(), name); err != nil {
			return err
		}
	}
	if !isStore || g.Members.View().Member(name) != nil {
		_, err := callCatalog(r.Context(), g.Router, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: name, Draining: request.Draining})
		if err != nil {
			return err
		}
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (g *Gateway) removeStore(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return replication.RemoveStore(ctx, g.Router, name)
}
