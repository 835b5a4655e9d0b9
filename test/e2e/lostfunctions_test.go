package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
)

// acceptListedLoss runs the command that the status names once that includes expectedGroups, a regular expression.
func (c *testCluster) acceptListedLoss(t *testing.T, expectedGroups string) {
	t.Helper()
	var remedy []string
	c.waitForStatus(t, func(status api.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding api.Finding) bool {
			remedy = regexp.MustCompile("`burst (accept-loss " + expectedGroups + ")`").FindStringSubmatch(finding.Text)
			return remedy != nil
		})
	})
	runCommand(t, c.newCommand(t, strings.Fields(remedy[1])...))
}

// requireOnEveryShard submits enough new IDs to reach both shards. expectedBody may be a part of the body.
func (c *testCluster) requireOnEveryShard(t *testing.T, target string, expectedStatus int, expectedBody string) {
	t.Helper()
	for index := range 8 {
		header := http.Header{"Idempotency-Key": {fmt.Sprint("after-", index)}}
		var response *http.Response
		var body string
		// A shard that has just started refuses every submit until its store has connected to a scheduler.
		for ctx := newContext(t); ; time.Sleep(pollInterval) {
			response, body = c.sendRequest(t, http.MethodPost, "/v1/functions/"+target+"/invocations?wait=1m", header, "{}")
			if !strings.Contains(body, policy.ReasonNoScheduler) || ctx.Err() != nil {
				break
			}
		}
		require.Equal(t, expectedStatus, response.StatusCode, "%s: %s", target, body)
		require.Contains(t, body, expectedBody, target)
	}
}

// waitUntilStored returns once a host has the function's current version, from which the origin can be repaired.
func (c *testCluster) waitUntilStored(t *testing.T, function string) {
	t.Helper()
	require.Eventually(t, func() bool {
		readiness, err := c.client.GetReadiness(t.Context(), function, 1)
		return err == nil && readiness.Ready
	}, waitTimeout, 50*time.Millisecond)
}

func TestShardThatStartsAgainHasRoutingAndNoPastSchedule(t *testing.T) {
	c := startCluster(t, localcluster.Options{Stores: 6, Hosts: 2, NodeFlags: []string{"--shards", "2"}})
	aliased := c.deployPython(t, "shop", fmt.Sprintf(markerSourceFormat, "aliased"))
	_, err := c.client.SetAlias(newContext(t), "shop", "live", aliased.Version)
	require.NoError(t, err)
	c.waitUntilStored(t, "shop") // Three stores hold every copy of some chunks.
	c.deployPython(t, "shop", fmt.Sprintf(markerSourceFormat, "current"))
	scheduled := newPythonDeployment(t, "report", echoSource)
	scheduled.Schedule = "0 * * * *"
	c.deploy(t, scheduled)
	require.NoError(t, c.client.SetPaused(newContext(t), "report", true))
	c.waitFullyReplicated(t)

	c.wipeTogether(t, "store-0", "store-1", "store-2")
	c.acceptListedLoss(t, "[a-z ]*[12]")
	c.requireOnEveryShard(t, "shop:live", http.StatusOK, "aliased")
	c.requireOnEveryShard(t, "report", http.StatusTooManyRequests, "paused")
	page, err := c.client.ListInvocations(newContext(t), "report", client.ListOptions{})
	require.NoError(t, err)
	require.LessOrEqual(t, len(page.Invocations), 1, "only a full hour during the test is due")
}

// The catalog keeps its majority, and has marked every change as propagated.
func TestShardThatContinuesFromALaggingReplicaHasTheCurrentFunctions(t *testing.T) {
	c := startCluster(t, localcluster.Options{Stores: 5, Hosts: 2, NodeFlags: []string{"--shards", "2"}})
	for _, function := range []string{"shop", "deleted"} {
		c.deployPython(t, function, fmt.Sprintf(markerSourceFormat, "old"))
	}
	c.waitFullyReplicated(t)
	applyFaults(t, "store-0", c.Kill)
	for _, function := range []string{"shop", "created"} {
		c.deployPython(t, function, fmt.Sprintf(markerSourceFormat, "new"))
	}
	require.NoError(t, c.client.DeleteFunction(newContext(t), "deleted"))
	c.waitUntilStored(t, "shop")
	c.waitUntilStored(t, "created")
	c.invoke(t, "shop", "before", "{}")
	c.invoke(t, "created", "before", "{}")

	c.wipeTogether(t, "store-1", "store-2")
	applyFaults(t, "store-0", c.Restart)
	c.acceptListedLoss(t, "[12 ]+(?:directory)?")
	c.requireOnEveryShard(t, "shop", http.StatusOK, "new")
	c.requireOnEveryShard(t, "created", http.StatusOK, "new")
	c.requireOnEveryShard(t, "deleted", http.StatusNotFound, "")
}
