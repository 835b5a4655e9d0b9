package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxBuilderCount bounds the hosts that one deploy request asks.
	maxBuilderCount = 8
	// maxStartedBuildCount bounds those that initialize the function, which has side effects and may be what fails them.
	maxStartedBuildCount = 2
	// hostWaitTimeout lets the hosts of a cluster that restarts register.
	hostWaitTimeout, hostPollInterval = 5 * time.Second, 100 * time.Millisecond
	bundlePieceBytes                  = 256 << 10
	// builderConnectTimeout passes over a live host that this gateway cannot reach.
	builderConnectTimeout = 5 * time.Second
)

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
	exposesExtraFeatures := func(host *wire.Member) bool { return host.CpuFeatures != sharedFeatures && !host.CanHideCpuFeatures }
	if baselineHosts := slices.DeleteFunc(slices.Clone(hosts), exposesExtraFeatures); len(baselineHosts) > 0 {
		hosts = baselineHosts
	}
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts, sharedFeatures, nil
}

// build returns a version that hosts have preseeded. bundle is nil if source has the whole root file system.
func (g *Gateway) build(ctx context.Context, spec *wire.BuildSpec, source *wire.BuildSource, bundle *spool) (*wire.BuildResponse, error) {
	builders, features, err := chooseBuilders(g.Members.View())
	for deadline := time.Now().Add(hostWaitTimeout); err != nil && time.Now().Before(deadline) && clock.Sleep(ctx, hostPollInterval); {
		builders, features, err = chooseBuilders(g.Members.View())
	}
	g.lastBuilders.moveToFront(spec.Function, builders)
	builders, spec.CpuFeatures = builders[:min(len(builders), maxBuilderCount)], features
	for startedCount := 0; len(builders) > 0 && startedCount < maxStartedBuildCount; builders = builders[1:] {
		var built *wire.BuildResponse
		built, err = g.buildOnHost(ctx, builders[0], &wire.BuildRequest{Part: &wire.BuildRequest_Spec{Spec: spec}, Source: source}, bundle.newReader())
		switch _, isBundleError := errors.AsType[*api.Problem](err); {
		case err == nil:
			g.lastBuilders.recordSuccess(spec.Function, builders[0])
			g.preseed(ctx, built.Version)
			return built, nil
		case isBundleError || status.Code(err) == codes.InvalidArgument || ctx.Err() != nil:
			return nil, err
		case !errors.Is(err, errBuildDeclined):
			g.Logger.Warn("a builder has failed", "function", spec.Function, "host", builders[0].Name, "error", err)
			startedCount++
		}
	}
	return nil, err
}

func (g *Gateway) buildOnHost(ctx context.Context, builder *wire.Member, first *wire.BuildRequest, source io.Reader) (*wire.BuildResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go g.Members.Follow(ctx, func(view *membership.View) {
		if view.IsEpochEnded(builder.Epoch) {
			cancel()
		}
	})
	response, err := g.streamBundle(ctx, wire.NewHostClient(g.Endpoint.Conn(builder.Address, transport.ClassBulk)), first, source)
	if status.Code(err) == codes.Canceled {
		return nil, fmt.Errorf("host %s failed while it built the snapshot", builder.Name)
	}
	return response, err
}

func (g *Gateway) streamBundle(ctx context.Context, host wire.HostClient, first *wire.BuildRequest, source io.Reader) (*wire.BuildResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connectTimer := time.AfterFunc(builderConnectTimeout, cancel)
	stream, err := host.Build(ctx, grpc.WaitForReady(true))
	if !connectTimer.Stop() {
		return nil, fmt.Errorf("%w: no connection after %s", errBuildDeclined, builderConnectTimeout)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %v", errBuildDeclined, status.Convert(err).Message())
	}
	// After a failed Send, CloseAndRecv returns the host's reason.
	sendErr := stream.Send(first)
	if header, _ := stream.Header(); header == nil {
		_, err := stream.CloseAndRecv()
		return nil, fmt.Errorf("%w: %v", errBuildDeclined, status.Convert(err).Message())
	}
	for sendErr == nil {
		piece, err := io.ReadAll(io.LimitReader(source, bundlePieceBytes))
		if err != nil {
			return nil, problem.From(err)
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
