package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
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

const markerSourceFormat = "def handler(event, context):\n    return %q\n"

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
			remedy = regexp.MustCompile("every replica of shards [12] is lost.*`burst (accept-loss [a-z ]*[12])`").FindStringSubmatch(finding.Text)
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

	runCommand(t, c.newCommand(t, strings.Fields(remedy[1])...))
	runCommand(t, c.newCommand(t, strings.Fields(remedy[1])...))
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

func TestGroupsWithOneLaggingReplicaAnswerNothingUntilTheLossIsAccepted(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2, NodeFlags: []string{"--shards", "2"}})
	c.deployPython(t, "echo", echoSource)
	kept := c.invoke(t, "echo", "kept", "{}").Body
	c.waitFullyReplicated(t)
	applyFaults(t, "store-2", c.Kill)
	c.invoke(t, "echo", "lost", "{}")
	for _, marker := range []string{"lost-1", "lost-2"} {
		c.deployPython(t, "version", fmt.Sprintf(markerSourceFormat, marker))
	}
	c.wipeTogether(t, "store-0", "store-1")
	applyFaults(t, "store-2", c.Restart)

	var remedy []string
	status := c.waitForStatus(t, func(status api.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding api.Finding) bool {
			remedy = regexp.MustCompile("on store-2 may lack .*`burst (accept-loss) (1) (2) (catalog) (directory)`").FindStringSubmatch(finding.Text)
			return remedy != nil
		})
	})
	require.Equal(t, api.StateFailing, status.State)
	for _, request := range [][3]string{{http.MethodPost, "", "lost"}, {http.MethodGet, "/lost", ""}} {
		code, body := c.sendOnce(t, request[0], "/v1/functions/echo/invocations"+request[1], request[2])
		require.Equal(t, http.StatusServiceUnavailable, code, body)
	}

	runCommand(t, c.newCommand(t, remedy[1:]...))
	require.Equal(t, kept, c.invoke(t, "echo", "kept", "{}").Body)
	c.invoke(t, "echo", "lost", "{}")
	c.deployPython(t, "version", fmt.Sprintf(markerSourceFormat, "new"))
	require.JSONEq(t, `"new"`, string(c.invoke(t, "version", "after", "{}").Body))
	c.waitFullyReplicated(t)
}

// No process that knew the first cluster is left, so only data directories show that it has served.
func TestEmptyStoresServeNoRestartedNodeOfAnEarlierCluster(t *testing.T) {
	t.Parallel()
	for name, areStoresFirst := range map[string]bool{"the stores start last": false, "the stores start first": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{Hosts: 1, NodeFlags: []string{"--bootstrap", "auto", "--shards", "2"}})
			stores, gateway := c.NodeNames(api.RoleStore), c.NodeNames(api.RoleGateway)[0]
			for _, node := range slices.Concat(c.NodeNames(api.RoleHost), c.NodeNames(api.RoleScheduler), c.NodeNames(api.RoleGateway), stores) {
				applyFaults(t, node, c.Kill)
			}
			path, expected := "/v1/status", "belongs to one that has served"
			if !areStoresFirst {
				applyFaults(t, gateway, c.Restart)
			}
			for _, store := range stores {
				applyFaults(t, store, c.Wipe, c.Restart)
			}
			if areStoresFirst {
				require.Eventually(t, func() bool {
					_, err := os.Stat(filepath.Join(c.DataDirectory(stores[0]), "cluster-id"))
					return err == nil
				}, waitTimeout, pollInterval)
				applyFaults(t, gateway, c.Restart)
				path, expected = "/healthz", "data directory belongs to an earlier one"
			}
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				_, body := c.sendOnce(t, http.MethodGet, path, "")
				require.Contains(collect, body, expected)
			}, waitTimeout, pollInterval)
			code, body := c.sendOnce(t, http.MethodPost, "/v1/functions/echo/invocations", "order")
			require.Equal(t, http.StatusServiceUnavailable, code, body)
		})
	}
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
