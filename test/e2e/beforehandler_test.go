package e2e

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestDeployUsesNoSnapshotWhoseCopyFailsBeforeItsHandler(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	// The dry run's stand-in fails here, because it prints to sys.__stdout__. No real invocation does.
	cluster.deployPython(t, "shop", `import io, sys
sys.stdout = io.TextIOWrapper(sys.stdout.detach())
def handler(event, context):
    return "previous"`)

	// Only a copy has another process ID than its initialization had.
	source := writeFiles(t, map[string]string{"event.json": "{}", "app.mjs": `import { readlinkSync } from "node:fs";
const id = readlinkSync("/proc/self");
setInterval(() => readlinkSync("/proc/self") === id || eval(process.env.IN_COPY), 1);
export const handler = async () => "next";`})
	deploy := []string{"deploy", "shop", source, "--runtime", "nodejs", "--handler", "app.handler"}
	for _, test := range []struct {
		flags    []string
		expected string
	}{
		{[]string{"--env", "IN_COPY=throw new Error('lock lost')"}, "lock lost"},
		{[]string{"--env", "IN_COPY=process.exit(7)"}, "exit status 7"},
		{[]string{"--env", "IN_COPY=Promise.reject(1)", "--warmup-event", filepath.Join(source, "event.json")}, "Runtime.UnhandledPromiseRejection"},
	} {
		output, err := cluster.newCommand(t, slices.Concat(deploy, test.flags, []string{"--snapshot", "full"})...).CombinedOutput()
		assert.Error(t, err, test.flags)
		assert.Contains(t, string(output), "failed before it called the handler")
		assert.Contains(t, string(output), test.expected)
		assert.Equal(t, `"previous"`, string(cluster.invoke(t, "shop", "", "{}").Body))
	}
	assert.Contains(t, runCommand(t, cluster.newCommand(t, append(deploy, "--env", "IN_COPY=process.exit(7)")...)), "exit status 7")
	assert.Equal(t, `"next"`, string(cluster.invoke(t, "shop", "", "{}").Body))
}

func TestErrorBetweenInvocationsIsNotTheNextResult(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	// The event loop stops after the outer callback, so the inner one runs when the next event has arrived.
	deployment := client.Deployment{Function: "shop", Path: writeFiles(t, map[string]string{"app.js": `exports.handler = async (statement) => {
  setImmediate(() => setImmediate(() => eval(statement)));
  return statement;
};`})}
	deployment.Runtime, deployment.Handler = api.RuntimeNodeJS, "app.handler"
	cluster.deploy(t, deployment)
	for range 3 {
		for _, event := range []string{`"throw new Error()"`, `"Promise.reject(1)"`, `"process.exit(7)"`} {
			assert.Equal(t, event, string(cluster.invoke(t, "shop", "", event).Body))
		}
	}
}

func TestStaleSandboxUsesNoAttempt(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	deployment := client.Deployment{Function: "shop", Path: writeFiles(t, map[string]string{
		"app.js": `exports.handler = async () => void setImmediate(() => setImmediate(() => process.exit(7)));`,
	})}
	deployment.Runtime, deployment.Handler = api.RuntimeNodeJS, "app.handler"
	cluster.deploy(t, deployment)
	for range 10 {
		invocation := cluster.invoke(t, "shop", "", "{}")
		require.Equal(t, "null", string(invocation.Body))
		require.EqualValues(t, 1, invocation.Attempt)
	}
}

func TestPrewarmedCopyWhoseConnectionHasEndedIsReplaced(t *testing.T) {
	const copyCount = 3
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	var openCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		openCount.Add(1)
		defer openCount.Add(-1)
		assert.NoError(t, http.NewResponseController(w).Flush())
		<-r.Context().Done()
	}))
	t.Cleanup(server.CloseClientConnections)
	deployment := client.Deployment{Function: "shop", Path: writeFiles(t, map[string]string{"app.mjs": `import { get } from "node:http";
import { registerAfterRestore } from "snapshot-restore";
registerAfterRestore(async () => {
  const response = await new Promise((resolve) => get(process.env.SERVER_URL, resolve));
  response.socket.on("end", () => { throw new Error("Socket closed unexpectedly"); });
});
export const handler = async () => "done";`})}
	deployment.Runtime, deployment.Handler = api.RuntimeNodeJS, "app.handler"
	deployment.Env, deployment.AllowEgress = map[string]string{"SERVER_URL": server.URL}, []string{server.Listener.Addr().String()}
	cluster.deploy(t, deployment)
	runCommand(t, cluster.newCommand(t, "prewarm", "shop", "--concurrency", strconv.Itoa(copyCount)))
	require.Eventually(t, func() bool { return openCount.Load() >= copyCount }, waitTimeout, pollInterval)
	server.CloseClientConnections()
	for range copyCount {
		invocation := cluster.invoke(t, "shop", "", "{}")
		require.Equal(t, `"done"`, string(invocation.Body))
		require.EqualValues(t, 1, invocation.Attempt)
	}
}
