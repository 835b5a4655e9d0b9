package e2e

import (
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const failingSource = "def handler(event, context):\n    return event['card']\n"

func (c *testCluster) waitForOverview(t *testing.T, function string, check func(*assert.CollectT, api.Overview)) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, body := c.sendRequest(t, http.MethodGet, "/v1/overview?function="+function, nil, "")
		check(collect, decodeJSON[api.Overview](t, body))
	}, waitTimeout, pollInterval)
}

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

	c.waitForOverview(t, "slow", func(collect *assert.CollectT, overview api.Overview) {
		require.Empty(collect, overview.Status.Problems)
		require.Contains(collect, overview.Status.Findings, api.Finding{Severity: api.StateDegraded, Text: "every slot is busy, so new invocations get 429"})
		expected := api.FunctionLoad{Function: "slow", State: api.StateHealthy, DeployedAt: version.CreatedAt, UnfinishedCount: invocationCount}
		require.Equal(collect, []api.FunctionLoad{expected}, overview.Functions)
		require.Equal(collect, version.Version, overview.Version.Version)
		require.Len(collect, overview.Hosts, 4)
		for _, node := range overview.Status.Nodes {
			if host, isHost := overview.Hosts[node.Name]; isHost {
				require.True(collect, host.StoredPermille > 0 || host.IsUnmeasured)
				require.EqualValues(collect, 2, node.BusyCount)
			}
		}
		require.True(collect, slices.ContainsFunc(slices.Collect(maps.Values(overview.Hosts)), func(host api.HostOverview) bool { return host.PeerBytes > 0 }))
		var sum api.Totals
		for _, totals := range overview.Totals {
			sum.Accepted += totals.Accepted
			sum.OriginBytes += totals.OriginBytes
		}
		require.EqualValues(collect, invocationCount, sum.Accepted)
		require.Positive(collect, sum.OriginBytes)
		require.Len(collect, overview.Totals["store-0"].StartCounts, len(overview.StartLatencyBoundsMs)+1)
	})

	for range 4 * invocationCount {
		response, _ := c.sendRequest(t, http.MethodPost, "/v1/functions/slow/invocations", nil, "{}")
		require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	}
	require.Regexp(t, `State: failing\n +failing: \d+ of \d+ requests in the last minute were not accepted`, runCommand(t, c.newCommand(t, "status")))

	response, _ := c.sendRequest(t, http.MethodGet, "/v1/overview", http.Header{"Authorization": {"Bearer wrong"}}, "")
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}

func TestHostShareIsRightAfterRestarts(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Schedulers: 1})
	c.deployPython(t, "seat-hold", "def handler(event, context):\n    return 1\n")
	c.invoke(t, "seat-hold", "", "{}")
	waitForShare := func(minPermille, maxPermille uint32) (share uint32) {
		t.Helper()
		c.waitForOverview(t, "seat-hold", func(collect *assert.CollectT, overview api.Overview) {
			require.Contains(collect, overview.Hosts, "host-0")
			share = overview.Hosts["host-0"].StoredPermille
			require.True(collect, minPermille <= share && share <= maxPermille, "share %d, expected %d to %d", share, minPermille, maxPermille)
		})
		return share
	}
	share := waitForShare(1, 1000)
	for _, name := range []string{"scheduler-0", "host-0"} {
		require.NoError(t, c.Stop(t.Context(), name))
		c.waitUntilUnlisted(t, name)
		require.NoError(t, c.Restart(t.Context(), name))
		waitForShare(share, 1000)
	}
}

func TestDownNodesAreListedUntilTheyReturnOrAreForgotten(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 3})
	waitForAbsent := func(state string, expectedNames ...string) api.Status {
		t.Helper()
		return c.waitForStatus(t, func(status api.Status) bool {
			return status.State == state && slices.EqualFunc(status.AbsentNodes, expectedNames, func(node api.Node, name string) bool { return node.Name == name })
		})
	}
	requireFailure := func(expectedMessage string, arguments ...string) {
		t.Helper()
		output, err := c.newCommand(t, arguments...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expectedMessage)
	}
	waitForAbsent(api.StateHealthy)
	require.NoError(t, c.Kill(t.Context(), "host-2"))
	require.NoError(t, c.Pause(t.Context(), "scheduler-1"))
	require.False(t, waitForAbsent(api.StateDegraded, "host-2", "scheduler-1").FullyReplicated)
	require.Regexp(t, `(?s)host-2 +host .* down since .*State: degraded\n +degraded: down: host-2, scheduler-1\n`, runCommand(t, c.newCommand(t, "status")))

	require.NoError(t, c.Resume(t.Context(), "scheduler-1"))
	c.waitFullyReplicated(t)
	waitForAbsent(api.StateDegraded, "host-2")

	// The list outlasts a loss of quorum.
	for _, name := range []string{"store-0", "store-1"} {
		require.NoError(t, c.Pause(t.Context(), name))
	}
	c.waitForStatus(t, func(status api.Status) bool { return status.UnavailableShardCount == status.ShardCount })
	require.Regexp(t, `(?s)store-0 .* down.*host-2 .* down since .*State: failing.*Unfinished invocations: unknown`, runCommand(t, c.newCommand(t, "status")))
	for _, name := range []string{"store-0", "store-1"} {
		require.NoError(t, c.Resume(t.Context(), name))
	}
	c.waitFullyReplicated(t)
	waitForAbsent(api.StateDegraded, "host-2")

	for name, expected := range map[string]int{"stor-0": http.StatusNotFound, "store-0": http.StatusNoContent, "host-0": http.StatusNoContent, "host-2": http.StatusNoContent} {
		response, body := c.sendRequest(t, http.MethodPost, "/v1/nodes/"+name+"/disk-lost", nil, "")
		require.Equal(t, expected, response.StatusCode, "%s: %s", name, body)
	}
	requireFailure("host-0 is running", "forget", "host-0")
	requireFailure("burst drain store-0", "forget", "store-0")
	requireFailure(`is named "host-9"`, "forget", "host-9")
	runCommand(t, c.newCommand(t, "forget", "host-2"))
	waitForAbsent(api.StateHealthy)
}

func TestRestartsAndPartitionsDoNotFalsifyTheState(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1})
	ctx := newContext(t)
	c.deployPython(t, "broken", "def handler(event, context): raise KeyError()")
	for range 3 {
		c.invoke(t, "broken", "", "{}")
	}
	getOverview := func() api.Overview {
		_, body := c.sendRequest(t, http.MethodGet, "/v1/overview", nil, "")
		return decodeJSON[api.Overview](t, body)
	}
	require.True(t, getOverview().IsActivityComplete)
	require.NoError(t, c.Kill(ctx, "store-0"))
	require.NoError(t, c.Restart(ctx, "store-0"))
	c.invoke(t, "broken", "", "{}")
	overview := getOverview()
	require.False(t, overview.IsActivityComplete)
	require.EqualValues(t, 4, overview.Functions[0].FailureCount)

	require.NoError(t, c.Isolate(ctx, "gateway-0"))
	config := c.ClientConfig()
	response := urlRequest{"GET", config.Endpoints[0] + "/v1/status", "", newHeader("Authorization", "Bearer "+config.Token)}
	isolated, err := response.sendOnce(ctx)
	require.NoError(t, err)
	require.Contains(t, isolated.body, "may be cut off")
}
