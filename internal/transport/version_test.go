package transport_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

const earlierVersion, laterVersion = clusterversion.Latest, clusterversion.Latest + 1

func TestAdjacentReleasesConnectUntilTheLaterVersionIsActive(t *testing.T) {
	startEndpoint := func(name string, supportedVersion uint32) *transport.Endpoint {
		endpoint := transporttest.NewEndpoint(t, name, transporttest.WithSupportedVersion(supportedVersion))
		endpoint.RegisterFrames("test", func(*transport.FrameConn) {})
		transporttest.Start(t, endpoint.Serve)
		return endpoint
	}
	dial := func(from, to *transport.Endpoint) error {
		conn, err := from.DialFrames(t.Context(), to.Address(), "test")
		if err == nil {
			conn.Close()
		}
		return err
	}
	earlier, later, uninformed := startEndpoint("earlier", earlierVersion), startEndpoint("later", laterVersion), startEndpoint("uninformed", laterVersion)
	require.NoError(t, dial(earlier, later))
	require.NoError(t, dial(later, earlier))

	later.RaiseClusterVersion(laterVersion)
	later.RaiseClusterVersion(earlierVersion)
	require.EqualValues(t, laterVersion, later.GetClusterVersion())
	require.ErrorIs(t, dial(earlier, later), transport.ErrProtocolMismatch)
	require.ErrorIs(t, dial(later, earlier), transport.ErrProtocolMismatch)
	require.NoError(t, dial(uninformed, later))
	require.NoError(t, dial(later, uninformed))
}

func TestEndpointStopsAtAnUnsupportedVersion(t *testing.T) {
	endpoint := transporttest.NewEndpoint(t, "earlier")
	go endpoint.RaiseClusterVersion(laterVersion)
	require.ErrorContains(t, endpoint.Serve(context.Background()), "has been finalized")
	require.EqualValues(t, clusterversion.Oldest, endpoint.GetClusterVersion())
}
