package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestFirstCapCountsUnfinishedInvocations(t *testing.T) {
	const runningCount = 4 // fewer than the shards, most of which therefore have nothing to declare
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Slots: 32})
	released := make(chan struct{})
	database := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-released:
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(database.CloseClientConnections)
	deployment := newPythonDeployment(t, "shop", `import os, urllib.request
def handler(event, context):
    urllib.request.urlopen(os.environ["DATABASE"])`)
	deployment.Env, deployment.AllowEgress = map[string]string{"DATABASE": database.URL}, []string{database.Listener.Addr().String()}
	deployment.TimeoutMs = 600_000
	cluster.deploy(t, deployment)
	for index := range runningCount {
		_, err := cluster.client.Enqueue(newContext(t), client.Request{Function: "shop", ID: fmt.Sprint("before-", index), Event: []byte("{}")})
		require.NoError(t, err)
	}

	runCommand(t, cluster.newCommand(t, "update", "shop", "--max-concurrency", fmt.Sprint(runningCount)))
	for index := range 30 {
		var status int
		require.Eventually(t, func() bool {
			response, _ := cluster.sendRequest(t, http.MethodPost, "/v1/functions/shop/invocations", http.Header{"Idempotency-Key": {fmt.Sprint("after-", index)}}, "{}")
			status = response.StatusCode
			return status != http.StatusServiceUnavailable
		}, waitTimeout, time.Millisecond)
		require.Equal(t, http.StatusTooManyRequests, status)
	}
	close(released)
	require.Empty(t, cluster.invoke(t, "shop", "last", "{}").FunctionError)
}
