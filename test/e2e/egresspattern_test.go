package e2e

import (
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// The name is looked up only in the sandbox, and the host connects only to this cluster's loopback address.
func TestEgressPatternsKeepNamesOfTheSnapshotAndExcludeNodes(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	nodes := cluster.ListNodes()
	lastAddress := netip.MustParseAddrPort(nodes[len(nodes)-1].HTTPAddress)
	firstPort, serverPort := int(lastAddress.Port())+1-2*len(nodes), int(lastAddress.Port())+1
	server, err := net.Listen("tcp", fmt.Sprintf("%s:%d", lastAddress.Addr(), serverPort))
	require.NoError(t, err)
	defer server.Close()

	deployment := newPythonDeployment(t, "patterns", `import socket
address = socket.gethostbyname("a.example.com")
def can_connect(host, port):
    with socket.socket() as connection:
        return connection.connect_ex((host, port)) == 0
def handler(event, context):
    can_connect(address, 81)
    return [port for port in range(event["first"], event["last"] + 1) if can_connect(event["host"], port)]`)
	deployment.AllowEgress = []string{"*.example.com:80", fmt.Sprintf("%s:%d-%d", lastAddress.Addr(), firstPort, serverPort)}
	cluster.deploy(t, deployment)
	result := cluster.invoke(t, "patterns", "id", fmt.Sprintf(`{"host": %q, "first": %d, "last": %d}`, lastAddress.Addr(), firstPort, serverPort))
	require.Equal(t, []int{serverPort}, decodeJSON[[]int](t, string(result.Body)))
	log := runCommand(t, cluster.newCommand(t, "logs", "patterns", "id"))
	require.Contains(t, log, "egress to a.example.com:81 was denied")
	require.Contains(t, log, "never allows a node's port")
}
