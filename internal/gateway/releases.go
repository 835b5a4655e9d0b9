package gateway

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/activity"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// splitQualifier moves the qualifier in the path value "function" to the path value "qualifier".
func splitQualifier(next problem.HandlerFunc) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		// A malformed one stays, so that the token is checked before the name.
		if function, qualifier, err := api.SplitQualifier(r.PathValue("function")); err == nil && function != r.PathValue("function") {
			r.SetPathValue("function", function)
			r.SetPathValue("qualifier", qualifier)
		}
		return next(w, r)
	}
}

func (g *Gateway) promote(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.PromoteRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	basisPoints, err := request.GetBasisPoints()
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	return g.routeToVersion(r, request.Version, basisPoints > 0, func(change *wire.RoutingChange, manifest []byte) {
		change.Kind = &wire.RoutingChange_Promote{Promote: &wire.Canary{Manifest: manifest, BasisPoints: basisPoints}}
	})
}

func (g *Gateway) setAlias(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.AliasRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	if err := api.ValidateAlias(r.PathValue("alias")); err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	return g.routeToVersion(r, request.Version, true, func(change *wire.RoutingChange, manifest []byte) {
		change.Kind = &wire.RoutingChange_SetAlias_{SetAlias: &wire.RoutingChange_SetAlias{Alias: r.PathValue("alias"), Manifest: manifest}}
	})
}

func (g *Gateway) deleteAlias(_ http.ResponseWriter, r *http.Request) (any, error) {
	if err := api.ValidateAlias(r.PathValue("alias")); err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	alias := &wire.RoutingChange_SetAlias{Alias: r.PathValue("alias")}
	return g.catalog.ChangeRouting(r.Context(), &wire.RoutingChange{Function: r.PathValue("function"), Kind: &wire.RoutingChange_SetAlias_{SetAlias: alias}})
}

// routeToVersion commits the change that setKind describes. Like a deploy, it first waits for the function's hosts to hold a version that gets traffic.
func (g *Gateway) routeToVersion(r *http.Request, versionID string, getsTraffic bool, setKind func(_ *wire.RoutingChange, manifest []byte)) (any, error) {
	if versionID == "" {
		return nil, problem.New(http.StatusBadRequest, "version is missing")
	}
	version, err := callOnVersion(r, versionID, func(ctx context.Context, key *wire.VersionKey, options ...grpc.CallOption) (*wire.Version, error) {
		// Only the commit refuses a version that is gone, because an earlier try may have taken effect.
		if version, err := g.catalog.GetVersion(ctx, key); err == nil && getsTraffic {
			g.preseed(ctx, version)
		} else if err != nil && status.Code(err) != codes.NotFound {
			return nil, err
		}
		change := &wire.RoutingChange{Function: key.Function}
		setKind(change, key.Manifest)
		return g.catalog.ChangeRouting(ctx, change, options...)
	})
	if err != nil {
		return nil, err
	}
	return describeVersion(version), nil
}

func describeRouting(version *api.Version, routing *wire.FunctionRouting, isCurrent bool) {
	version.IsPaused = routing.GetIsPaused()
	if canary := routing.GetCanary(); isCurrent {
		version.Percent = float64(api.TotalBasisPoints-canary.GetBasisPoints()) / 100
	} else if hex.EncodeToString(canary.GetManifest()) == version.Version {
		version.Percent = float64(canary.BasisPoints) / 100
	}
	for alias, manifest := range routing.GetAliases() {
		if hex.EncodeToString(manifest) == version.Version {
			version.Aliases = append(version.Aliases, alias)
		}
	}
	slices.Sort(version.Aliases)
}

// addVersionActivity adds nothing unless every store answers, because a part of the counts could hide a version's failures.
func (g *Gateway) addVersionActivity(ctx context.Context, versions []api.Version) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	stores := g.Router.Stores()
	reports := make([]*wire.ActivityReport, len(stores))
	var queries errgroup.Group
	for index, store := range stores {
		queries.Go(func() (err error) {
			reports[index], err = wire.NewLedgerClient(g.Endpoint.GetNodeConn(store.Name, store.Address, transport.ClassControl)).GetActivity(ctx, &wire.Empty{})
			return err
		})
	}
	if queries.Wait() != nil {
		return
	}
	summaries := activity.Summaries{}
	summaries.Add(reports...)
	for index, version := range versions {
		versions[index].Activity = &api.VersionActivity{}
		if summary := summaries[version.Function]; summary != nil {
			counts := summary.Versions[version.Version]
			versions[index].Activity = &api.VersionActivity{SuccessCount: counts.GetSuccessCount(), FailureCount: counts.GetFailureCount()}
		}
	}
}
