package e2e

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// writerSource writes to its server from a thread of every copy. Its handler sleeps for event seconds.
const writerSource = `
import os, socket, threading, time
from snapshot_restore_py import register_after_restore
def write(connection):
    while True:
        connection.send(b".")
        time.sleep(0.005)
@register_after_restore
def connect():
    threading.Thread(target=write, args=(socket.create_connection(os.environ["SERVER"].split(":")),), daemon=True).start()
def handler(event, context):
    time.sleep(event)
    return "done"
`

// countingServer counts its open connections and the bytes that they have carried.
type countingServer struct {
	address                    string
	connectionCount, byteCount atomic.Int64
}

func (s *countingServer) Write(data []byte) (int, error) {
	s.byteCount.Add(int64(len(data)))
	return len(data), nil
}

func startCountingServer(t *testing.T) *countingServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	server := &countingServer{address: listener.Addr().String()}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			server.connectionCount.Add(1)
			go func() {
				_, _ = io.Copy(server, conn)
				conn.Close()
				server.connectionCount.Add(-1)
			}()
		}
	}()
	return server
}

func (s *countingServer) waitForConnections(t *testing.T, expectedCount int64) {
	t.Helper()
	require.Eventually(t, func() bool { return s.connectionCount.Load() == expectedCount }, waitTimeout, pollInterval)
}

func (s *countingServer) waitForSilence(t *testing.T) {
	t.Helper()
	previousCount := int64(-1)
	require.Eventually(t, func() bool {
		count := s.byteCount.Load()
		defer func() { previousCount = count }()
		return count == previousCount
	}, waitTimeout, time.Second)
}

// deployWriter deploys a new version of the function "writer", with a server of its own.
func (c *testCluster) deployWriter(t *testing.T) *countingServer {
	server, deployment := startCountingServer(t), newPythonDeployment(t, "writer", writerSource)
	deployment.Env, deployment.AllowEgress = map[string]string{"SERVER": server.address}, []string{server.address}
	c.deploy(t, deployment)
	server.waitForConnections(t, 0)
	return server
}

func TestIdleAndPrewarmedSandboxesAreFrozen(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	server := cluster.deployWriter(t)
	runCommand(t, cluster.newCommand(t, "prewarm", "writer", "--concurrency", "2"))
	for range 2 {
		server.waitForConnections(t, 2)
		server.waitForSilence(t)
		frozenCount := server.byteCount.Load()
		require.Equal(t, `"done"`, string(cluster.invoke(t, "writer", "", "0.2").Body))
		require.Eventually(t, func() bool { return server.byteCount.Load() > frozenCount }, waitTimeout, pollInterval)
	}
	server.waitForSilence(t)
}

func TestSandboxesOfReplacedAndDeletedVersionsEnd(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	replaced := cluster.deployWriter(t)
	running, err := cluster.client.Enqueue(newContext(t), client.Request{Function: "writer", Event: []byte("4")})
	require.NoError(t, err)
	cluster.invoke(t, "writer", "", "0")
	replaced.waitForConnections(t, 2)

	deleted := cluster.deployWriter(t)
	finished := cluster.invoke(t, "writer", running.ID, "4")
	require.Equal(t, `"done"`, string(finished.Body))
	replaced.waitForConnections(t, 0)

	// The host is not running when the function is deleted.
	cluster.invoke(t, "writer", "", "0")
	deleted.waitForConnections(t, 1)
	host := cluster.NodeNames(api.RoleHost)[0]
	require.NoError(t, cluster.Pause(newContext(t), host))
	runCommand(t, cluster.newCommand(t, "delete", "writer"))
	require.NoError(t, cluster.Resume(newContext(t), host))
	deleted.waitForConnections(t, 0)
}

// The handler needs 1 s of a host that runs for 20 ms in every 100 ms.
func TestShortPausesOfAHostAreNotTheFunctionsTimeout(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	server := startCountingServer(t)
	deployment := newPythonDeployment(t, "paused", fmt.Sprintf(`
import socket, time
def handler(event, context):
    with socket.create_connection(%q.split(":")):
        for _ in range(200):
            socket.socket().close()
            time.sleep(0.005)
    return "done"`, server.address))
	deployment.AllowEgress, deployment.TimeoutMs = []string{server.address}, 2500
	cluster.deploy(t, deployment)
	host, err := cluster.GetNode(cluster.NodeNames(api.RoleHost)[0])
	require.NoError(t, err)
	invocation, err := cluster.client.Enqueue(newContext(t), client.Request{Function: "paused", Event: []byte("0")})
	require.NoError(t, err)
	server.waitForConnections(t, 1)
	for server.connectionCount.Load() > 0 {
		require.NoError(t, syscall.Kill(host.PID, syscall.SIGSTOP))
		time.Sleep(80 * time.Millisecond)
		require.NoError(t, syscall.Kill(host.PID, syscall.SIGCONT))
		time.Sleep(20 * time.Millisecond)
	}
	require.Equal(t, `"done"`, string(cluster.invoke(t, "paused", invocation.ID, "0").Body))
}
