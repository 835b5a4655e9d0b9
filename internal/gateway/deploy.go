package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	bundlePieceBytes = 256 << 10
	// preseedTimeout bounds the wait for hosts. A version that is not preseeded only starts slower.
	preseedTimeout = 3 * time.Second
)

func (g *Gateway) deploy(w http.ResponseWriter, r *http.Request) error {
	spec, bundle, err := readDeployRequest(r)
	if err != nil {
		return problem.New(http.StatusBadRequest, "%v", err)
	}
	ctx := r.Context()
	release, err := g.deploys.acquire(ctx, w.Header())
	if err != nil {
		return err
	}
	defer release()
	intent, err := callCatalog(ctx, g.Router, wire.CatalogClient.BeginDeploy, &wire.BeginDeployRequest{Function: spec.Function})
	if err != nil {
		return err
	}
	built, err := g.build(ctx, spec, bundle)
	if err != nil {
		// An intent that cannot be aborted expires.
		go callCatalog(context.WithoutCancel(ctx), g.Router, wire.CatalogClient.AbortDeploy, intent) //nolint:errcheck // as above
		return err
	}
	if !spec.Config.NoPreseed {
		g.preseed(ctx, built.Version)
	}
	version, err := callCatalog(ctx, g.Router, wire.CatalogClient.CommitDeploy, &wire.CommitDeployRequest{IntentId: intent.Id, Version: built.Version})
	if err != nil {
		return err
	}
	description := describeVersion(version)
	description.NewBytes = &built.NewBytes
	g.Logger.Info("deployed", "function", description.Function, "version", description.Version)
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
	return &wire.BuildSpec{
		Function: r.PathValue("function"), Env: spec.Env, WarmupEvents: spec.WarmupEvents,
		Config: &wire.FunctionConfig{
			Runtime: spec.Runtime, Handler: spec.Handler, MemoryMb: spec.MemoryMB, TimeoutMs: spec.TimeoutMs,
			MaxConcurrency: spec.MaxConcurrency, AllowEgress: spec.AllowEgress, NoReuse: spec.NoReuse, NoPreseed: spec.NoPreseed,
		},
	}, bundle, err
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

// maxBuilderCount bounds the hosts that one deploy request asks.
const maxBuilderCount = 8

// errBuildDeclined reports a host that ended a build before any of the bundle was read.
var errBuildDeclined = errors.New("host declined the build")

// chooseBuilders returns hosts in random order, and the CPU features that all hosts share. It prefers
// hosts that can show a function only those.
func chooseBuilders(view *membership.View) (builders []*wire.Member, sharedFeatures uint64, err error) {
	hosts := slices.DeleteFunc(slices.Clone(view.Hosts()), (*wire.Member).GetDraining)
	if len(hosts) == 0 {
		return nil, 0, errors.New("no host is available to build the snapshot")
	}
	sharedFeatures = math.MaxUint64
	for _, host := range hosts {
		sharedFeatures &= host.CpuFeatures
	}
	showsMore := func(host *wire.Member) bool { return host.CpuFeatures != sharedFeatures && !host.CanHideCpuFeatures }
	if baselineHosts := slices.DeleteFunc(slices.Clone(hosts), showsMore); len(baselineHosts) > 0 {
		hosts = baselineHosts
	}
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts[:min(len(hosts), maxBuilderCount)], sharedFeatures, nil
}

func (g *Gateway) build(ctx context.Context, spec *wire.BuildSpec, bundle io.Reader) (response *wire.BuildResponse, err error) {
	builders, features, err := chooseBuilders(g.Members.View())
	if err != nil {
		return nil, err
	}
	spec.CpuFeatures = features
	for _, builder := range builders {
		if response, err = g.buildOnHost(ctx, builder, spec, bundle); !errors.Is(err, errBuildDeclined) {
			break
		}
	}
	return response, err
}

func (g *Gateway) buildOnHost(ctx context.Context, builder *wire.Member, spec *wire.BuildSpec, bundle io.Reader) (*wire.BuildResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go g.Members.Follow(ctx, func(view *membership.View) {
		if view.IsEpochEnded(builder.Epoch) {
			cancel(fmt.Errorf("host %s failed while it built the snapshot", builder.Name))
		}
	})

	host := wire.NewHostClient(g.Endpoint.Conn(builder.Address, transport.ClassBulk))
	response, err := g.streamBundle(ctx, host, spec, bundle)
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return response, err
}

func (g *Gateway) streamBundle(ctx context.Context, host wire.HostClient, spec *wire.BuildSpec, bundle io.Reader) (*wire.BuildResponse, error) {
	stream, err := host.Build(ctx, grpc.WaitForReady(true))
	if err != nil {
		return nil, err
	}
	// After a failed Send, CloseAndRecv returns the host's reason.
	sendErr := stream.Send(&wire.BuildRequest{Part: &wire.BuildRequest_Spec{Spec: spec}})
	if header, _ := stream.Header(); header == nil {
		_, err := stream.CloseAndRecv()
		return nil, fmt.Errorf("%w: %v", errBuildDeclined, status.Convert(err).Message())
	}
	for sendErr == nil {
		piece, err := io.ReadAll(io.LimitReader(bundle, bundlePieceBytes))
		if err != nil {
			return nil, problem.New(http.StatusBadRequest, "read part %q: %v", api.PartBundle, err)
		}
		if len(piece) == 0 {
			break
		}
		if err := g.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(piece)); err != nil {
			return nil, err
		}
		sendErr = stream.Send(&wire.BuildRequest{Part: &wire.BuildRequest_Bundle{Bundle: piece}})
	}
	return stream.CloseAndRecv()
}

func (g *Gateway) preseed(ctx context.Context, version *wire.Version) {
	ctx, cancel := context.WithTimeout(ctx, preseedTimeout)
	defer cancel()
	// A first deploy has no previous version.
	previous, _ := callCatalog(ctx, g.Router, wire.CatalogClient.GetVersion, &wire.VersionKey{Function: version.Function})
	request := &wire.PreseedRequest{Version: version, PreviousManifest: previous.GetManifest()}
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
