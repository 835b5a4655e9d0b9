//go:build upgrade

package upgrade

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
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

// checkoutSource charges an order twice on purpose, with equal calls, and then asks the witness whether to go on.
const checkoutSource = `
import json, os, urllib.request
def post(url, body):
    return urllib.request.urlopen(url, json.dumps(body).encode()).read().decode()
def charge(event, context):
    post(os.environ["WITNESS_URL"] + "/charge", event)
    return context.aws_request_id
def checkout(event, context):
    url = os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/charge/invocations"
    ids = [json.loads(post(url, event)) for _ in range(2)]
    post(os.environ["WITNESS_URL"] + "/" + event, ids)
    return ids
`

// sendEvent makes an invocation of the type Event.
func (c *testCluster) sendEvent(t *testing.T, function, id, event string) {
	config := c.ClientConfig()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, config.Endpoints[0]+"/2015-03-31/functions/"+function+"/invocations", strings.NewReader(event))
		require.NoError(collect, err)
		request.Header = http.Header{"Authorization": {"Bearer " + config.Token}, "X-Amz-Invocation-Type": {"Event"}, "X-Amz-Durable-Execution-Name": {id}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(collect, err)
		require.NoError(collect, response.Body.Close())
		require.Equal(collect, http.StatusAccepted, response.StatusCode)
	}, waitTimeout, 50*time.Millisecond)
}

func TestInterruptedCallerAndWaitingRetryKeepTheirCalls(t *testing.T) {
	runForReleases(t, checkCallsKeepTheirIDs, thirdRelease, lastRelease)
}

func checkCallsKeepTheirIDs(t *testing.T, released *build) {
	t.Parallel()
	var isUpgraded atomic.Bool
	var mutex sync.Mutex
	bodies := map[string][]string{}
	getBodies := func(path string) []string {
		mutex.Lock()
		defer mutex.Unlock()
		return bodies[path]
	}
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mutex.Lock()
		bodies[r.URL.Path] = append(bodies[r.URL.Path], strings.ReplaceAll(string(body), " ", ""))
		mutex.Unlock()
		switch {
		case isUpgraded.Load():
		case r.URL.Path == "/interrupted":
			<-r.Context().Done()
		case r.URL.Path == "/retried":
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(witness.CloseClientConnections)

	c, directory := released.startCluster(t, t.TempDir(), "--hosts", "2"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "app.py"), []byte(checkoutSource), 0o644))
	for _, function := range []string{"charge", "checkout"} {
		released.run(t, c.environment, "deploy", function, directory, "--runtime", api.RuntimePython, "--handler", "app."+function, "--timeout", "5m",
			"--env", "WITNESS_URL="+witness.URL, "--allow-egress", witness.Listener.Addr().String(), "--allow-invoke", "charge",
			"--async-retries", "6", "--async-retry-delay", "3s")
	}
	orders := []string{"interrupted", "retried"}
	for _, order := range orders {
		c.sendEvent(t, "checkout", order, `"`+order+`"`)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NotEmpty(collect, getBodies("/interrupted"))
		require.Greater(collect, len(getBodies("/retried")), 1, "a retry must be committed")
	}, waitTimeout, 50*time.Millisecond)
	require.NoError(t, c.Down())
	isUpgraded.Store(true)

	c = current.startCluster(t, c.Directory())
	for _, order := range orders {
		invocation := c.invoke(t, client.Request{Function: "checkout", ID: order, Event: []byte(`"` + order + `"`)})
		require.Empty(t, invocation.FunctionError, "%s", invocation.Body)
		require.JSONEq(t, getBodies("/" + order)[0], string(invocation.Body), "the calls must keep their IDs")
	}
	require.ElementsMatch(t, []string{`"interrupted"`, `"interrupted"`, `"retried"`, `"retried"`}, getBodies("/charge"))
}
