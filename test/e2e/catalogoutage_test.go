package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestWorkGoesOnWithoutTheCatalog(t *testing.T) {
	// The shard is on the first three stores, and the others hold three of the catalog's five replicas.
	c := startCluster(t, localcluster.Options{Stores: 6, Hosts: 2, NodeFlags: []string{"--shards", "1"}})
	stores, gateway := c.NodeNames(api.RoleStore), c.ClientConfig().Endpoints[0]
	c.deployPython(t, "sleep", "import time\ndef handler(event, context):\n    time.sleep(event['seconds'])\n")
	token := decodeJSON[api.Token](t, runCommand(t, c.newCommand(t, "token", "create", "--function", "sleep", "--scope", api.ScopeInvoke, "--json")))
	c.waitFullyReplicated(t)
	for _, store := range stores[3:] {
		require.NoError(t, c.Kill(t.Context(), store))
	}
	// Two of these outlast every lease, and the gateways' list of tokens.
	for index := range 2 {
		require.EqualValues(t, 1, c.invoke(t, "sleep", fmt.Sprint("long-", index), `{"seconds": 2}`).Attempt)
	}
	status := c.waitForStatus(t, func(status api.Status) bool { return status.UnavailableShardCount == 0 })
	require.True(t, slices.ContainsFunc(status.Findings, func(finding api.Finding) bool { return strings.HasPrefix(finding.Text, "the catalog has no") }))
	requireService := func() {
		urlRequest{"POST", gateway + "/v1/functions/sleep/invocations?wait=1m", `{"seconds": 0}`, newHeader("Authorization", "Bearer "+token.Secret)}.expect(t, http.StatusOK)
		urlRequest{"GET", gateway + "/healthz", "", newHeader()}.expect(t, http.StatusOK)
	}
	requireService()

	// The shard's preferred leader returns without a view of the members, and takes the leadership back.
	require.NoError(t, c.Restart(t.Context(), stores[0]))
	restarted, err := c.GetNode(stores[0])
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		response, err := urlRequest{"GET", restarted.MetricsURL, "", newHeader()}.sendOnce(t.Context())
		return err == nil && regexp.MustCompile(`(?m)^burst_raft_leaderships_total [1-9]`).MatchString(response.body)
	}, waitTimeout, pollInterval)
	require.Empty(t, c.invoke(t, "sleep", "after-restart", `{"seconds": 0}`).FunctionError)
	requireService()

	for _, store := range stores[3:] {
		require.NoError(t, c.Restart(t.Context(), store))
	}
	c.waitFullyReplicated(t)
	runCommand(t, c.newCommand(t, "token", "revoke", fmt.Sprint(token.ID)))
	urlRequest{"GET", gateway + "/v1/functions/sleep/invocations/long-0", "", newHeader("Authorization", "Bearer "+token.Secret)}.expect(t, http.StatusUnauthorized)
}
