//go:build slow

package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// startCheckout submits the event order-1 to checkout, which calls order, which calls payment. Each repeats a failed call
// once, and then reports its request ID to witness.
func startCheckout(t *testing.T, cluster *testCluster, witness *httptest.Server) {
	for function, callees := range map[string][]string{"checkout": {"order"}, "order": {"payment"}, "payment": nil} {
		deployment := newPythonDeployment(t, function, `import os, urllib.request
def handler(event, context):
    if callee := os.environ.get("CALLEE"):
        url = f"{os.environ['AWS_ENDPOINT_URL_LAMBDA']}/2015-03-31/functions/{callee}/invocations"
        assert any("X-Amz-Function-Error" not in urllib.request.urlopen(url, b"{}").headers for _ in range(2))
    urllib.request.urlopen(os.environ["WITNESS_URL"] + "?" + context.aws_request_id)`)
		deployment.Env, deployment.AllowEgress = map[string]string{"WITNESS_URL": witness.URL + "/" + function}, []string{witness.Listener.Addr().String()}
		deployment.AllowInvoke, deployment.TimeoutMs = callees, 600_000
		deployment.AsyncRetries, deployment.AsyncRetryDelayMs = new(uint32(1)), 1000
		for _, callee := range callees {
			deployment.Env["CALLEE"] = callee
		}
		cluster.deploy(t, deployment)
	}
	submitCheckout(t, cluster)
}

func submitCheckout(t *testing.T, cluster *testCluster) {
	require.Eventually(t, func() bool {
		header := http.Header{"X-Amz-Invocation-Type": {"Event"}, "X-Amz-Durable-Execution-Name": {"order-1"}}
		response, _ := cluster.sendRequest(t, http.MethodPost, "/2015-03-31/functions/checkout/invocations", header, "{}")
		return response.StatusCode == http.StatusAccepted
	}, waitTimeout, pollInterval)
}

// The first run of checkout fails once both results have expired.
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
	startCheckout(t, cluster, witness)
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

// order charges through payment and fails twice. checkout repeats it once itself, and once in its retry. An operator
// then replays both failures.
func TestRepeatsOfAFailedCalleeChargeOnce(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	var mu sync.Mutex
	requestIDs := map[string][]string{}
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		requestIDs[r.URL.Path] = append(requestIDs[r.URL.Path], r.URL.RawQuery)
		mu.Unlock()
		if r.URL.Path != "/order" {
			return
		}
		// A count of requests would include the reruns that follow a pause of the host.
		for {
			repeat, err := cluster.client.Get(r.Context(), "order", r.URL.RawQuery+"-r1", 0)
			if _, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
				continue
			}
			if err != nil || !repeat.Completed {
				w.WriteHeader(http.StatusInternalServerError)
			}
			return
		}
	}))
	t.Cleanup(witness.Close)
	startCheckout(t, cluster, witness)
	readHeader := func(function, id string) (header http.Header) {
		require.Eventually(t, func() bool {
			response, _ := cluster.sendRequest(t, http.MethodGet, "/v1/functions/"+function+"/invocations/"+id, nil, "")
			header = response.Header
			return response.StatusCode == http.StatusOK
		}, waitTimeout, pollInterval)
		return header
	}
	require.Empty(t, readHeader("checkout", "order-1").Get(api.HeaderFunctionError))
	mu.Lock()
	requestID := requestIDs["/order"][0]
	mu.Unlock()
	for failedID, expectedID := range map[string]string{requestID: requestID + "-r1", requestID + "-r1": requestID + "-r2"} {
		replay, err := cluster.client.Replay(newContext(t), "order", failedID)
		require.NoError(t, err)
		require.Equal(t, expectedID, replay.ID)
		require.True(t, replay.Completed, "the caller has made this try")
	}
	require.Empty(t, readHeader("order", requestID+"-r2").Get(api.HeaderFunctionError))
	mu.Lock()
	defer mu.Unlock()
	attemptCount, err := strconv.Atoi(readHeader("payment", requestIDs["/payment"][0]).Get(api.HeaderAttempt))
	require.NoError(t, err)
	require.LessOrEqual(t, len(requestIDs["/payment"]), attemptCount, "only a rerun may run payment again")
	require.Len(t, slices.Compact(requestIDs["/payment"]), 1)
	require.GreaterOrEqual(t, len(requestIDs["/order"]), 3)
	orderAttemptCount := 0
	for _, suffix := range []string{"", "-r1", "-r2"} {
		count, err := strconv.Atoi(readHeader("order", requestID+suffix).Get(api.HeaderAttempt))
		require.NoError(t, err)
		orderAttemptCount += count
	}
	require.LessOrEqual(t, len(requestIDs["/order"]), orderAttemptCount, "only a rerun may run a try of order again")
	require.Len(t, slices.Compact(requestIDs["/order"]), 1)
	require.NotEmpty(t, readHeader("order", requestIDs["/order"][0]).Get(api.HeaderFunctionError), "the first result is unchanged")
}

// order charges through payment, and fails in all three tries that checkout makes: its retry gets the recorded failure of
// the first call, and repeats the second. The replay of the last try runs order.
func TestReplayOfTheLastTryKeepsItsRequestIDAndItsCalls(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	var isOrderFixed atomic.Bool
	var mu sync.Mutex
	requestIDs := map[string][]string{}
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		requestIDs[r.URL.Path] = append(requestIDs[r.URL.Path], r.URL.RawQuery)
		if r.URL.Path == "/order" && !isOrderFixed.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	t.Cleanup(witness.Close)
	listRequestIDs := func(function string) []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(requestIDs["/"+function])
	}
	startCheckout(t, cluster, witness)
	require.NotEmpty(t, cluster.waitForInvocation(t, "checkout", "order-1").FunctionError)
	requestID := listRequestIDs("order")[0]
	isOrderFixed.Store(true)
	runCommand(t, cluster.newCommand(t, "replay", "order", "--failed"))

	require.NotEmpty(t, cluster.waitForInvocation(t, "order", requestID+"-r2").FunctionError)
	require.Empty(t, cluster.waitForInvocation(t, "order", requestID+"-r3").FunctionError)
	require.Equal(t, []string{requestID}, slices.Compact(listRequestIDs("order")))
	chargeIDs := listRequestIDs("payment")
	require.LessOrEqual(t, len(chargeIDs), cluster.waitForInvocation(t, "payment", chargeIDs[0]).Attempt, "only a rerun may run payment again")
	require.Len(t, slices.Compact(chargeIDs), 1)
}

// payment fails until its third try, which a replay submits. checkout makes its second call only after that.
func TestReplaysAndTheCallerShareTheTriesOfACall(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	var isProviderUp atomic.Bool
	var chargeCount atomic.Int32
	requestIDs, isReplayed := make(chan string, 64), make(chan struct{})
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/checkout":
			select {
			case <-isReplayed:
			case <-t.Context().Done():
			}
		case isProviderUp.Load():
			chargeCount.Add(1)
		default:
			requestIDs <- r.URL.RawQuery
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(witness.Close)
	for function, callees := range map[string][]string{"checkout": {"payment"}, "payment": nil} {
		deployment := newPythonDeployment(t, function, `import os, urllib.request
def call_payment():
    url = f"{os.environ['AWS_ENDPOINT_URL_LAMBDA']}/2015-03-31/functions/payment/invocations"
    return urllib.request.urlopen(url, b"{}").headers
def handler(event, context):
    if context.function_name == "checkout":
        call_payment()
    urllib.request.urlopen(os.environ["WITNESS_URL"] + "?" + context.aws_request_id)
    if context.function_name == "checkout":
        return call_payment().get("X-Amz-Function-Error", "charged")`)
		deployment.Env, deployment.AllowEgress = map[string]string{"WITNESS_URL": witness.URL + "/" + function}, []string{witness.Listener.Addr().String()}
		deployment.AllowInvoke, deployment.TimeoutMs = callees, 600_000
		cluster.deploy(t, deployment)
	}
	submitCheckout(t, cluster)
	require.Eventually(t, func() bool { return len(requestIDs) > 0 }, waitTimeout, pollInterval)
	requestID := <-requestIDs
	replayFailures := func() { runCommand(t, cluster.newCommand(t, "replay", "payment", "--failed")) }
	require.NotEmpty(t, cluster.waitForInvocation(t, "payment", requestID).FunctionError)
	replayFailures()
	require.NotEmpty(t, cluster.waitForInvocation(t, "payment", requestID+"-r1").FunctionError)
	isProviderUp.Store(true)
	replayFailures()
	close(isReplayed)
	require.JSONEq(t, `"charged"`, string(cluster.waitForInvocation(t, "checkout", "order-1").Body))
	replayFailures()

	charge := cluster.waitForInvocation(t, "payment", requestID+"-r2")
	require.Empty(t, charge.FunctionError)
	require.LessOrEqual(t, int(chargeCount.Load()), charge.Attempt, "only a rerun may charge again")
	_, err := cluster.client.Get(newContext(t), "payment", requestID+"-r3", 0)
	require.Error(t, err, "no try may follow the success")
}

func TestSecondUseOfAnExpiredIDRunsItsCallsAgainUnderTheSameRequestIDs(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, NodeFlags: []string{"--result-retention", "2s"}})
	var chargeIDs sync.Map
	var chargeCount atomic.Int64
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/payment" {
			chargeIDs.Store(r.URL.RawQuery, nil)
			chargeCount.Add(1)
		}
	}))
	t.Cleanup(witness.Close)
	waitForCharges := func(expectedCount int) {
		require.Eventually(t, func() bool {
			response, _ := cluster.sendRequest(t, http.MethodGet, "/v1/functions/checkout/invocations/order-1", nil, "")
			return response.StatusCode == http.StatusNotFound
		}, waitTimeout, pollInterval)
		count := 0
		for range chargeIDs.Range {
			count++
		}
		require.Equal(t, 1, count)
		require.GreaterOrEqual(t, int(chargeCount.Load()), expectedCount) // A repeated submit may arrive after the expiry too.
	}
	startCheckout(t, cluster, witness)
	waitForCharges(1)
	submitCheckout(t, cluster)
	waitForCharges(2)
}
