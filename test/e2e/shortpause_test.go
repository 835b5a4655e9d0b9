package e2e

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// A UDP client closes no connection when it times out, so the pause is the only evidence.
func TestTimeoutThatAShortPauseCausesIsNotSaved(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	host, err := cluster.GetNode("host-0")
	require.NoError(t, err)
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan struct{})
	defer func() { server.Close(); <-served }()
	go func() {
		defer close(served)
		for pause := 150 * time.Millisecond; ; pause = 0 {
			_, client, err := server.ReadFrom(make([]byte, 16))
			if err != nil {
				return
			}
			if pause > 0 {
				assert.NoError(t, syscall.Kill(host.PID, syscall.SIGSTOP))
				time.Sleep(10 * time.Millisecond) // until all its threads have stopped
			}
			_, _ = server.WriteTo([]byte("reply"), client)
			time.Sleep(pause)
			assert.NoError(t, syscall.Kill(host.PID, syscall.SIGCONT))
		}
	}()
	deployment := newPythonDeployment(t, "lookup", `
import socket
def handler(event, context):
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(0.1)
        client.sendto(b"request", ("127.0.0.1", int(event.split(":")[1])))
        return client.recv(16).decode()
`)
	deployment.AllowEgress = []string{server.LocalAddr().String()}
	cluster.deploy(t, deployment)
	body := cluster.invoke(t, "lookup", "", `"`+server.LocalAddr().String()+`"`).Body
	require.Equal(t, `"reply"`, string(body))
}
