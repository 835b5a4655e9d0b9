package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// countProvisionalFailures returns the number of errors of invocation id that hosts did not save, because the run had lost time.
func (c *testCluster) countProvisionalFailures(t *testing.T, id string, hosts ...string) (count int) {
	for _, host := range hosts {
		log, err := os.ReadFile(c.LogPath(host))
		require.NoError(t, err)
		count += strings.Count(string(log), " invocation="+id+` error="the function failed with `)
	}
	return count
}

func TestFailedEventsAreRetriedAcrossARestartAndReplayedOnce(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2})
	var tries, deliveries idCounter
	var isDown atomic.Bool
	mail := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ticket := r.URL.Path[1:]
		if tries.add(ticket); isDown.Load() && (ticket != "late" || tries.get(ticket) == 1) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			deliveries.add(ticket)
		}
	}))
	defer mail.Close()
	deployment := newPythonDeployment(t, "mail", `import os, urllib.request
def handler(event, context):
    return urllib.request.urlopen(os.environ["MAIL"] + "/" + event["ticket"]).status`)
	deployment.Env, deployment.AllowEgress = map[string]string{"MAIL": mail.URL}, []string{mail.Listener.Addr().String()}
	cluster.deploy(t, deployment)
	run := func(arguments ...string) string { return runCommand(t, cluster.newCommand(t, arguments...)) }
	const retryDelay = 2 * time.Second
	run("update", "mail", "--async-retry-delay", retryDelay.String(), "--max-concurrency", "1")
	formatEvent := func(ticket string) string { return fmt.Sprintf(`{"ticket": %q}`, ticket) }
	sendEvent := func(ticket string) {
		header := http.Header{"X-Amz-Invocation-Type": {"Event"}, "X-Amz-Durable-Execution-Name": {ticket}}
		require.Eventually(t, func() bool {
			response, _ := cluster.sendRequest(t, http.MethodPost, "/2015-03-31/functions/mail/invocations", header, formatEvent(ticket))
			return response.StatusCode == http.StatusAccepted
		}, time.Minute, 10*time.Millisecond)
	}
	waitForResult := func(id string) (functionError string) {
		require.Eventually(t, func() bool {
			invocation, err := cluster.client.Get(t.Context(), "mail", id, time.Second)
			if err == nil {
				functionError = invocation.FunctionError
			}
			return err == nil && invocation.Completed
		}, time.Minute, 10*time.Millisecond)
		return functionError
	}

	isDown.Store(true)
	require.Equal(t, "HTTPError", cluster.invoke(t, "mail", "waited", formatEvent("waited")).FunctionError)
	sentAt := time.Now()
	sendEvent("lost")
	sendEvent("late")
	for _, store := range []string{"store-0", "store-1", "store-2"} {
		require.NoError(t, cluster.Kill(t.Context(), store))
		require.NoError(t, cluster.Restart(newContext(t), store))
	}
	require.Equal(t, "HTTPError", waitForResult("lost"))
	require.GreaterOrEqual(t, time.Since(sentAt), retryDelay+2*retryDelay)
	require.Empty(t, waitForResult("late"))
	for id, expectedCount := range map[string]int{"waited": 1, "lost": 3} {
		require.Equal(t, expectedCount, tries.get(id)-cluster.countProvisionalFailures(t, id, "host-0", "host-1"), id)
	}
	require.Equal(t, 2, tries.get("late"))

	require.Equal(t, formatEvent("lost"), run("event", "mail", "lost"))
	for _, arguments := range []string{"event mail late", "replay mail late", "event mail unknown"} {
		output, err := cluster.newCommand(t, strings.Fields(arguments)...).CombinedOutput()
		require.Error(t, err, arguments)
		require.Contains(t, string(output), "an event is kept if its invocation has failed")
	}

	isDown.Store(false)
	type replay struct{ ID, State string }
	replays := decodeJSON[[]replay](t, run("replay", "mail", "--failed", "--since", "10m", "--json"))
	require.Len(t, replays, 2)
	for index := range replays {
		require.Empty(t, waitForResult(replays[index].ID))
		replays[index].State = api.StateSucceeded
	}
	require.Equal(t, replays, decodeJSON[[]replay](t, run("replay", "mail", "waited", "lost", "--json")))
	require.Equal(t, []int{1, 1, 1}, []int{deliveries.get("waited"), deliveries.get("lost"), deliveries.get("late")})
}

func TestReplayOfAServerErrorThatRepeatsIsAFailure(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	deployment := newPythonDeployment(t, "shop", `def handler(event, context): return {"statusCode": 500}`)
	deployment.URL = api.URLPublic
	cluster.deploy(t, deployment)
	var failedID string
	require.Eventually(t, func() bool {
		response, _ := cluster.sendRequest(t, http.MethodGet, "/fn/shop/", nil, "")
		failedID = response.Header.Get(api.HeaderInvocationID)
		return response.StatusCode == http.StatusInternalServerError
	}, waitTimeout, pollInterval)

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		replays := decodeJSON[[]struct{ State string }](t, runCommand(t, cluster.newCommand(t, "replay", "shop", failedID, "--json")))
		require.NotEqual(collect, api.StateUnfinished, replays[0].State)
		assert.Equal(t, api.StateFailed, replays[0].State)
	}, waitTimeout, pollInterval)
	page, err := cluster.client.ListInvocations(newContext(t), "shop", client.ListOptions{OnlyFailed: true})
	require.NoError(t, err)
	require.Len(t, page.Invocations, 2)
}
