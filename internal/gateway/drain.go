package gateway

import (
	"context"
	"net/http"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) setDraining(w http.ResponseWriter, r *http.Request) error {
	var request api.DrainRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	name := r.PathValue("node")
	isStore := g.isStore(name)
	if isStore {
		if err := g.setStoreDraining(r.Context(), name, request.Draining); err != nil {
			return err
		}
	}
	_, err := callCatalog(r.Context(), g.Router, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: name, Draining: request.Draining})
	// The catalog does not know a node whose only role is store.
	if err != nil && (!isStore || status.Code(err) != codes.NotFound) {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// setStoreDraining removes a store, or else checks that it is not being removed.
func (g *Gateway) setStoreDraining(ctx context.Context, name string, isDraining bool) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	if isDraining {
		return replication.RemoveStore(ctx, g.Router, name)
	}
	return g.Router.Call(ctx, router.DirectoryGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		cluster, err := wire.NewStoreAdminClient(conn).GetStatus(ctx, &wire.Empty{})
		for _, store := range cluster.GetStores() {
			if store.Entry.Name == name && store.Entry.State == wire.StoreState_STORE_STATE_DRAINING {
				return problem.New(http.StatusConflict, "draining store %s cannot be undone; start it again with an empty data directory", name)
			}
		}
		return err
	})
}

func (g *Gateway) forgetNode(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("node")
	if g.isStore(name) {
		return problem.New(http.StatusConflict, "%s is a store; remove it with `burst drain %[1]s` first", name)
	}
	if err := requireVersion2(r.Context(), "forgetting a node"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), catalogTimeout)
	defer cancel()
	_, err := router.CallMethod(ctx, g.Router, router.CatalogGroup, wire.NewRosterClient, wire.RosterClient.ForgetNode, &wire.ForgetNodeRequest{Name: name})
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (g *Gateway) isStore(name string) bool {
	return slices.ContainsFunc(g.Router.Stores(), func(store *wire.Store) bool { return store.Name == name })
}
