package e2e

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestOneFunctionCannotTakeTheResultSpaceOfOthers(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2, NodeFlags: []string{"--result-quota", "8MiB"}})
	deployment := newPythonDeployment(t, "padding", paddingSource)
	deployment.URL = api.URLPublic
	c.deploy(t, deployment)
	c.deployPython(t, "other", paddingSource)
	requireOtherRuns := func() {
		for index := range 20 {
			response, body := c.sendRequest(t, http.MethodPost, "/v1/functions/other/invocations", nil, `{"bytes": 4}`)
			require.NotContains(t, body, "--result-quota", "request %d has status %d", index, response.StatusCode)
		}
		require.Len(t, c.invoke(t, "other", "", `{"bytes": 4}`).Body, 6)
	}

	// These events lack "bytes", so the handler raises. Together they are twice the quota. A request may take 1/24 of the
	// room that is left, so at least minAcceptedCount fit. The others may be refused only for space.
	const requestCount, minAcceptedCount = 64, 7
	body, keptBytes, acceptedCount := strings.Repeat("x", 256<<10), 0, 0
	for decidedCount, ctx := 0, newContext(t); decidedCount < requestCount || acceptedCount < minAcceptedCount; {
		require.NoError(t, ctx.Err(), "%d requests were accepted, and %d refused for space", acceptedCount, decidedCount-acceptedCount)
		response, answer := c.sendRequest(t, http.MethodPost, api.URLPathPrefix+"padding", http.Header{"Authorization": {""}, "Content-Type": {"text/plain"}}, body)
		if response.StatusCode == http.StatusTooManyRequests {
			if strings.Contains(answer, "public URL") {
				decidedCount++
			}
			continue
		}
		require.Equal(t, http.StatusBadGateway, response.StatusCode)
		event, err := c.client.GetEvent(newContext(t), "padding", response.Header.Get(api.HeaderInvocationID))
		require.NoError(t, err)
		require.True(t, strings.Contains(string(event), body), "the kept event has %d bytes", len(event))
		decidedCount, acceptedCount, keptBytes = decidedCount+1, acceptedCount+1, keptBytes+len(event)
	}
	require.Empty(t, c.waitForStatus(t, func(status api.Status) bool { return status.FullyReplicated }).Problems)
	requireOtherRuns()

	// The last results are small, because those of one poll interval must fit into what the function leaves.
	for range (7_000_000 - keptBytes) / 1_000_000 {
		c.invoke(t, "padding", "", `{"bytes": 1000000}`)
	}
	c.fillResultSpace(t, `{"bytes": 10000}`, "--result-quota")
	c.waitForStatus(t, hasProblem("of function padding in its"))
	requireOtherRuns()
}

func TestFailingRequestsOfStrangersLeaveAFunctionOpen(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2, NodeFlags: []string{"--result-quota", "2MiB"}})
	deployment := newPythonDeployment(t, "padding", paddingSource)
	deployment.URL = api.URLPublic
	c.deploy(t, deployment)
	// Each batch is twice the quota. Under load, requests are also refused for other causes, and then take no space.
	for ctx, isStopped := newContext(t), false; !isStopped; {
		require.NoError(t, ctx.Err())
		var spaceRefusalCount atomic.Int32
		runInParallel(t, 1024, 8, func(context.Context, int) error {
			response, body := c.sendRequest(t, http.MethodPost, api.URLPathPrefix+"padding", http.Header{"Authorization": {""}, "Content-Type": {"text/plain"}}, strings.Repeat("x", 4<<10))
			if response.StatusCode == http.StatusTooManyRequests && strings.Contains(body, " room ") {
				spaceRefusalCount.Add(1)
			}
			return nil
		})
		isStopped = spaceRefusalCount.Load() > 512
	}
	_, body := c.sendRequest(t, http.MethodPost, "/v1/functions/padding/invocations", nil, `{"bytes": 4}`)
	require.NotContains(t, body, "--result-quota")
	require.Len(t, c.invoke(t, "padding", "", `{"bytes": 4}`).Body, 6)
}
