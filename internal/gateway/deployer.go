package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/buildinput"
	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

const renameRemedy = "Each update must initialize by itself. If this release renames the handler, first update the code to a package that has " +
	"both the old handler and the new one, or change both at once with `burst deploy --handler`."

// unverifiedAccount shares the deploy queue's positions among all uploads whose signature cannot be checked yet.
const unverifiedAccount = "the Lambda API's unverified requests"

// deployer is the lambdaapi.Deployer.
type deployer struct {
	*Gateway
	// recorded holds the Env and the Annotations of each manifest. They never change, and a read of them loads the version's whole file tree from the origin.
	recorded *lru.Cache[string, api.DeploySpec]
}

// maxRecordedSpecCount takes about 64 MiB if every environment has api.MaxEnvBytes.
const maxRecordedSpecCount = 1024

func newDeployer(g *Gateway) deployer {
	recorded, _ := lru.New[string, api.DeploySpec](maxRecordedSpecCount) // The size is positive.
	return deployer{g, recorded}
}

// signedCaller is in the context of a request that has no bearer token and no change ID.
type signedCaller struct {
	grant  auth.Grant
	getKey lambdaapi.KeyFunc
}

type signedCallerKey struct{}

func (d deployer) RunChange(w http.ResponseWriter, r *http.Request, grant auth.Grant, getKey lambdaapi.KeyFunc, apply func(context.Context) error) error {
	r = r.Clone(context.WithValue(r.Context(), signedCallerKey{}, signedCaller{grant, getKey}))
	r.Body = http.NoBody
	r.Header.Del(api.HeaderChangeID) // A signature need not cover it.
	return d.withChangeID(func(_ http.ResponseWriter, r *http.Request) error { return apply(r.Context()) })(w, r)
}

func (d deployer) EditFunction(ctx context.Context, function string, requestHash []byte, plan lambdaapi.Plan) (*wire.EditOutcome, error) {
	for {
		edit, base, cause := d.planEdit(ctx, function, plan)
		code, isRefusal := getRefusalCode(cause)
		if cause != nil && !isRefusal {
			return nil, cause
		}
		edit.Function, edit.RequestHash = function, requestHash
		if d.Endpoint.GetClusterVersion() < clusterversion.V8 {
			return d.commitPartsSingly(ctx, edit, base, cause)
		}
		sent := edit
		if isRefusal { // The catalog returns the answer of an earlier try instead, whatever has happened since.
			sent = &wire.FunctionEdit{Function: function, RequestHash: requestHash, Refusal: &wire.Refusal{Code: uint32(code)}}
		}
		outcome, err := d.catalog.EditFunction(ctx, sent)
		if status.Code(err) == codes.InvalidArgument { // An earlier try may have preceded the finalization of an upgrade.
			if saved, _ := d.readChange(ctx); saved.GetIsApplied() && !saved.IsEdit {
				return d.commitPartsSingly(ctx, edit, base, cause)
			}
		}
		if savedCode, _ := getRefusalCode(err); isRefusal && savedCode == code {
			return nil, cause
		} else if !outcome.GetIsStale() {
			return outcome, err
		}
	}
}

// planEdit returns the edit that plan derives from the function's present state, and the current version. The edit is never nil.
func (d deployer) planEdit(ctx context.Context, function string, plan lambdaapi.Plan) (*wire.FunctionEdit, *wire.Version, error) {
	list, err := d.catalog.ListVersions(ctx, &wire.VersionKey{Function: function})
	if err != nil {
		return &wire.FunctionEdit{}, nil, err
	}
	planned, cause := plan(list)
	edit := &wire.FunctionEdit{Revision: list.Revision, Routing: planned.Routing, Labels: planned.Labels, Answer: planned.Answer}
	if planned.Controls != nil {
		version, err := updateControls(list.Versions[0], api.UpdateRequest{Config: planned.Controls})
		edit.Config, cause = version.GetConfig(), cmp.Or(cause, err)
	}
	return edit, list.Versions[0], cause
}

func (d deployer) BuildVersion(ctx context.Context, header http.Header, build lambdaapi.Build) (*wire.EditOutcome, error) {
	commitsLabels := d.Endpoint.GetClusterVersion() >= clusterversion.V8
	getLabels := func(version *wire.Version) *wire.LabelChange {
		if build.IsPublished {
			return &wire.LabelChange{Function: build.Function, Set: build.Labels, PublishedManifest: version.Manifest}
		} else if len(build.Labels) > 0 {
			return &wire.LabelChange{Function: build.Function, Set: build.Labels}
		}
		return nil
	}
	version, _, err := d.commitVersion(ctx, build.Function, build.RequestHash, func(ctx context.Context) (preparedVersion, error) {
		prepared, err := d.prepareBuild(ctx, header, build)
		if err == nil && commitsLabels {
			prepared.labels = getLabels(prepared.built.Version)
		}
		return prepared, err
	})
	if err != nil || getLabels(version) == nil || commitsLabels && !build.IsPublished {
		return &wire.EditOutcome{Version: version}, err
	}
	saved, err := d.readChange(ctx)
	if err != nil || saved.PublishedNumber != 0 {
		return &wire.EditOutcome{Version: version, PublishedNumber: saved.GetPublishedNumber()}, err
	}
	return d.commitLabelsSingly(ctx, version, getLabels(version))
}

// readChange returns the state of the change of RunChange.
func (d deployer) readChange(ctx context.Context) (*wire.Change, error) {
	return d.catalog.BeginChange(ctx, &wire.Change{Id: change.GetOutgoingID(ctx), TokenId: ctx.Value(signedCallerKey{}).(signedCaller).grant.GetTokenID()})
}

func (d deployer) prepareBuild(ctx context.Context, header http.Header, build lambdaapi.Build) (prepared preparedVersion, err error) {
	prepared.base, err = d.catalog.GetVersion(ctx, &wire.VersionKey{Function: build.Function})
	switch {
	case build.IsCreation && status.Code(err) == codes.NotFound:
		prepared.base = &wire.Version{}
	case err != nil:
		return prepared, err
	case build.IsCreation:
		return prepared, problem.New(http.StatusConflict, "function %q already exists", build.Function)
	case build.Generation != 0 && build.Generation != prepared.base.Generation:
		return prepared, problem.New(http.StatusPreconditionFailed, "RevisionId is %d, not %d", prepared.base.Generation, build.Generation)
	}
	leaveQueue, err := d.deploys.admit("function "+build.Function, header)
	if err != nil {
		return prepared, err
	}
	defer leaveQueue()
	prepared.built, err = d.buildEdit(ctx, prepared.base, build)
	return prepared, err
}

func (d deployer) buildEdit(ctx context.Context, base *wire.Version, edit lambdaapi.Build) (*wire.BuildResponse, error) {
	endTurn, err := d.deploys.waitForTurn(ctx, edit.Function)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	var spec api.DeploySpec
	if !edit.IsCreation {
		if spec, err = d.loadEditableSettings(ctx, base); err != nil {
			return nil, err
		}
	}
	previousRuntime, previousHandler, annotations := spec.Runtime, spec.Handler, map[string]string{}
	maps.Copy(annotations, spec.Annotations)
	spec.Annotations = annotations
	if err := edit.Apply(&spec); err != nil {
		return nil, err
	}
	if err := spec.Normalize(); err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	source := &wire.BuildSource{}
	zip, hasZip := edit.Zip.(*spool)
	switch {
	case edit.PullsImage:
		source.Pull = d.newPull(api.RegistryCredentials{})
	case spec.Image != "" || !hasZip && spec.Runtime == previousRuntime:
		source.BaseManifest = base.Manifest
	default:
		runtime, err := d.getRuntime(ctx, spec.Runtime)
		if err != nil {
			return nil, err
		}
		if source.BaseManifest = runtime.Manifest; !hasZip {
			source.PackageManifest = base.Manifest
		}
	}
	built, err := d.build(ctx, encodeSpec(edit.Function, spec), source, zip)
	if isReplacement := spec.Handler != previousHandler || hasZip; isReplacement && !edit.IsCreation && status.Code(err) == codes.InvalidArgument {
		err = problem.New(http.StatusBadRequest, "%s\n%s", status.Convert(err).Message(), renameRemedy)
	}
	return built, err
}

func (d deployer) ReadSettings(ctx context.Context, version *wire.Version) (api.DeploySpec, error) {
	spec, isKnown := d.recorded.Get(string(version.Manifest))
	if !isKnown {
		loaded, err := d.loadSettings(ctx, version)
		if err != nil && !errors.Is(err, buildinput.ErrNoSpec) {
			return spec, err
		}
		spec = api.DeploySpec{Env: loaded.Env, Annotations: loaded.Annotations}
		d.recorded.Add(string(version.Manifest), spec)
	}
	spec.FunctionConfig = describeVersion(version).Config
	return spec, nil
}

func (d deployer) SpoolBody(w http.ResponseWriter, body io.Reader) (lambdaapi.Spool, error) {
	leaveQueue, err := d.deploys.admit(unverifiedAccount, w.Header())
	if err != nil {
		return nil, err
	}
	defer leaveQueue()
	return d.spools.create(w.Header(), func(file io.Writer) error {
		_, err := io.Copy(file, &uploadBody{ReadCloser: io.NopCloser(body), controller: http.NewResponseController(w), timeout: uploadIdleTimeout})
		return err
	})
}

func (d deployer) PreseedVersion(ctx context.Context, version *wire.Version) { d.preseed(ctx, version) }

// NewReader implements lambdaapi.Spool.
func (s *spool) NewReader() io.Reader { return s.newReader() }

// GetByteCount implements lambdaapi.Spool.
func (s *spool) GetByteCount() int64 { return s.byteCount }

// Close implements lambdaapi.Spool.
func (s *spool) Close() { s.close() }
