package relay

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const hostEpoch = 1

var testRelease = &wire.ReleaseRequest{HostEpoch: hostEpoch}

// fixture is a fake host, the two schedulers of its cell, active one first, and a store's client.
type fixture struct {
	wire.UnimplementedHostServer
	releaseCount atomic.Int32
	host         *transport.Endpoint
	members      *membership.Watcher
	schedulers   []*Server
	client       *Client
}

func (f *fixture) Release(context.Context, *wire.ReleaseRequest) (*wire.ReleaseResponse, error) {
	f.releaseCount.Add(1)
	return &wire.ReleaseResponse{Status: wire.ReleaseStatus_RELEASE_STATUS_RUNNING}, nil
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{host: transporttest.NewEndpoint(t, "host"), members: membership.NewStaticWatcher(nil)}
	wire.RegisterHostServer(f.host, f)
	transporttest.Start(t, f.host.Serve)
	newConfig := func(name string) Config {
		endpoint := transporttest.NewEndpoint(t, name)
		routes, err := router.New(router.Config{Endpoint: endpoint, Seeds: []string{endpoint.Address()}}) // never run
		require.NoError(t, err)
		return Config{Endpoint: endpoint, Router: routes, Members: f.members}
	}
	members := []*wire.Member{{Name: "host", Role: wire.Role_ROLE_HOST, Address: f.host.Address(), Epoch: hostEpoch}}
	servers := map[string]*Server{}
	for index := range uint64(2) {
		name := fmt.Sprint("scheduler-", index)
		server := NewServer(newConfig(name), nil)
		servers[name] = server
		transporttest.Start(t, server.config.Endpoint.Serve, func(ctx context.Context) error { server.Run(ctx); return nil })
		members = append(members, &wire.Member{Name: name, Role: wire.Role_ROLE_SCHEDULER, Address: server.config.Endpoint.Address(), Epoch: hostEpoch + 1 + index})
	}
	f.members.SetView(membership.NewView(members))
	for _, scheduler := range f.members.View().SchedulersFor("") {
		f.schedulers = append(f.schedulers, servers[scheduler.Name])
	}
	f.client = NewClient(newConfig("store"))
	return f
}

// fakeConn is a direct path that ends every call with the result of the function.
type fakeConn struct {
	grpc.ClientConnInterface
	call func(context.Context) error
}

func (c fakeConn) Invoke(ctx context.Context, _ string, _, _ any, _ ...grpc.CallOption) error {
	return c.call(ctx)
}

var (
	workingConn = fakeConn{call: func(context.Context) error { return nil }}
	failingConn = fakeConn{call: func(context.Context) error { return status.Error(codes.Unavailable, "no route") }}
	silentConn  = fakeConn{call: func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }}
)

func TestPathIsHedgedAtOnceUntilItAnswersAgain(t *testing.T) {
	f, target := startFixture(t), path{hostEpoch: hostEpoch}
	_, err := f.client.Release(t.Context(), workingConn, testRelease)
	require.NoError(t, err)
	require.Zero(t, f.releaseCount.Load())

	response, err := f.client.Release(t.Context(), silentConn, testRelease)
	require.NoError(t, err)
	require.Equal(t, wire.ReleaseStatus_RELEASE_STATUS_RUNNING, response.Status)
	require.Zero(t, f.client.getHedgeDelay(target))

	_, err = f.client.Release(t.Context(), workingConn, testRelease)
	require.NoError(t, err)
	require.Equal(t, hedgeDelay, f.client.getHedgeDelay(target))
}

func TestFullRelayRefusesAndTheOtherAnswers(t *testing.T) {
	f := startFixture(t)
	require.True(t, f.schedulers[0].relayedBytes.TryAcquire(maxRelayedBytes))
	_, err := f.client.Release(t.Context(), failingConn, testRelease)
	require.NoError(t, err)

	require.NoError(t, f.schedulers[1].relayedBytes.Acquire(t.Context(), maxRelayedBytes))
	_, err = f.client.Release(t.Context(), failingConn, testRelease)
	require.ErrorContains(t, err, "no route")
	require.ErrorContains(t, err, "bytes in flight")
	require.EqualValues(t, 1, f.releaseCount.Load())
}

func TestSilentRelayDoesNotHoldUpTheOther(t *testing.T) {
	f := startFixture(t)
	f.schedulers[0].config.Endpoint.SetIsolated(true)
	_, err := f.client.Release(t.Context(), failingConn, testRelease)
	require.NoError(t, err)
}

func TestConnectionToADepartedHostIsClosed(t *testing.T) {
	f := startFixture(t)
	conn := f.schedulers[0].hosts.Connect(f.host.Address())
	f.members.SetView(membership.NewView(f.members.View().Schedulers()))
	require.Eventually(t, func() bool { return conn.GetState() == connectivity.Shutdown }, time.Minute, 5*time.Millisecond)
	_, err := f.client.Release(t.Context(), failingConn, testRelease)
	require.ErrorContains(t, err, "no scheduler is known for host epoch 1")
}
