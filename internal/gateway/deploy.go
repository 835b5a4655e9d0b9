package gateway

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/scheduler/placement"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// preseedTimeout bounds the wait for hosts. A version that is not preseeded only starts slower.
const preseedTimeout = placement.PreseedTimeout + time.Second

func (g *Gateway) deploy(w http.ResponseWriter, r *http.Request) (any, error) {
	spec, bundle, err := readDeployRequest(r)
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	// 100 Continue has been sent, so an early response must discard the body as for any other client.
	r.Header.Del("Expect")
	version, err := g.commitVersion(r, func(ctx context.Context) (*wire.BuildResponse, *wire.Version, error) {
		built, err := g.build(ctx, w.Header(), spec, bundle)
		return built, nil, err
	})
	if err == nil { // The repeat of a deploy that has taken effect has read no bundle.
		problem.DiscardBody(w, r)
	}
	return version, err
}

// prepareVersion returns a version to make current. If it also returns a base, that must still be current.
type prepareVersion func(context.Context) (_ *wire.BuildResponse, base *wire.Version, _ error)

func (g *Gateway) commitVersion(r *http.Request, prepare prepareVersion) (description api.Version, err error) {
	ctx := r.Context()
	intent, err := g.catalog.BeginDeploy(ctx, &wire.BeginDeployRequest{Function: r.PathValue("function")})
	if err != nil {
		return description, err
	}
	if intent.DeployedVersion != nil {
		return describeDeploy(intent.DeployedVersion, &wire.BuildResponse{}), nil
	}
	defer func() {
		if err != nil {
			// An open intent delays collection. One that cannot be aborted expires.
			go g.catalog.AbortDeploy(context.WithoutCancel(ctx), intent) //nolint:errcheck // as above
		}
	}()
	built, base, err := prepare(ctx)
	if err != nil {
		return description, err
	}
	version, err := g.catalog.CommitDeploy(ctx, &wire.CommitDeployRequest{IntentId: intent.Id, Version: built.Version, BaseGeneration: base.GetGeneration()})
	if err != nil {
		return description, err
	}
	g.Logger.Info("deployed", "function", version.Function, "version", hex.EncodeToString(version.Manifest))
	return describeDeploy(version, built), nil
}

func describeDeploy(version *wire.Version, built *wire.BuildResponse) api.Version {
	description := describeVersion(version)
	description.NewBytes, description.Report = &built.NewBytes, describeBuildReport(built.GetReport())
	return description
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
	return encodeSpec(r.PathValue("function"), spec), bundlePart{bundle}, err
}

// bundlePart reports a failed read as the client's fault.
type bundlePart struct{ io.Reader }

func (p bundlePart) Read(buffer []byte) (int, error) {
	byteCount, err := p.Reader.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // Read returns the value itself
		err = problem.New(http.StatusBadRequest, "read part %q: %v", api.PartBundle, err)
	}
	return byteCount, err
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
