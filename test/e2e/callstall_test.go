//go:build slow

package e2e

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// Each host has one slot, so the callee waits for the stopped host, and then runs there.
func TestCallerTimesOutOnlyWhileItsCalleeRuns(t *testing.T) {
	const callerTimeout = 3 * time.Second
	cluster := startCluster(t, localcluster.Options{Hosts: 2, Slots: 1})
	var runs idCounter
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if runs.add(r.URL.Path[1:]); r.URL.Path == "/slow" || runs.get("paused") == 1 {
			<-r.Context().Done()
		}
	}))
	t.Cleanup(witness.CloseClientConnections)
	callee := newPythonDeployment(t, "callee", `import os, urllib.request
def handler(event, context):
    urllib.request.urlopen(os.environ["WITNESS_URL"] + "/" + event)
    return event`)
	callee.Env, callee.AllowEgress = map[string]string{"WITNESS_URL": witness.URL}, []string{witness.Listener.Addr().String()}
	callee.TimeoutMs = 600_000
	relay := newPythonDeployment(t, "relay", relaySource)
	relay.AllowInvoke, relay.TimeoutMs = []string{"callee"}, uint32(callerTimeout.Milliseconds())
	cluster.deploy(t, callee)
	cluster.deploy(t, relay)

	require.NoError(t, cluster.Stop(t.Context(), "host-1"))
	request := client.Request{Function: "relay", ID: "order-1", Event: []byte(`[["callee", "paused"]]`)}
	_, err := cluster.client.Enqueue(newContext(t), request)
	require.NoError(t, err)
	time.Sleep(callerTimeout + time.Second)
	require.NoError(t, cluster.Restart(newContext(t), "host-1"))
	require.Eventually(t, func() bool { return runs.get("paused") > 0 }, waitTimeout, pollInterval)
	require.NoError(t, cluster.Pause(t.Context(), "host-1"))
	time.Sleep(callerTimeout + time.Second)
	require.NoError(t, cluster.Kill(t.Context(), "host-1"))
	require.NoError(t, cluster.Restart(newContext(t), "host-1"))
	result, err := cluster.client.Invoke(newContext(t), request)
	require.NoError(t, err)
	require.JSONEq(t, `["paused"]`, string(result.Body))

	require.Equal(t, "Sandbox.Timeout", cluster.invoke(t, "relay", "order-2", `[["callee", "slow"]]`).FunctionError)
}
