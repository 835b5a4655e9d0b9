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

// Each host has one slot, so the run that fills the cap is on host-1, and the caller on host-0.
func TestWaitAtACapDoesNotCountAgainstTheCaller(t *testing.T) {
	const callerTimeout = 3 * time.Second
	cluster := startCluster(t, localcluster.Options{Hosts: 2, Slots: 1})
	var runs idCounter
	isReleased := make(chan struct{})
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if runs.add(r.URL.Path[1:]); r.URL.Path == "/holder" {
			select {
			case <-isReleased:
			case <-r.Context().Done():
			}
		}
	}))
	t.Cleanup(witness.CloseClientConnections)
	callee := newPythonDeployment(t, "callee", `import os, urllib.request
def handler(event, context):
    urllib.request.urlopen(os.environ["WITNESS_URL"] + "/" + event)
    return event`)
	callee.Env, callee.AllowEgress = map[string]string{"WITNESS_URL": witness.URL}, []string{witness.Listener.Addr().String()}
	callee.TimeoutMs, callee.MaxConcurrency = 600_000, 1
	relay := newPythonDeployment(t, "relay", relaySource)
	relay.AllowInvoke, relay.TimeoutMs = []string{"callee"}, uint32(callerTimeout.Milliseconds())
	cluster.deploy(t, callee)
	cluster.deploy(t, relay)

	require.NoError(t, cluster.Stop(t.Context(), "host-0"))
	_, err := cluster.client.Enqueue(newContext(t), client.Request{Function: "callee", ID: "holder", Event: []byte(`"holder"`)})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return runs.get("holder") > 0 }, waitTimeout, pollInterval)
	require.NoError(t, cluster.Restart(newContext(t), "host-0"))

	request := client.Request{Function: "relay", ID: "order-2", Event: []byte(`[["callee", "second"]]`)}
	_, err = cluster.client.Enqueue(newContext(t), request)
	require.NoError(t, err)
	time.Sleep(callerTimeout + time.Second)
	require.NoError(t, cluster.Pause(t.Context(), "host-1"))
	time.Sleep(callerTimeout + 2*time.Second)
	close(isReleased)
	require.NoError(t, cluster.Resume(t.Context(), "host-1"))
	result, err := cluster.client.Invoke(newContext(t), request)
	require.NoError(t, err)
	require.JSONEq(t, `["second"]`, string(result.Body))
}
