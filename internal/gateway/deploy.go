package gateway

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/auth"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/scheduler/placement"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// preseedTimeout bounds the wait for hosts. A version that is not preseeded only starts slower.
const preseedTimeout = placement.PreseedTimeout + time.Second

func (g *Gateway) deploy(w http.ResponseWriter, r *http.Request) error {
	spec, bundle, err := readDeployRequest(r)
	if err != nil {
		return problem.New(http.StatusBadRequest, "%v", err)
	}
	// 100 Continue has been sent, so an early response must discard the body as for any other client.
	r.Header.Del("Expect")
	if err := g.checkCallees(r, spec.Config.AllowInvoke); err != nil {
		return err
	}
	return g.runDeploy(w, r, func(ctx context.Context) (*wire.BuildResponse, *wire.Version, error) {
		built, err := g.build(ctx, spec, bundle)
		return built, nil, err
	})
}

// checkCallees keeps a scoped token from reaching other functions through one that it deploys. It may keep the
// callees of the current version.
func (g *Gateway) checkCallees(r *http.Request, callees []string) error {
	grant, err := g.Tokens.GetBearerGrant(r)
	foreign := slices.DeleteFunc(slices.Clone(callees), func(callee string) bool { return grant.Check(auth.Deploy, callee) == nil })
	if err != nil || len(foreign) == 0 {
		return err
	}
	current, err := callCatalog(r.Context(), g.Router, wire.CatalogClient.GetVersion, &wire.VersionKey{Function: r.PathValue("function")})
	if err != nil && status.Code(err) != codes.NotFound {
		return err
	}
	for _, callee := range foreign {
		if !slices.Contains(current.GetConfig().GetAllowInvoke(), callee) {
			return problem.New(http.StatusForbidden, "this token is not valid for function %q, so it cannot allow calls to it", callee)
		}
	}
	return nil
}

// prepareVersion returns a version to make current. If it also returns a base, that must still be current.
type prepareVersion func(context.Context) (_ *wire.BuildResponse, base *wire.Version, _ error)

// runDeploy is commitVersion for a version that a host builds.
func (g *Gateway) runDeploy(w http.ResponseWriter, r *http.Request, build prepareVersion) error {
	release, err := g.deploys.acquire(r.Context(), w.Header())
	if err != nil {
		return err
	}
	defer release()
	return g.commitVersion(w, r, func(ctx context.Context) (*wire.BuildResponse, *wire.Version, error) {
		built, base, err := build(ctx)
		if err == nil && !built.Version.GetConfig().GetNoPreseed() {
			g.preseed(ctx, built.Version)
		}
		return built, base, err
	})
}

func (g *Gateway) commitVersion(w http.ResponseWriter, r *http.Request, prepare prepareVersion) (err error) {
	ctx := r.Context()
	intent, err := callCatalog(ctx, g.Router, wire.CatalogClient.BeginDeploy, &wire.BeginDeployRequest{Function: r.PathValue("function")})
	if err != nil {
		return err
	}
	if intent.DeployedVersion != nil {
		problem.DiscardBody(w, r)
		return writeDeployed(w, intent.DeployedVersion, &wire.BuildResponse{})
	}
	defer func() {
		if err != nil {
			// An open intent delays collection. One that cannot be aborted expires.
			go callCatalog(context.WithoutCancel(ctx), g.Router, wire.CatalogClient.AbortDeploy, intent) //nolint:errcheck // as above
		}
	}()
	built, base, err := prepare(ctx)
	if err != nil {
		return err
	}
	commit := &wire.CommitDeployRequest{IntentId: intent.Id, Version: built.Version, BaseGeneration: base.GetGeneration()}
	version, err := callCatalog(ctx, g.Router, wire.CatalogClient.CommitDeploy, commit)
	if err != nil {
		return err
	}
	g.Logger.Info("deployed", "function", version.Function, "version", hex.EncodeToString(version.Manifest))
	return writeDeployed(w, version, built)
}

func writeDeployed(w http.ResponseWriter, version *wire.Version, built *wire.BuildResponse) error {
	description := describeVersion(version)
	description.NewBytes, description.Report = &built.NewBytes, describeBuildReport(built.GetReport())
	return writeJSON(w, http.StatusCreated, description)
}

func readDeployRequest(r *http.Request) (_ *wire.BuildSpec, bundle io.Reader, _ error) {
	parts, err := r.MultipartReader()
	if err != nil {
		return nil, nil, err
	}
	specPart, err := readNextPart(parts, api.PartSpec)
	if err != nil {
		return nil, nil, err
	}
	var spec api.DeploySpec
	if err := json.NewDecoder(io.LimitReader(specPart, api.MaxDeploySpecBytes)).Decode(&spec); err != nil {
		return nil, nil, fmt.Errorf("parse part %q as JSON of at most %d bytes: %w", api.PartSpec, api.MaxDeploySpecBytes, err)
	}
	if err := spec.Normalize(); err != nil {
		return nil, nil, err
	}
	bundle, err = readNextPart(parts, api.PartBundle)
	return encodeSpec(r.PathValue("function"), spec), bundle, err
}

func readNextPart(parts *multipart.Reader, expectedName string) (io.Reader, error) {
	part, err := parts.NextPart()
	if err != nil {
		return nil, fmt.Errorf("read part %q: %w", expectedName, err)
	}
	if part.FormName() != expectedName {
		return nil, fmt.Errorf("expected part %q, got %.80q", expectedName, part.FormName())
	}
	return part, nil
}

func (g *Gateway) preseed(ctx context.Context, version *wire.Version) {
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
