package transport_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/pki"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

type nameServer struct {
	wire.UnimplementedNodeServer
	name string
}

func (s nameServer) GetNodeInfo(context.Context, *wire.Empty) (*wire.NodeInfo, error) {
	return &wire.NodeInfo{Name: s.name}, nil
}

func startServer(t *testing.T, name string, options ...transporttest.Option) (_ *transport.Endpoint, stop func()) {
	endpoint := transporttest.NewEndpoint(t, name, options...)
	wire.RegisterNodeServer(endpoint, nameServer{name: name})
	return endpoint, transporttest.Start(t, endpoint.Serve)
}

func getName(ctx context.Context, caller *transport.Endpoint, address string, options ...grpc.CallOption) (string, error) {
	info, err := wire.NewNodeClient(caller.Conn(address, transport.ClassControl)).GetNodeInfo(ctx, &wire.Empty{}, options...)
	return info.GetName(), err
}

func TestProbeNeedsNoResolverAfterTheFirstConnection(t *testing.T) {
	const name = "server:7400"
	server, stop := startServer(t, "server")
	aliases := map[string]string{name: server.Address()}
	caller := transporttest.NewEndpoint(t, "caller", func(config *transport.Config) { config.Aliases = aliases })
	require.NoError(t, caller.ProbeConnection(t.Context(), name))
	aliases[name] = "does not resolve"
	require.NoError(t, caller.ProbeConnection(t.Context(), name))
	stop()
	require.Error(t, caller.ProbeConnection(t.Context(), name))
}

func TestConnectionReachesRestartedServer(t *testing.T) {
	caller := transporttest.NewEndpoint(t, "caller")
	// Nothing else binds this loopback address, so the port stays free while the server is stopped.
	server, stop := startServer(t, "first", transporttest.WithAddress("127.99.0.1:0"))
	name, err := getName(t.Context(), caller, server.Address())
	require.NoError(t, err)
	require.Equal(t, "first", name)
	require.False(t, caller.IsConnectionRefused(t.Context(), server.Address()))

	stop()
	require.True(t, caller.IsConnectionRefused(t.Context(), server.Address()))

	startServer(t, "second", transporttest.WithAddress(server.Address()))
	require.Eventually(t, func() bool {
		name, _ := getName(t.Context(), caller, server.Address())
		return name == "second"
	}, time.Minute, 10*time.Millisecond)
}

func TestCertificateOfAnotherAuthorityIsRejected(t *testing.T) {
	directory := t.TempDir()
	authority, err := pki.OpenAuthority(filepath.Join(directory, "authority"))
	require.NoError(t, err)
	require.NoError(t, authority.Issue(directory, "foreign", time.Hour))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(t, err)
	foreign, _ := startServer(t, "foreign", func(config *transport.Config) { config.Credentials = credentials })
	member, _ := startServer(t, "member")

	_, err = getName(t.Context(), foreign, member.Address())
	require.ErrorContains(t, err, "certificate")
	_, err = getName(t.Context(), member, foreign.Address())
	require.ErrorContains(t, err, "certificate")
}

func TestReloadPicksUpRenewedCertificate(t *testing.T) {
	directory := t.TempDir()
	authority, err := pki.OpenAuthority(filepath.Join(directory, "authority"))
	require.NoError(t, err)
	require.NoError(t, authority.Issue(directory, "node", -time.Hour))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(t, err)
	server, _ := startServer(t, "node", func(config *transport.Config) { config.Credentials = credentials })
	_, err = getName(t.Context(), server, server.Address())
	require.ErrorContains(t, err, "expired")

	require.NoError(t, authority.Issue(directory, "node", time.Hour))
	require.NoError(t, credentials.Reload())
	_, err = getName(t.Context(), server, server.Address(), grpc.WaitForReady(true))
	require.NoError(t, err)
}

func TestIsolationIsSilentUntilHealed(t *testing.T) {
	caller := transporttest.NewEndpoint(t, "caller")
	server, _ := startServer(t, "server")
	for _, isolated := range []*transport.Endpoint{caller, server} {
		isolated.SetIsolated(true)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := getName(ctx, caller, server.Address())
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))
		require.False(t, caller.IsConnectionRefused(ctx, server.Address()))
		cancel()

		isolated.SetIsolated(false)
		_, err = getName(t.Context(), caller, server.Address(), grpc.WaitForReady(true))
		require.NoError(t, err)
	}
}
