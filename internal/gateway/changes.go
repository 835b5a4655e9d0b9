package gateway

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/store/change"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) beginChange(w http.ResponseWriter, r *http.Request) error {
	id, err := g.resolveChangeID(r.Context(), 0)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusCreated, api.Change{ID: id})
}

// withChangeID makes next an administrative change: all its calls to the stores carry the request's change
// ID. A request without one gets a new ID before its body is read.
func (g *Gateway) withChangeID(next problem.HandlerFunc) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		var id uint64
		if text := r.Header.Get(api.HeaderChangeID); text != "" {
			if id, err = strconv.ParseUint(text, 10, 64); err != nil || id == 0 {
				return problem.New(http.StatusBadRequest, "%s is %.40q, expected a positive ID from POST /v1/changes", api.HeaderChangeID, text)
			}
		} else if !g.Lease.State().Valid {
			// The request may have waited in a socket while the process was paused, and a new ID would order
			// it after the changes made meanwhile.
			return errors.New("this gateway holds no lease from the catalog; send the request again")
		}
		if id, err = g.resolveChangeID(r.Context(), id); err != nil {
			return err
		}
		if id != 0 {
			w.Header().Set(api.HeaderChangeID, strconv.FormatUint(id, 10))
			r = r.WithContext(change.WithID(r.Context(), id))
		}
		return next(w, r)
	}
}

// requireVersion2 refuses a feature in a handler of withChangeID, which finds no ID below cluster version 2.
func requireVersion2(ctx context.Context, feature string) error {
	if !change.HasOutgoingID(ctx) {
		return problem.New(http.StatusConflict, "%s needs cluster version 2; upgrade every store first", feature)
	}
	return nil
}

// resolveChangeID checks id, or has a new one issued if it is zero. It returns zero below cluster version 2.
func (g *Gateway) resolveChangeID(ctx context.Context, id uint64) (uint64, error) {
	resolved, err := callCatalog(ctx, g.Router, wire.CatalogClient.BeginChange, &wire.Change{Id: id})
	if status.Code(err) == codes.Unimplemented {
		return 0, nil
	}
	return resolved.GetId(), err
}
