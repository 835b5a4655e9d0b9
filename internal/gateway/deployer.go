package gateway

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/buildinput"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// unverifiedAccount shares the deploy queue's positions among all uploads whose signature cannot be checked yet.
const unverifiedAccount = "the Lambda API's unverified requests"

// deployer is the lambdaapi.Deployer.
type deployer struct{ *Gateway }

// signedCaller is in the context of a request that has no bearer token and no change ID.
type signedCaller struct {
	grant      auth.Grant
	requestKey []byte
}

type signedCallerKey struct{}

func (d deployer) RunChange(w http.ResponseWriter, r *http.Request, grant auth.Grant, key []byte, apply func(context.Context) error) error {
	r = r.Clone(context.WithValue(r.Context(), signedCallerKey{}, signedCaller{grant, key}))
	r.Body = http.NoBody
	r.Header.Del(api.HeaderChangeID) // One request may make several changes.
	return d.withChangeID(func(_ http.ResponseWriter, r *http.Request) error { return apply(r.Context()) })(w, r)
}

func (d deployer) EditFunction(ctx context.Context, header http.Header, edit lambdaapi.Edit) (*wire.Version, error) {
	version, _, err := d.commitVersion(ctx, edit.Function, edit.RequestHash, func(ctx context.Context) (*wire.BuildResponse, *wire.Version, error) {
		base, err := d.catalog.GetVersion(ctx, &wire.VersionKey{Function: edit.Function})
		switch {
		case edit.IsCreation && status.Code(err) == codes.NotFound:
			base = &wire.Version{}
		case err != nil:
			return nil, nil, err
		case edit.IsCreation:
			return nil, nil, problem.New(http.StatusConflict, "function %q already exists", edit.Function)
		case edit.Generation != 0 && edit.Generation != base.Generation:
			return nil, nil, problem.New(http.StatusPreconditionFailed, "RevisionId is %d, not %d", base.Generation, edit.Generation)
		case edit.Controls != nil:
			version, err := updateControls(base, api.UpdateRequest{Config: edit.Controls})
			return &wire.BuildResponse{Version: version}, base, err
		}
		leaveQueue, err := d.deploys.admit("function "+edit.Function, header)
		if err != nil {
			return nil, nil, err
		}
		defer leaveQueue()
		built, err := d.buildEdit(ctx, base, edit)
		return built, base, err
	})
	return version, err
}

func (d deployer) buildEdit(ctx context.Context, base *wire.Version, edit lambdaapi.Edit) (*wire.BuildResponse, error) {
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
	previousRuntime, annotations := spec.Runtime, map[string]string{}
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
	return d.build(ctx, encodeSpec(edit.Function, spec), source, zip)
}

func (d deployer) ReadSettings(ctx context.Context, version *wire.Version) (api.DeploySpec, error) {
	spec, err := d.loadSettings(ctx, version)
	if errors.Is(err, buildinput.ErrNoSpec) {
		return spec, nil
	}
	return spec, err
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
