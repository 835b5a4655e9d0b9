package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"hash"
	"net/http"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// preseedTimeout bounds the wait for hosts. A version that is not preseeded only starts slower.
const preseedTimeout = placement.PreseedTimeout + time.Second

func (g *Gateway) deploy(w http.ResponseWriter, r *http.Request) (any, error) {
	var spec api.DeploySpec
	return g.withUpload(w, r, &spec, spec.Normalize, func(upload upload) (any, error) {
		return g.deployFunction(r.Context(), r.PathValue("function"), spec, upload)
	})
}

// deployFunction is the deploy that every API shares. spec is normalized, and ctx carries the change ID.
func (g *Gateway) deployFunction(ctx context.Context, function string, spec api.DeploySpec, upload upload) (api.Version, error) {
	if spec.Image == "" && upload.part == "" || spec.Image != "" && upload.part == api.PartPackage {
		return api.Version{}, problem.New(http.StatusBadRequest, "a deploy needs either an image or the part %q", api.PartPackage)
	}
	return describeDeploy(g.commitVersion(ctx, function, upload.requestHash, func(ctx context.Context) (preparedVersion, error) {
		endTurn, err := g.deploys.waitForTurn(ctx, function)
		if err != nil {
			return preparedVersion{}, err
		}
		defer endTurn()
		source := &wire.BuildSource{}
		switch upload.part {
		case "":
			source.Pull = g.newPull(spec.Credentials)
		case api.PartPackage:
			runtime, err := g.getRuntime(ctx, spec.Runtime)
			if err != nil {
				return preparedVersion{}, err
			}
			source.BaseManifest = runtime.Manifest
		}
		built, err := g.build(ctx, encodeSpec(function, spec), source, upload.spool)
		if err == nil {
			built.Version.IsStaged = spec.NoPromote
		}
		return preparedVersion{built: built}, err
	}))
}

// newRequestHasher starts the hash that tells a repeat of a deploy or update from another request with its change ID.
func newRequestHasher(settings any) hash.Hash {
	hasher := sha256.New()
	_ = json.NewEncoder(hasher).Encode(settings) // They were decoded from JSON.
	return hasher
}

// preparedVersion is a version to make current.
type preparedVersion struct {
	built *wire.BuildResponse
	// base, if set, must still be current. An empty one stands for a function that does not exist.
	base   *wire.Version
	labels *wire.LabelChange
}

type prepareVersion func(context.Context) (preparedVersion, error)

// commitVersion returns an empty build if an earlier try has deployed the version. function may be the key of a runtime.
func (g *Gateway) commitVersion(ctx context.Context, function string, requestHash []byte, prepare prepareVersion) (*wire.Version, *wire.BuildResponse, error) {
	intent, err := g.catalog.BeginDeploy(ctx, &wire.BeginDeployRequest{Function: function, RequestHash: requestHash})
	if err != nil {
		return nil, nil, err
	}
	if intent.DeployedVersion != nil {
		return intent.DeployedVersion, &wire.BuildResponse{}, nil
	}
	// An open intent delays collection, and a committed one holds a copy of the version. One that cannot be deleted expires.
	defer func() { go g.catalog.AbortDeploy(context.WithoutCancel(ctx), intent) }() //nolint:errcheck // as above
	prepared, err := prepare(ctx)
	if err != nil {
		return nil, nil, err
	}
	built, base := prepared.built, prepared.base
	version, err := g.catalog.CommitDeploy(ctx, &wire.CommitDeployRequest{
		IntentId: intent.Id, Version: built.Version, BaseGeneration: base.GetGeneration(), UploadStores: built.UploadStores,
		IsCreation: base != nil && base.Generation == 0, Labels: prepared.labels,
	})
	if err != nil {
		return nil, nil, err
	}
	g.Logger.Info("deployed", "function", version.Function, "version", hex.EncodeToString(version.Manifest))
	return version, built, nil
}

func describeDeploy(version *wire.Version, built *wire.BuildResponse, err error) (api.Version, error) {
	if err != nil {
		return api.Version{}, err
	}
	description := describeVersion(version)
	description.NewBytes, description.Report = &built.NewBytes, describeBuildReport(built.GetReport())
	return description, nil
}

func (g *Gateway) preseed(ctx context.Context, version *wire.Version) {
	if version.GetConfig().GetNoPreseed() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, preseedTimeout)
	defer cancel()
	request := &wire.PreseedRequest{Version: version}
	var calls sync.WaitGroup
	for _, scheduler := range g.Members.View().Schedulers() {
		calls.Go(func() {
			if _, err := g.getSchedulerClient(scheduler).Preseed(ctx, request); err != nil {
				g.Logger.Warn("preseeding is incomplete", "function", version.Function, "scheduler", scheduler.Name, "error", err)
			}
		})
	}
	calls.Wait()
}

func (g *Gateway) getSchedulerClient(scheduler *wire.Member) wire.SchedulerClient {
	return wire.NewSchedulerClient(g.Endpoint.Conn(scheduler.Address, transport.ClassControl))
}
