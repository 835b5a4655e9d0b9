package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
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
	// maxBuilderCount bounds the hosts that one deploy request asks.
	maxBuilderCount  = 8
	bundlePieceBytes = 256 << 10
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
	// A failed read of the bundle cancels the request, and names the cause better than that.
	if _, isBundleError := errors.AsType[*api.Problem](err); err != nil && !isBundleError && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return response, err
}

func (g *Gateway) streamBundle(ctx context.Context, host wire.HostClient, spec *wire.BuildSpec, bundle io.Reader) (*wire.BuildResponse, error) {
	streamCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	connectTimer := time.AfterFunc(builderConnectTimeout, cancel)
	stream, err := host.Build(streamCtx, grpc.WaitForReady(true))
	if !connectTimer.Stop() {
		return nil, fmt.Errorf("%w: no connection after %s", errBuildDeclined, builderConnectTimeout)
	}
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
