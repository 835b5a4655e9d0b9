package gateway

import (
	"context"
	"errors"
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/buildinput"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) update(w http.ResponseWriter, r *http.Request) (any, error) {
	var request api.UpdateRequest
	reservation := &specReservation{budget: g.specs, account: g.getDeployAccount(r)}
	defer reservation.release()
	if err := reservation.readJSON(w.Header(), r.Body, &request, true); err != nil {
		return nil, err
	}
	return describeDeploy(g.commitVersion(r.Context(), r.PathValue("function"), newRequestHasher(request).Sum(nil), func(ctx context.Context) (preparedVersion, error) {
		base, err := g.catalog.GetVersion(ctx, &wire.VersionKey{Function: r.PathValue("function")})
		if err != nil {
			return preparedVersion{}, err
		}
		if !request.NeedsInitialization() {
			version, err := updateControls(base, request)
			return preparedVersion{built: &wire.BuildResponse{Version: version}, base: base}, err
		}
		leaveQueue, err := g.deploys.admit(reservation.account, w.Header())
		if err != nil {
			return preparedVersion{}, err
		}
		defer leaveQueue()
		built, err := g.rebuild(ctx, base, request)
		return preparedVersion{built: built, base: base}, err
	}))
}

// updateControls returns the snapshot of base with other settings. It has to work during an incident, so it needs
// no host, no chunk and no position in the deploy queue.
func updateControls(base *wire.Version, request api.UpdateRequest) (*wire.Version, error) {
	current := api.DeploySpec{FunctionConfig: describeVersion(base).Config}
	// Stored values of these two are not checked again, because an earlier release accepted more of them.
	current.AllowEgress, current.Schedule = nil, ""
	spec, err := request.ApplyTo(current)
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	spec.AllowEgress = base.GetConfig().GetAllowEgress()
	if _, isScheduleSet := request.Config["schedule"]; !isScheduleSet {
		spec.Schedule = base.GetConfig().GetSchedule()
	}
	version := proto.CloneOf(base)
	version.Config = encodeSpec(base.Function, spec).Config
	return version, nil
}

// rebuild builds the root file system of base again, with other settings.
func (g *Gateway) rebuild(ctx context.Context, base *wire.Version, request api.UpdateRequest) (*wire.BuildResponse, error) {
	endTurn, err := g.deploys.waitForTurn(ctx, base.Function)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	spec, err := g.loadEditableSettings(ctx, base)
	if err != nil {
		return nil, err
	}
	if spec, err = request.ApplyTo(spec); err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	return g.build(ctx, encodeSpec(base.Function, spec), &wire.BuildSource{BaseManifest: base.Manifest}, nil)
}

// loadEditableSettings refuses a version whose settings are not all known.
func (g *Gateway) loadEditableSettings(ctx context.Context, version *wire.Version) (api.DeploySpec, error) {
	spec, err := g.loadSettings(ctx, version)
	if errors.Is(err, buildinput.ErrNoSpec) {
		err = problem.New(http.StatusConflict, "%v; deploy function %q once with all its settings", err, version.Function)
	}
	return spec, err
}

// loadSettings returns the FunctionConfig of version also with buildinput.ErrNoSpec.
func (g *Gateway) loadSettings(ctx context.Context, version *wire.Version) (spec api.DeploySpec, _ error) {
	spec.FunctionConfig = describeVersion(version).Config
	input, err := buildinput.Load(ctx, g.chunks, chunk.Hash(version.Manifest))
	if err == nil {
		spec.Env, spec.WarmupEvents, spec.AcceptSharedRandom = input.Spec.Env, input.Spec.WarmupEvents, input.Spec.AcceptSharedRandom
		spec.Snapshot, spec.PrimeEvents, spec.Annotations = input.Spec.SnapshotMode, input.Spec.PrimeEvents, input.Spec.Annotations
	}
	return spec, err
}

// compareSettings compares the version in the parameter from, by default the current one, with the one in the path.
func (g *Gateway) compareSettings(_ http.ResponseWriter, r *http.Request) (any, error) {
	var diff api.SettingsDiff
	var specs [2]api.DeploySpec
	for index, versionID := range []string{r.URL.Query().Get("from"), r.PathValue("version")} {
		version, err := callOnVersion(r, versionID, g.catalog.GetVersion)
		if err != nil {
			return nil, err
		}
		if specs[index], err = g.loadSettings(r.Context(), version); errors.Is(err, buildinput.ErrNoSpec) {
			diff.IsPartial = true
		} else if err != nil {
			return nil, err
		}
	}
	if diff.IsPartial {
		specs = [2]api.DeploySpec{{FunctionConfig: specs[0].FunctionConfig}, {FunctionConfig: specs[1].FunctionConfig}}
	}
	diff.Changes = api.CompareSettings(specs[0], specs[1])
	return diff, nil
}
