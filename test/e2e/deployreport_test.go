package e2e

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestDeployReportsInitialization(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	source := writeFiles(t, map[string]string{"good.json": `{"seat": 1}`, "bad.json": `{}`, "app.py": `import os, socket, uuid
INSTANCE_ID = uuid.uuid4()
database = socket.create_connection(os.environ["DATABASE"].split(":"))
os.write(1, b"first line \x1b[2J\xff\n" + b"filler\n" * 1000)
def handler(event, context):
    print("in the handler")
    return event["seat"]`})
	arguments := []string{
		"deploy", "report", source, "--runtime", "python", "--handler", "app.handler", "--env", "DATABASE=" + address, "--allow-egress", address,
		"--accept-shared-random", "app.py:2",
		"--warmup-event", filepath.Join(source, "good.json"), "--warmup-event", filepath.Join(source, "bad.json"),
	}

	report := decodeJSON[api.Version](t, runCommand(t, cluster.newCommand(t, append(arguments, "--json")...))).Report
	require.Equal(t, "first line \x1b[2J\uFFFD\n"+strings.Repeat("filler\n", 1000), report.Output)
	require.NotEmpty(t, report.Barriers)
	require.Equal(t, "an open connection to "+address, report.Barriers[0].Description)
	require.Positive(t, report.StartMs)
	require.Len(t, report.WarmupFailures, 1)
	failure := report.WarmupFailures[0]
	require.EqualValues(t, 2, failure.EventNumber)
	require.Equal(t, "KeyError", failure.ErrorType)
	require.Contains(t, failure.ErrorObject, "'seat'")
	require.Contains(t, failure.Output, "in the handler")

	text := runCommand(t, cluster.newCommand(t, arguments...))
	for _, expected := range []string{`  first line \x1b[2J`, address + "\n    Remedy: close it", "a sandbox started in", "Warm-up event 2 failed with KeyError"} {
		require.Contains(t, text, expected)
	}
}
