//go:build slow

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const delayedCallbackSource = `import json, os, threading, urllib.request

def report_step(step):
    """Returns the timeout of the next call."""
    return json.load(urllib.request.urlopen(os.environ["WITNESS_URL"] + "/" + step))

def call_function(function, event, timeout, headers={}):
    url = f"{os.environ['AWS_ENDPOINT_URL_LAMBDA']}/2015-03-31/functions/{function}/invocations"
    urllib.request.urlopen(urllib.request.Request(url, json.dumps(event).encode(), headers), timeout=timeout).read()

def handler(event, context):
    if event == "order":
        threading.Thread(target=call_function, args=("payment", "charge", None, {"X-Amz-Durable-Execution-Name": "payment-1"})).start()
        call_function("export", "export", report_step("order"))
    elif event == "charge":
        call_function("shop", "notification", report_step("charge"), {"X-Amz-Invocation-Type": "Event", "X-Amz-Durable-Execution-Name": "notification-1"})
    return event`

// shop and payment have reserved both slots of host-0, so shop's call of export stalls until host-1 returns. Meanwhile
// payment's callback needs the token that shop has held until its suspension.
func TestCallbackGetsTheTokenOfASuspendedCaller(t *testing.T) {
	const shortTimeoutSeconds, stallTime = 3, 15 * time.Second
	cluster := startCluster(t, localcluster.Options{Hosts: 2, Slots: 2})
	var runs idCounter
	var callTimeoutSeconds atomic.Int32
	callTimeoutSeconds.Store(shortTimeoutSeconds)
	charged, reportCharge := context.WithCancel(t.Context())
	defer reportCharge()
	released, releaseCallback := context.WithCancel(t.Context())
	defer releaseCallback()
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch runs.add(r.URL.Path[1:]); r.URL.Path {
		case "/order":
			<-charged.Done()
		case "/charge":
			reportCharge()
			<-released.Done()
		}
		fmt.Fprint(w, callTimeoutSeconds.Load())
	}))
	t.Cleanup(witness.Close)
	shop, payment := newPythonDeployment(t, "shop", delayedCallbackSource), newPythonDeployment(t, "payment", delayedCallbackSource)
	shop.AllowInvoke, shop.MaxConcurrency, payment.AllowInvoke = []string{"payment", "export"}, 1, []string{"shop"}
	cluster.deployPython(t, "export", delayedCallbackSource)
	for _, deployment := range []client.Deployment{shop, payment} {
		deployment.Env, deployment.AllowEgress = map[string]string{"WITNESS_URL": witness.URL}, []string{witness.Listener.Addr().String()}
		deployment.TimeoutMs, deployment.ReservedConcurrency = 600_000, 1
		cluster.deploy(t, deployment)
	}

	require.NoError(t, cluster.Stop(t.Context(), "host-1"))
	_, err := cluster.client.Enqueue(newContext(t), client.Request{Function: "shop", ID: "order-1", Event: []byte(`"order"`)})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.NotZero(t, cluster.sumSeries(t, api.RoleStore, "burst_ledger_suspended_total"))
	}, waitTimeout, pollInterval)
	releaseCallback()
	time.Sleep(stallTime)
	require.Equal(t, 1, runs.get("order"))
	require.Equal(t, 1, runs.get("charge"))
	require.Equal(t, `"notification"`, string(cluster.waitForInvocation(t, "shop", "notification-1").Body))

	callTimeoutSeconds.Store(int32(waitTimeout / time.Second))
	require.NoError(t, cluster.Restart(newContext(t), "host-1"))
	require.Equal(t, `"order"`, string(cluster.waitForInvocation(t, "shop", "order-1").Body))
	require.Equal(t, `"charge"`, string(cluster.waitForInvocation(t, "payment", "payment-1").Body))
	require.Equal(t, `"notification"`, string(cluster.waitForInvocation(t, "shop", "notification-1").Body))
	require.Equal(t, 1, runs.get("charge"))
}
