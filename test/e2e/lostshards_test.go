package e2e

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// wipeTogether stops all of nodes before it starts any with an empty disk.
func (c *testCluster) wipeTogether(t *testing.T, nodes ...string) {
	t.Helper()
	for _, action := range []faultAction{c.Kill, c.Wipe, c.Restart} {
		for _, node := range nodes {
			applyFaults(t, node, action)
		}
	}
}

// sendOnce is sendRequest without repeats. It returns the status and the body.
func (c *testCluster) sendOnce(t *testing.T, method, path, invocationID string) (int, string) {
	t.Helper()
	config := c.ClientConfig()
	request, err := http.NewRequestWithContext(newContext(t), method, config.Endpoints[0]+path, strings.NewReader("{}"))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + config.Token}, "Idempotency-Key": {invocationID}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

// The three stores hold every replica of half of the shards.
func TestShardsWithoutAnyReplicaAnswerNothingUntilTheLossIsAccepted(t *testing.T) {
	c := startCluster(t, localcluster.Options{Stores: 6, Hosts: 2, NodeFlags: []string{"--shards", "2"}})
	c.deployPython(t, "echo", echoSource)
	lostStores := []string{"store-0", "store-1", "store-2"}
	for _, store := range lostStores { // Hosts and gateways see higher terms than those of a new group.
		applyFaults(t, store, c.Restart)
		c.waitFullyReplicated(t)
	}
	results := map[string]string{}
	for index := range 6 {
		id := fmt.Sprint("order-", index)
		results[id] = string(c.invoke(t, "echo", id, "{}").Body)
	}
	response, _ := c.sendRequest(t, http.MethodPost, "/v1/shards/accept-loss", nil, `{"shards": [1, 2]}`)
	require.Equal(t, http.StatusConflict, response.StatusCode)

	c.wipeTogether(t, lostStores...)
	var remedy []string
	status := c.waitForStatus(t, func(status api.Status) bool {
		return status.UnavailableShardCount == 1 && slices.ContainsFunc(status.Findings, func(finding api.Finding) bool {
			remedy = regexp.MustCompile("`burst (accept-loss) ([12])`").FindStringSubmatch(finding.Text)
			return remedy != nil
		})
	})
	require.Equal(t, api.StateFailing, status.State)
	var lostIDs []string
	for id, expected := range results {
		if code, body := c.sendOnce(t, http.MethodPost, "/v1/functions/echo/invocations", id); code == http.StatusOK {
			require.Equal(t, expected, body)
		} else {
			require.Equal(t, http.StatusServiceUnavailable, code, body)
			lostIDs = append(lostIDs, id)
		}
	}
	require.NotEmpty(t, lostIDs)
	code, body := c.sendOnce(t, http.MethodGet, "/v1/functions/echo/invocations/"+lostIDs[0], "")
	require.NotEqual(t, http.StatusNotFound, code, body)

	runCommand(t, c.newCommand(t, remedy[1:]...))
	runCommand(t, c.newCommand(t, remedy[1:]...))
	rerunCount := 0
	for id, earlier := range results {
		if string(c.invoke(t, "echo", id, "{}").Body) != earlier {
			require.Contains(t, lostIDs, id)
			rerunCount++
		}
	}
	require.Positive(t, rerunCount)
	require.Less(t, rerunCount, len(results))
	c.deployPython(t, "padding", paddingSource)
}

func TestEmptyStoresStartNoSecondCluster(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options       localcluster.Options
		expectedCause string
	}{
		"a local cluster":             {localcluster.Options{Hosts: 1}, "--bootstrap is never"},
		"only a host knows the first": {localcluster.Options{Hosts: 1, CombineRoles: true, NodeFlags: []string{"--bootstrap", "auto"}}, "host-0 belongs to one that has served"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, test.options)
			c.wipeTogether(t, c.NodeNames(api.RoleStore)...)
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				_, body := c.sendOnce(t, http.MethodGet, "/v1/status", "")
				require.Contains(collect, body, test.expectedCause)
			}, waitTimeout, pollInterval)
			for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(pollInterval) {
				code, body := c.sendOnce(t, http.MethodPost, "/v1/functions/echo/invocations", "order")
				require.Equal(t, http.StatusServiceUnavailable, code, body)
			}
		})
	}
}
