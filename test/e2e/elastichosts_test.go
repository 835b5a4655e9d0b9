package e2e

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// waitUntilUnlisted returns the first status in which a node is no member.
func (c *testCluster) waitUntilUnlisted(t *testing.T, name string) api.Status {
	t.Helper()
	return c.waitForStatus(t, func(status api.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Name == name })
	})
}

func TestHostJoinsWithATokenAndFinishesItsRunAtSIGTERM(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Slots: 4, CombineRoles: true, NodeFlags: []string{"--forget-hosts-after", "2s"}})
	isRunning, isReleased := make(chan struct{}, 1), make(chan struct{})
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		isRunning <- struct{}{}
		select {
		case <-isReleased:
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(witness.CloseClientConnections)
	deployment := newPythonDeployment(t, "wait", "import urllib.request\ndef handler(event, context):\n    urllib.request.urlopen(event)\n")
	deployment.AllowEgress, deployment.TimeoutMs = []string{witness.Listener.Addr().String()}, 600_000
	c.deploy(t, deployment)

	// The new host takes the ports of the first, which is forgotten some time after its crash.
	first, err := c.GetNode("host-0")
	require.NoError(t, err)
	require.NoError(t, c.Kill(t.Context(), first.Name))
	c.waitUntilUnlisted(t, first.Name)
	c.waitForStatus(t, func(status api.Status) bool { return len(status.AbsentNodes) == 0 })
	directory := t.TempDir()
	newHost := func(token string) *exec.Cmd {
		flags := []string{"--name", "joined", "--data-dir", filepath.Join(directory, "data"), "--cert-dir", filepath.Join(directory, "certificates")}
		command := c.newCommand(t, slices.Concat(first.Command[1:], flags)...)
		command.Env = append(command.Env, "BURST_JOIN_TOKEN="+token)
		return command
	}
	token := runCommand(t, c.newCommand(t, "token", "join", "--validity", "10m"))
	output, err := newHost(token[:len(token)/2]).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the join token is malformed or truncated")
	host := newHost(token)
	host.Stderr = t.Output()
	require.NoError(t, host.Start())
	c.waitForStatus(t, func(status api.Status) bool { return status.Slots != nil && status.Slots.Total == 4 })

	_, err = c.client.Enqueue(newContext(t), client.Request{Function: "wait", ID: "order", Event: []byte(`"` + witness.URL + `"`)})
	require.NoError(t, err)
	select {
	case <-isRunning:
	case <-time.After(waitTimeout):
		require.FailNow(t, "the handler has not started")
	}
	runCommand(t, c.newCommand(t, "prewarm", "wait", "--concurrency", "50", "--at", time.Now().Add(10*time.Minute).Format(time.RFC3339)))
	require.NoError(t, host.Process.Signal(syscall.SIGTERM))
	c.waitForStatus(t, func(status api.Status) bool {
		return assert.ObjectsAreEqual(&api.SlotCounts{Total: 0, Demand: 1, Prewarm: 50, Needed: 50}, status.Slots)
	})
	close(isReleased)
	require.NoError(t, host.Wait())
	result := c.waitForInvocation(t, "wait", "order")
	require.Equal(t, []any{"joined", 1, ""}, []any{result.Host, result.Attempt, result.FunctionError})
	require.Empty(t, c.waitUntilUnlisted(t, "joined").AbsentNodes)
}
