//go:build upgrade

package upgrade

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// orderSource holds a seat, and then pays through a capped function that calls the bank. Every step reports its key.
const orderSource = `
import json, os, urllib.request
def report(step, order, context):
    urllib.request.urlopen(f"{os.environ['WITNESS_URL']}/{step}/{order}/{context.aws_request_id}").read()
    return context.aws_request_id
def call(function, order):
    url = f"{os.environ['AWS_ENDPOINT_URL_LAMBDA']}/2015-03-31/functions/{function}/invocations"
    return json.load(urllib.request.urlopen(url, json.dumps(order).encode()))
def hold(order, context):
    return report("hold", order, context)
def bank(order, context):
    return report("bank", order, context)
def payment(order, context):
    return [call("bank", order), report("payment", order, context)]
def shop(order, context):
    return [call("hold", order), *call("payment", order)]
`

// keyWitness records the keys of each step of each order, and blocks the payments until they are allowed.
type keyWitness struct {
	mutex         sync.Mutex
	keys          map[string][]string
	allowsPayment bool
}

func (w *keyWitness) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	parts := strings.Split(r.URL.Path, "/")
	name := parts[1] + "/" + parts[2]
	w.mutex.Lock()
	w.keys[name] = append(w.keys[name], parts[3])
	isBlocked := parts[1] == "payment" && !w.allowsPayment
	w.mutex.Unlock()
	if isBlocked {
		<-r.Context().Done()
	}
}

func (w *keyWitness) getKeys() map[string][]string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.keys)
}

// At the upgrade, one order is in its payment, and two wait at the payment's cap. A caller that the release has held on its
// host after a timeout has the same record as those.
func TestCallersThatWaitAtTheUpgradeKeepTheirKeys(t *testing.T) {
	t.Parallel()
	witness := &keyWitness{keys: map[string][]string{}}
	server := httptest.NewServer(witness)
	t.Cleanup(server.CloseClientConnections)
	c, directory := lastRelease.startCluster(t, t.TempDir(), "--hosts", "2"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "app.py"), []byte(orderSource), 0o644))
	for function, flags := range map[string][]string{
		"hold": nil, "bank": nil, "payment": {"--allow-invoke", "bank", "--max-concurrency", "1"}, "shop": {"--allow-invoke", "hold", "--allow-invoke", "payment"},
	} {
		lastRelease.run(t, c.environment, append([]string{
			"deploy", function, directory, "--runtime", api.RuntimePython, "--handler", "app." + function, "--timeout", "5m",
			"--env", "WITNESS_URL=" + server.URL, "--allow-egress", server.Listener.Addr().String(),
		}, flags...)...)
	}
	lastSteps := []string{"payment/paying", "hold/second", "hold/third"}
	var requests []client.Request
	for _, step := range lastSteps {
		_, order, _ := strings.Cut(step, "/")
		requests = append(requests, client.Request{Function: "shop", ID: order, Event: fmt.Appendf(nil, "%q", order)})
		_, err := c.client.Enqueue(newContext(t), requests[len(requests)-1])
		require.NoError(t, err)
		require.EventuallyWithT(t, func(collect *assert.CollectT) { require.Contains(collect, witness.getKeys(), step) }, waitTimeout, 50*time.Millisecond)
	}
	backupPath := filepath.Join(t.TempDir(), "cluster.backup")
	lastRelease.run(t, c.environment, "backup", backupPath)
	require.NoError(t, c.Down())
	witness.mutex.Lock()
	witness.allowsPayment = true
	witness.mutex.Unlock()

	// The backup's orders run once more, so they must also keep the keys of the upgraded directory.
	checkOrders := func(t *testing.T) {
		upgraded := current.startCluster(t, c.Directory())
		for _, request := range requests {
			invocation := upgraded.invoke(t, request)
			require.Empty(t, invocation.FunctionError, "%s: %s", request.ID, invocation.Body)
			var answeredKeys []string
			require.NoError(t, json.Unmarshal(invocation.Body, &answeredKeys))
			keys := witness.getKeys()
			for index, step := range []string{"hold", "bank", "payment"} {
				require.Equal(t, answeredKeys[index:index+1], slices.Compact(slices.Clone(keys[step+"/"+request.ID])), "%s of %s", step, request.ID)
			}
		}
		for _, step := range []string{"hold/paying", "bank/paying"} {
			require.Len(t, witness.getKeys()[step], 1, "a finished call must not run again")
		}
	}
	t.Run("directory", checkOrders)
	t.Run("backup", func(t *testing.T) {
		c.restoreBackup(t, backupPath)
		checkOrders(t)
	})
}
