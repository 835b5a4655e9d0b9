package e2e

import (
	"encoding/json"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestPrimedSnapshotKeepsTheEffectsOfItsEvents(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	source := writeFiles(t, map[string]string{"count.json": `"count"`, "draw.json": `"draw"`, "exit.json": `"exit"`, "app.py": `import os, urllib.request
count, call_status = 0, None
def handler(event, context):
    global count, call_status
    if event == "draw": os.urandom(8)
    if event == "exit": os._exit(3)
    if event == "count":
        count += 1
        try: urllib.request.urlopen(os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/counter/invocations", b"0")
        except urllib.error.HTTPError as error: call_status = error.code
    return [count, call_status]`})
	change := func(arguments ...string) (version api.Version) {
		require.NoError(t, json.Unmarshal([]byte(runCommand(t, cluster.newCommand(t, append(arguments, "--json")...))), &version))
		require.Equal(t, api.SnapshotFull, version.SnapshotMode)
		return version
	}
	requirePrimed := func(version api.Version) {
		require.Positive(t, version.Report.PrimeCount)
		require.JSONEq(t, "["+strconv.Itoa(int(version.Report.PrimeCount))+", 403]", string(cluster.invoke(t, "counter", "", "0").Body))
	}

	requirePrimed(change("deploy", "counter", source, "--runtime", "python", "--handler", "app.handler", "--allow-invoke", "counter",
		"--prime-event", filepath.Join(source, "count.json")))
	requirePrimed(change("update", "counter", "--env", "A=1"))

	output, err := cluster.newCommand(t, "update", "counter", "--prime-event", filepath.Join(source, "exit.json")).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "Runtime.ExitError")

	unprimed := change("update", "counter", "--prime-event", filepath.Join(source, "count.json"), "--prime-event", filepath.Join(source, "draw.json"))
	require.Zero(t, unprimed.Report.PrimeCount)
	require.Equal(t, "app.py:5", unprimed.Report.Barriers[0].Location)
	require.JSONEq(t, "[0, null]", string(cluster.invoke(t, "counter", "", "0").Body))
	require.Empty(t, change("update", "counter", "--prime-event", "").Report.Barriers)
}
