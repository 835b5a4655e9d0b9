//go:build upgrade

package upgrade

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

const nestedCallSource = `
import json, os, urllib.request
def call(function, event):
    url = f"{os.environ['AWS_ENDPOINT_URL_LAMBDA']}/2015-03-31/functions/{function}/invocations"
    return "X-Amz-Function-Error" not in urllib.request.urlopen(url, json.dumps(event).encode()).headers
def checkout(event, context):
    is_paid = any(call("order", event) for _ in range(3))
    if event.endswith("confirming"):
        urllib.request.urlopen(f"{os.environ['WITNESS_URL']}/confirm")
    return is_paid
def order(event, context):
    assert call("payment", event)
def payment(event, context):
    urllib.request.urlopen(f"{os.environ['WITNESS_URL']}/{event}?{context.aws_request_id}")
`

func startNestedCallCluster(t *testing.T, released *build, witness *httptest.Server) *testCluster {
	c, directory := released.startCluster(t, t.TempDir(), "--hosts", "1"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "app.py"), []byte(nestedCallSource), 0o644))
	for _, function := range []string{"payment", "order", "checkout"} {
		released.run(t, c.environment, "deploy", function, directory, "--runtime", api.RuntimePython, "--handler", "app."+function, "--timeout", "5m",
			"--env", "WITNESS_URL="+witness.URL, "--allow-egress", witness.Listener.Addr().String(), "--allow-invoke", "order", "--allow-invoke", "payment")
	}
	return c
}

// replayFailures waits for every replay that `burst replay --failed` begins, and returns that command's error.
func (c *testCluster) replayFailures(t *testing.T, function string) error {
	output, err := current.execute(t.Context(), c.environment, "replay", function, "--failed", "--json")
	for _, replay := range decodeJSON[[]struct{ ID string }](t, output) {
		if replay.ID != "" {
			require.Eventually(t, func() bool {
				invocation, err := c.client.Get(t.Context(), function, replay.ID, time.Second)
				return err == nil && invocation.Completed
			}, waitTimeout, 50*time.Millisecond)
		}
	}
	return err
}

// Before the upgrade, the second try of one order succeeds, and all three tries of the other fail. Each try has its own
// request ID, which is so only before cluster version 5.
func TestReplayOfAReleasesNestedCallsChargesEachOrderOnce(t *testing.T) {
	runForReleases(t, checkNestedCallsAreReplayedOnce, thirdRelease, lastOfVersion4)
}

func checkNestedCallsAreReplayedOnce(t *testing.T, released *build) {
	t.Parallel()
	var isUpgraded atomic.Bool
	var firstRequestIDs, ordersByChargeID sync.Map
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		firstID, _ := firstRequestIDs.LoadOrStore(r.URL.Path, r.URL.RawQuery)
		if isUpgraded.Load() || r.URL.Path == "/paid" && firstID != r.URL.RawQuery {
			ordersByChargeID.Store(r.URL.RawQuery, r.URL.Path)
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(witness.Close)

	c := startNestedCallCluster(t, released, witness)
	for order, expected := range map[string]string{"paid": "true", "unpaid": "false"} {
		require.Equal(t, expected, string(c.invoke(t, client.Request{Function: "checkout", ID: order, Event: []byte(`"` + order + `"`)}).Body))
	}
	require.NoError(t, c.Down())
	isUpgraded.Store(true)

	c = current.startCluster(t, c.Directory())
	for range 2 {
		err := c.replayFailures(t, "payment")
		var chargedOrders []any
		for _, order := range ordersByChargeID.Range {
			chargedOrders = append(chargedOrders, order)
		}
		require.ElementsMatch(t, []any{"/paid", "/unpaid"}, chargedOrders, "%v", err)
		require.ErrorContains(t, err, "may be another try of that call")
	}
}

// tryWitness is a payment provider that counts each order's tries, because those of cluster version 5 share one request ID.
// Before the upgrade it accepts only the second try of an order whose name begins with "paid", and never answers that of "paying".
type tryWitness struct {
	mutex      sync.Mutex
	isUpgraded bool
	// keys and chargeCounts are by order.
	keys         map[string][]string
	chargeCounts map[string]int
	blockedCount int
}

func (w *tryWitness) ServeHTTP(response http.ResponseWriter, r *http.Request) {
	order := r.URL.Path[1:]
	w.mutex.Lock()
	isBlocked := order == "confirm" && !w.isUpgraded
	if order != "confirm" {
		w.keys[order] = append(w.keys[order], r.URL.RawQuery)
		switch isSecondTry := len(w.keys[order]) == 2; {
		case w.isUpgraded || isSecondTry && strings.HasPrefix(order, "paid"):
			w.chargeCounts[order]++
		case isSecondTry && order == "paying":
			isBlocked = true
		default:
			response.WriteHeader(http.StatusBadGateway)
		}
	}
	if isBlocked {
		w.blockedCount++
	}
	w.mutex.Unlock()
	if isBlocked {
		<-r.Context().Done()
	}
}

// Two orders have ended before the upgrade, and three are unfinished: in the second try of the payment, after its success, and after
// three failures. The failed callees are replayed from the innermost one outwards, or the other way.
func TestNestedCallsOfTheLastReleaseKeepTheirKeysAndChargeEachOrderOnce(t *testing.T) {
	t.Parallel()
	for _, functions := range [][]string{{"payment", "order"}, {"order", "payment"}} {
		t.Run(functions[0]+" first", func(t *testing.T) { checkTriesKeepTheirKeys(t, functions) })
	}
}

func checkTriesKeepTheirKeys(t *testing.T, replayedFunctions []string) {
	t.Parallel()
	witness := &tryWitness{keys: map[string][]string{}, chargeCounts: map[string]int{}}
	server := httptest.NewServer(witness)
	t.Cleanup(server.CloseClientConnections)
	c := startNestedCallCluster(t, lastRelease, server)
	newRequest := func(order string) client.Request {
		return client.Request{Function: "checkout", ID: order, Event: []byte(`"` + order + `"`)}
	}
	expectedAnswers := map[string]string{"paid": "true", "unpaid": "false", "paying": "true", "paid-confirming": "true", "unpaid-confirming": "false"}
	for _, order := range []string{"paid", "unpaid"} {
		require.Equal(t, expectedAnswers[order], string(c.invoke(t, newRequest(order)).Body))
	}
	unfinishedOrders := []string{"paying", "paid-confirming", "unpaid-confirming"}
	for index, order := range unfinishedOrders {
		require.Eventually(t, func() bool {
			_, err := c.client.Enqueue(t.Context(), newRequest(order))
			witness.mutex.Lock()
			defer witness.mutex.Unlock()
			return err == nil && witness.blockedCount > index
		}, waitTimeout, 50*time.Millisecond)
	}
	require.NoError(t, c.Down())
	witness.mutex.Lock()
	witness.isUpgraded = true
	witness.mutex.Unlock()

	c = current.startCluster(t, c.Directory())
	expectedChargeCounts := map[string]int{}
	for order, expected := range expectedAnswers {
		assert.Equal(t, expected, string(c.invoke(t, newRequest(order)).Body), order)
		expectedChargeCounts[order] = 1
	}
	for _, function := range slices.Repeat(replayedFunctions, 2) {
		require.NoError(t, c.replayFailures(t, function))
		witness.mutex.Lock()
		assert.Equal(t, expectedChargeCounts, witness.chargeCounts, "after the replay of %s", function)
		for order, keys := range witness.keys {
			assert.Len(t, slices.Compact(slices.Clone(keys)), 1, "the request IDs of %s after the replay of %s", order, function)
		}
		witness.mutex.Unlock()
	}
}
