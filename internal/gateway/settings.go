package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/buildinput"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// update builds the current version's root file system again, with other settings.
func (g *Gateway) update(w http.ResponseWriter, r *http.Request) error {
	var request api.UpdateRequest
	if err := readLimitedJSON(w, r, api.MaxDeploySpecBytes, &request); err != nil {
		return err
	}
	if !request.NeedsInitialization() {
		return g.updateControls(w, r, request)
	}
	function := r.PathValue("function")
	return g.runDeploy(w, r, func(ctx context.Context) (*wire.BuildResponse, *wire.Version, error) {
		base, spec, input, err := g.loadSettings(ctx, function, "")
		if errors.Is(err, buildinput.ErrNoSpec) {
			return nil, nil, problem.New(http.StatusConflict, "%v; deploy function %q once with all its settings", err, function)
		} else if err != nil {
			return nil, nil, err
		}
		if spec, err = request.ApplyTo(spec); err != nil {
			return nil, nil, problem.New(http.StatusBadRequest, "%v", err)
		}
		if err := g.checkCallees(r, spec.AllowInvoke); err != nil {
			return nil, nil, err
		}
		// A chunk that cannot be read is the platform's failure, which the build would report as a bad bundle.
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		bundle, bundleWriter := io.Pipe()
		defer bundle.Close()
		go func() {
			err := input.WriteBundle(ctx, bundleWriter)
			if err != nil {
				cancel(err)
			}
			bundleWriter.CloseWithError(err)
		}()
		built, err := g.build(ctx, encodeSpec(function, spec), bundle)
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return built, base, err
	})
}

// updateControls commits the current snapshot again with other settings. It has to work during an incident, so
// it needs only the stores: no host, no chunk and no place in the deploy queue.
func (g *Gateway) updateControls(w http.ResponseWriter, r *http.Request, request api.UpdateRequest) error {
	return g.commitVersion(w, r, func(ctx context.Context) (*wire.BuildResponse, *wire.Version, error) {
		base, err := callCatalog(ctx, g.Router, wire.CatalogClient.GetVersion, &wire.VersionKey{Function: r.PathValue("function")})
		if err != nil {
			return nil, nil, err
		}
		spec, err := request.ApplyTo(api.DeploySpec{FunctionConfig: describeVersion(base).Config})
		if err != nil {
			return nil, nil, problem.New(http.StatusBadRequest, "%v", err)
		}
		version := proto.CloneOf(base)
		version.Config = encodeSpec(base.Function, spec).Config
		return &wire.BuildResponse{Version: version}, base, nil
	})
}

// loadSettings takes an empty versionID for the current version. With buildinput.ErrNoSpec, spec still has
// the version's FunctionConfig.
func (g *Gateway) loadSettings(ctx context.Context, function, versionID string) (version *wire.Version, spec api.DeploySpec, input *buildinput.Input, err error) {
	key, err := parseVersionKey(function, versionID)
	if err != nil {
		return nil, spec, nil, err
	}
	if version, err = callCatalog(ctx, g.Router, wire.CatalogClient.GetVersion, key); err != nil {
		return nil, spec, nil, err
	}
	spec.FunctionConfig = describeVersion(version).Config
	if input, err = buildinput.Load(ctx, g.chunks, chunk.Hash(version.Manifest)); err == nil {
		spec.Env, spec.WarmupEvents, spec.AcceptSharedRandom = input.Spec.Env, input.Spec.WarmupEvents, input.Spec.AcceptSharedRandom
	}
	return version, spec, input, err
}

// compareSettings compares the version in the parameter from, by default the current one, with the one in the path.
func (g *Gateway) compareSettings(w http.ResponseWriter, r *http.Request) error {
	var diff api.SettingsDiff
	var specs [2]api.DeploySpec
	for index, versionID := range []string{r.URL.Query().Get("from"), r.PathValue("version")} {
		var err error
		if _, specs[index], _, err = g.loadSettings(r.Context(), r.PathValue("function"), versionID); errors.Is(err, buildinput.ErrNoSpec) {
			diff.IsPartial = true
		} else if err != nil {
			return err
		}
	}
	if diff.IsPartial {
		specs = [2]api.DeploySpec{{FunctionConfig: specs[0].FunctionConfig}, {FunctionConfig: specs[1].FunctionConfig}}
	}
	diff.Changes = api.CompareSettings(specs[0], specs[1])
	return writeJSON(w, http.StatusOK, diff)
}
