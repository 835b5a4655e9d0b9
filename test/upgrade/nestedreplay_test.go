//go:build upgrade

package upgrade

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
    return any(call("order", event) for _ in range(3))
def order(event, context):
    assert call("payment", event)
def payment(event, context):
    urllib.request.urlopen(f"{os.environ['WITNESS_URL']}/{event}?{context.aws_request_id}")
`

// Before the upgrade, the second try of one order succeeds, and all three tries of the other fail. Each try has its own
// request ID, which is so only before cluster version 5.
func TestReplayOfAReleasesNestedCallsChargesEachOrderOnce(t *testing.T) {
	runForReleases(t, checkNestedCallsAreReplayedOnce, thirdRelease)
}

func checkNestedCallsAreReplayedOnce(t *testing.T, released build) {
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

	c, directory := released.startCluster(t, t.TempDir(), "--hosts", "1"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "app.py"), []byte(nestedCallSource), 0o644))
	for _, function := range []string{"payment", "order", "checkout"} {
		released.run(t, c.environment, "deploy", function, directory, "--runtime", api.RuntimePython, "--handler", "app."+function, "--timeout", "5m",
			"--env", "WITNESS_URL="+witness.URL, "--allow-egress", witness.Listener.Addr().String(), "--allow-invoke", "order", "--allow-invoke", "payment")
	}
	for order, expected := range map[string]string{"paid": "true", "unpaid": "false"} {
		require.Equal(t, expected, string(c.invoke(t, client.Request{Function: "checkout", ID: order, Event: []byte(`"` + order + `"`)}).Body))
	}
	require.NoError(t, c.Down())
	isUpgraded.Store(true)

	c = current.startCluster(t, c.Directory())
	for range 2 {
		output, err := current.execute(t.Context(), c.environment, "replay", "payment", "--failed", "--json")
		for _, replay := range decodeJSON[[]struct{ ID string }](t, output) {
			if replay.ID != "" {
				require.Eventually(t, func() bool {
					invocation, err := c.client.Get(t.Context(), "payment", replay.ID, time.Second)
					return err == nil && invocation.Completed
				}, waitTimeout, 50*time.Millisecond)
			}
		}
		var chargedOrders []any
		for _, order := range ordersByChargeID.Range {
			chargedOrders = append(chargedOrders, order)
		}
		require.ElementsMatch(t, []any{"/paid", "/unpaid"}, chargedOrders, "%v", err)
		require.ErrorContains(t, err, "may be another try of that call")
	}
}
