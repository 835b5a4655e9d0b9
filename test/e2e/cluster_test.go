package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

type faultAction = func(context.Context, string) error

func applyFaults(t *testing.T, node string, actions ...faultAction) {
	t.Helper()
	for _, action := range actions {
		require.NoError(t, action(newContext(t), node))
	}
}

func TestInvocationIsRerunWhenItsHostFails(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 3})
	c.deployPython(t, "echo", echoSource)
	isBusy := func(node api.Node) bool { return node.BusyCount > 0 }

	for id, fault := range map[string]struct{ inject, undo faultAction }{
		"kill": {c.Kill, c.Restart}, "pause": {c.Pause, c.Resume}, "isolate": {c.Isolate, c.Heal},
	} {
		c.waitForStatus(t, func(status api.Status) bool { return !slices.ContainsFunc(status.Nodes, isBusy) })
		const event = `{"sleep": 6}`
		_, err := c.client.Enqueue(newContext(t), client.Request{Function: "echo", ID: id, Event: []byte(event)})
		require.NoError(t, err)
		var host string
		c.waitForStatus(t, func(status api.Status) bool {
			busy := slices.DeleteFunc(status.Nodes, func(node api.Node) bool { return !isBusy(node) })
			if len(busy) == 1 { // a hedged reservation is busy for a moment too
				host = busy[0].Name
			}
			return host != ""
		})
		applyFaults(t, host, fault.inject)

		invocation := c.invoke(t, "echo", id, event)
		require.Empty(t, invocation.FunctionError, id)
		require.NotEqual(t, host, invocation.Host, id)

		applyFaults(t, host, fault.undo)
		c.waitForStatus(t, func(status api.Status) bool { return len(status.Nodes) == 10 })
		require.Equal(t, invocation.Body, c.invoke(t, "echo", id, event).Body, id)
	}
}

func TestResultsAndVersionsSurviveEveryDisk(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	c.deployPython(t, "echo", echoSource)
	saved := c.invoke(t, "echo", "saved", "{}")
	checkCluster := func() {
		require.NoError(t, c.DropCaches(newContext(t)))
		require.Equal(t, saved.Body, c.invoke(t, "echo", "saved", "{}").Body)
		require.Empty(t, c.invoke(t, "echo", "", "{}").FunctionError)
	}

	for _, store := range c.NodeNames(api.RoleStore) {
		c.waitFullyReplicated(t)
		applyFaults(t, store, c.Kill, c.Wipe)
		c.waitForStatus(t, func(status api.Status) bool { return !status.FullyReplicated })
		checkCluster()
		applyFaults(t, store, c.Restart)
	}
	c.waitFullyReplicated(t)

	require.NoError(t, c.Down())
	for _, node := range []string{"host-0", "host-1", "store-1"} {
		applyFaults(t, node, c.Corrupt)
	}
	_, err := localcluster.Up(newContext(t), localcluster.Options{Directory: c.Directory(), Binary: binaryPath})
	require.NoError(t, err)
	require.Empty(t, c.invoke(t, "echo", "", "{}").FunctionError)
	checkCluster()
}

func TestCommandsPassAFailedGateway(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	source := writeFiles(t, map[string]string{"app.py": echoSource})
	for _, fault := range []struct{ inject, undo faultAction }{{c.Pause, c.Resume}, {c.Isolate, c.Heal}, {c.Kill, c.Restart}} {
		applyFaults(t, "gateway-0", fault.inject)
		runCommand(t, c.newCommand(t, "deploy", "echo", source, "--runtime", "python", "--handler", "app.handler"))
		require.Contains(t, runCommand(t, c.newCommand(t, "functions")), "echo")
		require.Contains(t, runCommand(t, c.newCommand(t, "invoke", "echo")), "run")
		applyFaults(t, "gateway-0", fault.undo)
	}
}

func TestKillEndsThePausedHostsSandboxes(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1})
	c.deployPython(t, "echo", echoSource)
	c.invoke(t, "echo", "", "{}")
	host, err := c.GetNode("host-0")
	require.NoError(t, err)
	applyFaults(t, "host-0", c.Pause)
	children := strings.Fields(runCommand(t, exec.Command("sh", "-c", fmt.Sprintf("cat /proc/%d/task/*/children", host.PID))))
	require.NotEmpty(t, children)

	applyFaults(t, "host-0", c.Kill)
	for _, child := range children {
		require.Eventually(t, func() bool {
			status, err := os.ReadFile("/proc/" + child + "/status")
			return err != nil || strings.Contains(string(status), "zombie")
		}, waitTimeout, pollInterval)
	}
}
