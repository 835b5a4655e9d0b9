package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestDailyCommands(t *testing.T) {
	reserveCluster(t, 0)
	directory, cacheDirectory := t.TempDir(), t.TempDir()
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(newContext(t), binaryPath, arguments...)
		command.Env = append(os.Environ(), "XDG_CACHE_HOME="+cacheDirectory, "BURST_ENDPOINT=")
		return command
	}
	run := func(arguments ...string) string { return runCommand(t, newCommand(arguments...)) }
	requireFailure := func(expected string, arguments ...string) {
		output, err := newCommand(arguments...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}

	requireFailure("burst cluster up", "status")
	// A cluster that never served does not pass its flags on to the next one.
	requireFailure("unknown flag: --misspelled", "cluster", "up", "--dir", directory, "--detach", "--", "--misspelled")
	run("cluster", "up", "--dir", directory, "--hosts", "2", "--detach")
	cluster, err := localcluster.Open(directory)
	require.NoError(t, err)
	adoptCluster(t, cluster).waitFullyReplicated(t)
	requireFailure("is running", "cluster", "up", "--dir", directory)
	require.Len(t, decodeJSON[api.Status](t, run("status", "--json")).Nodes, 9)

	source := writeFiles(t, map[string]string{
		"app.py":     "import os\ndef handler(event, context):\n    print('log line')\n    return os.environ['GREETING'] + event['name']",
		"event.json": "\ufeff{\"name\": \"Ada\"}\r\n",
	})
	eventPath := filepath.Join(source, "event.json")
	deploy := func(greeting string) api.Version {
		return decodeJSON[api.Version](t, run("deploy", "hello", source, "--runtime", "python", "--handler", "app.handler",
			"--env", "GREETING="+greeting, "--warmup-event", eventPath, "--json"))
	}
	first := deploy("Hello, ")
	require.Greater(t, first.SnapshotBytes, first.StoredBytes)
	require.Equal(t, "\"Hello, Ada\"\n", run("invoke", "hello", "--id", "one", "--data", "@"+eventPath))
	require.Contains(t, run("logs", "hello", "one"), "log line")
	requireFailure("KeyError", "invoke", "hello")

	second := deploy("Goodbye, ")
	require.Less(t, *second.NewBytes, second.StoredBytes/2, "the versions share the interpreter")
	id := strings.TrimSpace(run("invoke", "hello", "--async", "--data", `{"name": "Bo"}`))
	require.Equal(t, "\"Goodbye, Bo\"\n", run("result", "hello", id, "--wait", "60s"))
	require.Len(t, decodeJSON[[]api.Version](t, run("versions", "hello", "--json")), 2)

	run("rollback", "hello")
	require.Contains(t, run("functions"), first.Version)
	run("drain", "host-0")
	for range 3 {
		result := decodeJSON[map[string]any](t, run("invoke", "hello", "--json", "--data", `{"name": "Cy"}`))
		require.Equal(t, "Hello, Cy", result["result"])
		require.Equal(t, "host-1", result["host"])
	}

	run("delete", "hello")
	requireFailure("not deployed", "invoke", "hello")
	require.Equal(t, "\"Hello, Ada\"\n", run("result", "hello", "one"))

	run("cluster", "down", "--dir", directory)
	description, err := cluster.Describe()
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(description.Nodes, localcluster.Node.IsRunning))
	requireFailure("the local cluster is stopped", "status")
}
