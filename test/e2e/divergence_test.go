package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// timestampSource makes two calls that differ in every run, and then waits for the witness.
const timestampSource = `import json, os, time, urllib.request
from concurrent.futures import ThreadPoolExecutor

def call(index):
    url = os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/payment/invocations"
    try:
        urllib.request.urlopen(url, json.dumps([index, time.time()]).encode()).read()
    except OSError:
        urllib.request.urlopen(os.environ["WITNESS_URL"] + "/release")

def handler(event, context):
    if event != "order":
        return urllib.request.urlopen(os.environ["WITNESS_URL"] + "/charge").status
    list(ThreadPoolExecutor().map(call, range(2)))
    urllib.request.urlopen(os.environ["WITNESS_URL"] + "/wait")`

func TestDivergedRerunEndsLongBeforeItsTimeoutAndUndoesNothing(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2})
	var chargeCount, releaseCount atomic.Int32
	var isWaiting atomic.Bool
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/charge":
			chargeCount.Add(1)
		case "/release":
			releaseCount.Add(1)
		default:
			isWaiting.Store(true)
			<-r.Context().Done()
		}
	}))
	t.Cleanup(witness.Close)
	for function, callees := range map[string][]string{"payment": nil, "shop": {"payment"}} {
		deployment := newPythonDeployment(t, function, timestampSource)
		deployment.Env, deployment.AllowEgress = map[string]string{"WITNESS_URL": witness.URL}, []string{witness.Listener.Addr().String()}
		deployment.TimeoutMs, deployment.AllowInvoke = 900_000, callees
		cluster.deploy(t, deployment)
	}
	request := client.Request{Function: "shop", ID: "order-1", Event: []byte(`"order"`)}
	_, err := cluster.client.Enqueue(newContext(t), request)
	require.NoError(t, err)
	require.Eventually(t, isWaiting.Load, waitTimeout, pollInterval)
	hosts := cluster.NodeNames(api.RoleHost)
	for _, name := range hosts {
		require.NoError(t, cluster.Kill(t.Context(), name))
	}
	require.NoError(t, cluster.Restart(newContext(t), hosts[0]))

	invocation := cluster.waitForInvocation(t, request.Function, request.ID)
	require.Equal(t, "Platform.ReplayDiverged", invocation.FunctionError, "%s", invocation.Body)
	var saved struct{ Calls []struct{ Function string } }
	require.NoError(t, json.Unmarshal(invocation.Body, &saved))
	require.Len(t, saved.Calls, 2)
	require.Equal(t, []int32{2, 0}, []int32{chargeCount.Load(), releaseCount.Load()})
}
