//go:build slow

package e2e

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// checkout calls order, which calls payment. The first run of checkout fails once both results have expired.
func TestRetryAfterExpiryKeepsTheIDsOfAChainOfCalls(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, NodeFlags: []string{"--result-retention", "2s"}})
	charges, orders, isExpired := make(chan string, 16), make(chan string, 16), make(chan struct{})
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/payment":
			charges <- r.URL.RawQuery
		case "/order":
			orders <- r.URL.RawQuery
		default:
			select {
			case <-isExpired:
			case <-r.Context().Done():
			}
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	t.Cleanup(witness.CloseClientConnections)
	for function, callees := range map[string][]string{"checkout": {"order"}, "order": {"payment"}, "payment": nil} {
		deployment := newPythonDeployment(t, function, `import os, urllib.request
def handler(event, context):
    if callee := os.environ.get("CALLEE"):
        urllib.request.urlopen(f"{os.environ['AWS_ENDPOINT_URL_LAMBDA']}/2015-03-31/functions/{callee}/invocations", b"{}").read()
    urllib.request.urlopen(os.environ["WITNESS_URL"] + "?" + context.aws_request_id)`)
		deployment.Env, deployment.AllowEgress = map[string]string{"WITNESS_URL": witness.URL + "/" + function}, []string{witness.Listener.Addr().String()}
		deployment.AllowInvoke, deployment.TimeoutMs = callees, 600_000
		deployment.AsyncRetries, deployment.AsyncRetryDelayMs = new(uint32(1)), 1000
		for _, callee := range callees {
			deployment.Env["CALLEE"] = callee
		}
		cluster.deploy(t, deployment)
	}
	require.Eventually(t, func() bool {
		header := http.Header{"X-Amz-Invocation-Type": {"Event"}, "X-Amz-Durable-Execution-Name": {"order-1"}}
		response, _ := cluster.sendRequest(t, http.MethodPost, "/2015-03-31/functions/checkout/invocations", header, "{}")
		return response.StatusCode == http.StatusAccepted
	}, waitTimeout, pollInterval)
	receiveID := func(ids chan string) string {
		require.Eventually(t, func() bool { return len(ids) > 0 }, waitTimeout, pollInterval)
		return <-ids
	}
	expectedIDs := map[string]string{"payment": receiveID(charges), "order": receiveID(orders)}
	for function, id := range expectedIDs {
		require.Eventually(t, func() bool {
			response, _ := cluster.sendRequest(t, http.MethodGet, "/v1/functions/"+function+"/invocations/"+id, nil, "")
			return response.StatusCode == http.StatusNotFound
		}, waitTimeout, pollInterval)
	}
	close(isExpired)
	require.Equal(t, expectedIDs, map[string]string{"payment": receiveID(charges), "order": receiveID(orders)})
}
