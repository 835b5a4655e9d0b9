package e2e

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestControlsChangeWhileInitializationFails(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Slots: 8})
	database, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	deployment := newPythonDeployment(t, "shop", `import os, socket
socket.create_connection(os.environ["DATABASE"].split(":")).close()
def handler(event, context):
    return "open"`)
	deployment.Env, deployment.AllowEgress = map[string]string{"DATABASE": database.Addr().String()}, []string{database.Addr().String()}
	deployed := cluster.deploy(t, deployment)
	database.Close()
	update := func(arguments ...string) (string, error) {
		output, err := cluster.newCommand(t, append([]string{"update", "shop"}, arguments...)...).CombinedOutput()
		return string(output), err
	}
	getURLStatus := func() int {
		response, body := cluster.sendRequest(t, http.MethodGet, "/fn/shop/", nil, "")
		t.Log(response.Status, body)
		return response.StatusCode
	}

	output, err := update("--memory", "200")
	require.Error(t, err)
	require.Contains(t, output, "ConnectionRefusedError")

	output, err = update("--max-concurrency", "3", "--reserved-concurrency", "2", "--url", "public")
	require.NoError(t, err, output)
	require.Contains(t, output, "added   max_concurrency: 3\n  added   reserved_concurrency: 2\n")
	require.Equal(t, http.StatusOK, getURLStatus())
	output, err = update("--url", "off")
	require.NoError(t, err, output)
	require.Equal(t, http.StatusNotFound, getURLStatus())
	versions, err := cluster.client.ListVersions(t.Context(), "shop")
	require.NoError(t, err)
	deployed.Config.MaxConcurrency, deployed.Config.ReservedConcurrency, deployed.NewBytes, deployed.Report = 3, 2, nil, nil
	require.Len(t, versions, 1)
	deployed.PreviousConfig = new(deployed.Config)
	deployed.PreviousConfig.URL = api.URLPublic
	deployed.Percent = 100 // Only the list has the share of traffic.
	require.Equal(t, deployed, versions[0])

	for _, arguments := range [][]string{{"rollback", "shop", "--dry-run"}, {"rollback", "shop"}} {
		require.Contains(t, runCommand(t, cluster.newCommand(t, arguments...)), "Settings that change:\n  added   url")
	}
	require.Equal(t, http.StatusOK, getURLStatus())

	output, _ = update("--reserved-concurrency", "4")
	require.Contains(t, output, "exceeds the maximum concurrency 3")
	output, _ = update("--reserved-concurrency", "9", "--max-concurrency", "0")
	require.Contains(t, output, "cannot reserve 9 slots: the hosts have 8")
}
