package gateway

import (
	"context"
	"fmt"
	"net/http"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// callCatalog calls a method of wire.CatalogClient on the catalog's leader.
func callCatalog[Request, Response any](
	ctx context.Context, stores *router.Router,
	method func(wire.CatalogClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	if err := probeCatalog(ctx, stores); err != nil {
		return response, err
	}
	return membership.CallCatalog(ctx, stores, catalogTimeout, method, request)
}

// checkFunction returns a NotFound error if function is not deployed.
func (g *Gateway) checkFunction(ctx context.Context, function string) error {
	_, err := callCatalog(ctx, g.Router, wire.CatalogClient.GetVersion, &wire.VersionKey{Function: function})
	return err
}

// probeCatalog lets a gateway that is cut off fail early, so that its client tries another.
func probeCatalog(ctx context.Context, stores *router.Router) error {
	ctx, cancel := context.WithTimeout(ctx, catalogProbeTimeout)
	defer cancel()
	return stores.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		if _, err := wire.NewNodeClient(conn).GetNodeInfo(ctx, &wire.Empty{}); err != nil {
			return fmt.Errorf("reach the catalog's leader: %w", err)
		}
		return nil
	})
}

func (g *Gateway) listVersions(w http.ResponseWriter, r *http.Request) error {
	list, err := callCatalog(r.Context(), g.Router, wire.CatalogClient.ListVersions, &wire.VersionKey{Function: r.PathValue("function")})
	if err != nil {
		return err
	}
	versions := make([]api.Version, len(list.Versions))
	for index, version := range list.Versions {
		versions[index] = describeVersion(version)
	}
	if list.PreviousConfig != nil {
		versions[0].PreviousConfig = new(describeConfig(list.PreviousConfig))
	}
	return writeJSON(w, http.StatusOK, versions)
}

func (g *Gateway) getVersion(w http.ResponseWriter, r *http.Request) error {
	key, err := parseVersionKey(r.PathValue("function"), r.PathValue("version"))
	if err != nil {
		return err
	}
	version, err := callCatalog(r.Context(), g.Router, wire.CatalogClient.GetVersion, key)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), inspectTimeout)
	defer cancel()
	readBytes, err := origin.GetReadBytes(ctx, g.Endpoint, g.Router, chunk.Hash(key.Manifest))
	if err != nil {
		return err
	}
	description := describeVersion(version)
	description.OriginReadBytes = &readBytes
	return writeJSON(w, http.StatusOK, description)
}

func (g *Gateway) rollBack(w http.ResponseWriter, r *http.Request) error {
	var request api.RollbackRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	key, err := parseVersionKey(r.PathValue("function"), request.Version)
	if err != nil {
		return err
	}
	version, err := callCatalog(r.Context(), g.Router, wire.CatalogClient.Rollback, key)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, describeVersion(version))
}

func (g *Gateway) deleteFunction(w http.ResponseWriter, r *http.Request) error {
	_, err := callCatalog(r.Context(), g.Router, wire.CatalogClient.DeleteFunction, &wire.VersionKey{Function: r.PathValue("function")})
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// parseVersionKey accepts an empty versionID.
func parseVersionKey(function, versionID string) (*wire.VersionKey, error) {
	key := &wire.VersionKey{Function: function}
	if versionID != "" {
		hash, err := chunk.ParseHash(versionID)
		if err != nil {
			return nil, problem.New(http.StatusNotFound, "function %q has no version %.80q; a version ID has 64 hexadecimal digits", function, versionID)
		}
		key.Manifest = hash[:]
	}
	return key, nil
}
