package e2e

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/knownfailure"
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
	}

	// These events lack "bytes", so the handler raises. Together they are twice the quota.
	body, keptBytes := strings.Repeat("x", 256<<10), 0
	for count, deadline := 0, time.Now().Add(waitTimeout); count < 64 || keptBytes == 0 && time.Now().Before(deadline); count++ {
		response, _ := c.sendRequest(t, http.MethodPost, api.URLPathPrefix+"padding", http.Header{"Authorization": {""}, "Content-Type": {"text/plain"}}, body)
		if response.StatusCode == http.StatusTooManyRequests {
			continue
		}
		require.Equal(t, http.StatusBadGateway, response.StatusCode)
		event, err := c.client.GetEvent(newContext(t), "padding", response.Header.Get(api.HeaderInvocationID))
		require.NoError(t, err)
		keptBytes += len(event)
	}
	require.Positive(t, keptBytes)
	require.Empty(t, c.waitForStatus(t, func(status api.Status) bool { return status.FullyReplicated }).Problems)
	requireOtherRuns()

	// The last results are small, because those of one poll interval must fit into what the function leaves.
	for range (7_000_000 - keptBytes) / 1_000_000 {
		c.invoke(t, "padding", "", `{"bytes": 1000000}`)
	}
	c.fillResultSpace(t, `{"bytes": 10000}`, "--result-quota")
	c.waitForStatus(t, hasProblem("padding"))
	requireOtherRuns()
}

func TestFailingRequestsOfStrangersLeaveAFunctionOpen(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2, NodeFlags: []string{"--result-quota", "2MiB"}})
	deployment := newPythonDeployment(t, "padding", paddingSource)
	deployment.URL = api.URLPublic
	c.deploy(t, deployment)
	// Together they are twice the quota. Each is small enough to be accepted until the function's share is used up.
	runInParallel(t, 1024, 8, func(context.Context, int) error {
		c.sendRequest(t, http.MethodPost, api.URLPathPrefix+"padding", http.Header{"Authorization": {""}, "Content-Type": {"text/plain"}}, strings.Repeat("x", 4<<10))
		return nil
	})
	_, body := c.sendRequest(t, http.MethodPost, "/v1/functions/padding/invocations", nil, `{"bytes": 4}`)
	// Under load, requests are also refused for other causes, and then take no space.
	knownfailure.ExpectIntermittent(t, "Failing requests to a public URL can use up its function's space", func(t require.TestingT) {
		require.NotContains(t, body, "--result-quota")
	})
}
