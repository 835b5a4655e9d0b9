package e2e

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// Each sandbox connects to an echo server and draws an ID during its initialization. The server withholds its greeting
// until each host has been killed, so the kills interrupt initializations.
func TestHostCrashDuringInitializationsCostsNoAnswer(t *testing.T) {
	t.Parallel()
	const invocationCount = 24
	for _, mode := range []string{api.SnapshotEarly, api.SnapshotExec} {
		t.Run(mode, func(t *testing.T) {
			cluster := startCluster(t, localcluster.Options{Hosts: 2})
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			var isDeployed atomic.Bool
			var waitingCount atomic.Int32
			killed := make(chan struct{})
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go func() {
						defer conn.Close()
						if isDeployed.Load() {
							waitingCount.Add(1)
							<-killed
						}
						_, _ = io.WriteString(conn, "+")
						_, _ = io.Copy(conn, conn)
					}()
				}
			}()
			deployment := newPythonDeployment(t, "echo", `import os, socket
connection = socket.create_connection(os.environ["SERVER"].split(":"))
connection.recv(1)
SANDBOX_ID = os.urandom(16).hex()
def handler(event, context):
    connection.sendall(context.aws_request_id.encode() + b"\n")
    return [connection.makefile().readline().strip(), SANDBOX_ID]`)
			deployment.Env, deployment.AllowEgress = map[string]string{"SERVER": listener.Addr().String()}, []string{listener.Addr().String()}
			deployment.Snapshot, deployment.NoReuse, deployment.NoPreseed, deployment.TimeoutMs = mode, true, true, uint32(api.MaxTimeout.Milliseconds())
			cluster.deploy(t, deployment)
			isDeployed.Store(true)

			for index := range invocationCount {
				_, err := cluster.client.Enqueue(newContext(t), client.Request{Function: "echo", ID: fmt.Sprint("order-", index), Event: []byte("{}")})
				require.NoError(t, err)
			}
			require.Eventually(t, func() bool { return waitingCount.Load() >= invocationCount }, waitTimeout, pollInterval)
			for _, host := range cluster.NodeNames("host") {
				require.NoError(t, cluster.Kill(t.Context(), host))
				require.NoError(t, cluster.Restart(t.Context(), host))
			}
			close(killed)

			sandboxIDs := map[string]bool{}
			for index := range invocationCount {
				result := cluster.invoke(t, "echo", fmt.Sprint("order-", index), "{}")
				require.Empty(t, result.FunctionError, "%s", result.Body)
				answer := decodeJSON[[2]string](t, string(result.Body))
				require.Equal(t, result.ID, answer[0])
				sandboxIDs[answer[1]] = true
			}
			require.Len(t, sandboxIDs, invocationCount)
		})
	}
}
