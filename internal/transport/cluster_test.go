package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestNodesOfDifferentClustersDoNotConnect(t *testing.T) {
	server := transporttest.NewEndpoint(t, "server")
	server.SetClusterID(1)
	transporttest.Start(t, server.Serve)
	for clusterID, expectedCode := range []codes.Code{codes.Unimplemented, codes.Unimplemented, codes.Unavailable} {
		client := transporttest.NewEndpoint(t, "client")
		client.SetClusterID(uint64(clusterID))
		_, err := wire.NewStoreRoutingClient(client.Conn(server.Address(), transport.ClassControl)).Ping(t.Context(), &wire.Empty{})
		require.Equal(t, expectedCode, status.Code(err), "cluster %d: %v", clusterID, err)
		_, err = client.DialFrames(t.Context(), server.Address(), "any")
		require.Equal(t, expectedCode == codes.Unavailable, err != nil, "cluster %d: %v", clusterID, err)
		_, err = client.DialFramesOfAnyCluster(t.Context(), server.Address(), "any")
		require.NoError(t, err)
	}
}
