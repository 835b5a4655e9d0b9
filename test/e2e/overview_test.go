package e2e

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestOverviewShowsRunningInvocations(t *testing.T) {
	const invocationCount = 8
	c := startCluster(t, localcluster.Options{Hosts: 4, Slots: 2})
	deployment := newPythonDeployment(t, "slow", "import time\ndef handler(event, context):\n    time.sleep(600)\n")
	deployment.TimeoutMs = uint32(api.MaxTimeout.Milliseconds())
	version := c.deploy(t, deployment)
	for range invocationCount {
		_, err := c.client.Enqueue(newContext(t), client.Request{Function: "slow", Event: []byte("{}")})
		require.NoError(t, err)
	}

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, body := c.sendRequest(t, http.MethodGet, "/v1/overview?function=slow", nil, "")
		overview := decodeJSON[api.Overview](t, body)
		require.Empty(collect, overview.Problems)
		require.Equal(collect, []api.FunctionLoad{{Function: "slow", UnfinishedCount: invocationCount}}, overview.BusiestFunctions)
		require.Equal(collect, version.Version, overview.Version.Version)
		require.Len(collect, overview.Hosts, 4)
		for _, host := range overview.Hosts {
			require.Equal(collect, api.HostCached, host.State)
			require.EqualValues(collect, 2, host.BusyCount)
		}
		require.True(collect, slices.ContainsFunc(overview.Hosts, func(host api.HostOverview) bool { return host.PeerBytes > 0 }))
		var sum api.Totals
		for _, totals := range overview.Totals {
			sum.Accepted += totals.Accepted
			sum.OriginBytes += totals.OriginBytes
		}
		require.EqualValues(collect, invocationCount, sum.Accepted)
		require.Positive(collect, sum.OriginBytes)
		require.Len(collect, overview.Totals["store-0"].StartCounts, len(overview.StartLatencyBoundsMs)+1)
	}, waitTimeout, pollInterval)

	response, _ := c.sendRequest(t, http.MethodGet, "/v1/overview", http.Header{"Authorization": {"Bearer wrong"}}, "")
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}
