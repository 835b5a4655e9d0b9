package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestAnotherNodeCannotDropAHostsCaches(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1})
	host, err := c.GetNode("host-0")
	require.NoError(t, err)
	endpoint, _, _ := c.connectAsNode(t)
	conn := endpoint.Conn(getFlagValue(host.Command, "--listen"), transport.ClassControl)
	require.Equal(t, codes.Unimplemented, status.Code(conn.Invoke(newContext(t), "/burst.v1.Host/DropCaches", &wire.Empty{}, &wire.Empty{})))
}
