package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// Initialization runs the statement that a server sends it.
func TestInitializationInASandboxFailsOnlyItsInvocation(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{api.SnapshotEarly, api.SnapshotExec} {
		t.Run(mode, func(t *testing.T) {
			cluster := startCluster(t, localcluster.Options{Hosts: 1})
			var statement atomic.Value
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, statement.Load().(string)) }))
			defer server.Close()
			deployment := newPythonDeployment(t, "shop", `import os, time, urllib.request
from snapshot_restore_py import register_after_restore, register_before_snapshot
steps = []
register_before_snapshot(steps.append, "before")
register_after_restore(steps.append, "after")
exec(urllib.request.urlopen(os.environ["URL"]).read())
def handler(event, context): return steps`)
			deployment.Env, deployment.AllowEgress = map[string]string{"URL": server.URL}, []string{server.Listener.Addr().String()}
			deployment.Snapshot, deployment.NoReuse, deployment.TimeoutMs, deployment.MemoryMB = mode, true, 10_000, 128
			deployment.WarmupEvents = [][]byte{[]byte("{}")}
			const healthy = `steps.append("loaded"); print("prices loaded")`
			statement.Store(healthy)
			version := cluster.deploy(t, deployment)
			require.Equal(t, mode, version.SnapshotMode)
			assert.Equal(t, "prices loaded\n", version.Report.Output)
			assert.Positive(t, version.WorkingSetBytes)

			for failure, expected := range map[string]string{
				"raise KeyError": "KeyError", "os._exit(3)": "Runtime.ExitError", "b'a' * (256 << 20)": "Runtime.ExitError", "time.sleep(3600)": "Sandbox.Timeout",
			} {
				statement.Store(failure)
				assert.Equal(t, expected, cluster.invoke(t, "shop", "", "{}").FunctionError, failure)
			}
			countReady := func() uint32 {
				result, err := cluster.client.Prewarm(newContext(t), "shop", api.PrewarmRequest{Concurrency: 2, HoldMs: 60_000})
				require.NoError(t, err)
				return result.Sandboxes
			}
			statement.Store("raise KeyError")
			assert.Zero(t, countReady())
			statement.Store(healthy)
			assert.JSONEq(t, `["loaded", "before", "after"]`, string(cluster.invoke(t, "shop", "", "{}").Body))
			assert.EqualValues(t, 2, countReady())
			assert.JSONEq(t, `["loaded", "before", "after"]`, string(cluster.invoke(t, "shop", "prewarmed", "{}").Body))
			assert.Contains(t, runCommand(t, cluster.newCommand(t, "logs", "shop", "prewarmed")), "prices loaded")
		})
	}
}

func TestFallbackThatRebuildsMuchMemoryNeedsConsent(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	source := writeFiles(t, map[string]string{"app.py": `import io, os
pool = io.BytesIO(os.urandom(4096))
table = b"a" * (int(os.environ["TABLE_MB"]) << 20)
def handler(event, context): return pool.read(16).hex()`})
	getMode := func(arguments ...string) string {
		return decodeJSON[api.Version](t, runCommand(t, cluster.newCommand(t, append(arguments, "--json")...))).SnapshotMode
	}
	fallback := getMode("deploy", "codes", source, "--runtime", "python", "--handler", "app.handler", "--env", "TABLE_MB=50", "--no-reuse")
	require.NotEqual(t, api.SnapshotFull, fallback)
	assert.NotEqual(t, cluster.invoke(t, "codes", "", "{}").Body, cluster.invoke(t, "codes", "", "{}").Body)
	assert.Regexp(t, `Z  `+fallback+`\s`, runCommand(t, cluster.newCommand(t, "versions", "codes")))

	output, err := cluster.newCommand(t, "update", "codes", "--env", "TABLE_MB=110").CombinedOutput()
	require.Error(t, err)
	assert.Regexp(t, `(?s)would rebuild 1\d\d MB.*--accept-shared-random "app.py:2".*--snapshot `+fallback, string(output))
	assert.Equal(t, fallback, getMode("update", "codes", "--env", "TABLE_MB=110", "--snapshot", fallback))
	assert.Equal(t, fallback, getMode("update", "codes", "--accept-shared-random", "app.py:2"), "an update keeps --snapshot")
	assert.Equal(t, api.SnapshotFull, getMode("update", "codes", "--snapshot", ""))

	output, err = cluster.newCommand(t, "update", "codes", "--snapshot", "fast").CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "must be full, early or exec")
}

// The script's first poll comes from a subprocess, as that of AWS's tutorial does.
func TestScriptThatPollsInASubprocessRunsWithoutASnapshot(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	deployment := client.Deployment{Function: "script", Path: writeFiles(t, map[string]string{"bootstrap": `#!/bin/bash
send() { exec 3<>"/dev/tcp/${AWS_LAMBDA_RUNTIME_API/://}"; printf "$1 /2018-06-01/runtime/invocation/$2 HTTP/1.0\r\n$3" >&3; cat <&3; }
while [[ $(send GET next '\r\n') =~ Request-Id:\ ([^[:space:]]+) ]]; do
  (send POST "${BASH_REMATCH[1]}/response" 'Content-Length: 2\r\n\r\n95')
done`})}
	deployment.Runtime = api.RuntimeProvided
	version := cluster.deploy(t, deployment)
	require.Equal(t, api.SnapshotExec, version.SnapshotMode)
	assert.Contains(t, version.Report.Barriers[0].Description, "subprocess")
	for range 2 {
		assert.Equal(t, "95", string(cluster.invoke(t, "script", "", "{}").Body))
	}
}

// The benchmarks refuse another mode for their own functions, all of which TestEveryExampleGivesItsOracleAnswer deploys.
func TestExamplesOutsideTheBenchmarksHaveFullSnapshots(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	for _, name := range []string{"hello", "seat-hold-redis"} {
		deployment := client.Deployment{Function: name, Path: "../../examples/" + name}
		deployment.Runtime, deployment.Handler = api.RuntimePython, "app.handler"
		deployment.Env, deployment.AllowEgress = map[string]string{"REDIS_ADDRESS": "localhost:1"}, []string{"localhost:1"} // initialization does not connect
		version := cluster.deploy(t, deployment)
		assert.Equal(t, api.SnapshotFull, version.SnapshotMode, "%s: %v", name, version.Report.Barriers)
	}
}
