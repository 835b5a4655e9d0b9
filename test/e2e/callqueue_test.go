package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// stepSource reports its start, makes the call in its event, and returns that call's answer.
const stepSource = `import json, os, time, urllib.request

def handler(step, context):
    urllib.request.urlopen(os.environ["WITNESS_URL"] + "/" + step["Label"]).read()
    if not (callee := step["Next"]):
        return step["Label"]
    time.sleep(step["DelaySeconds"])
    url = f"{os.environ['AWS_ENDPOINT_URL_LAMBDA']}/2015-03-31/functions/{callee['Function']}/invocations"
    request = urllib.request.Request(url, json.dumps(callee).encode(), callee["Headers"] or {})
    try:
        return json.loads(urllib.request.urlopen(request, timeout=step["TimeoutSeconds"] or None).read() or '"accepted"')
    except TimeoutError:
        if step["HasFallback"]:
            return "fallback"
        if step["ReportsFailure"]:
            urllib.request.urlopen(os.environ["WITNESS_URL"] + "/failure-of-" + step["Label"]).read()
        raise`

// callStep is the event of stepSource. Headers belong to the call of this step, and the last five fields to that of Next.
type callStep struct {
	Function, Label              string
	Headers                      map[string]string
	Next                         *callStep
	DelaySeconds, TimeoutSeconds float64
	HasFallback, ReportsFailure  bool
}

// stepWitness records the starts of steps. It holds those whose label starts with "holder" until releaseHolders.
type stepWitness struct {
	t              *testing.T
	cluster        *testCluster
	server         *httptest.Server
	releaseHolders func()

	mu     sync.Mutex
	labels []string
}

func newStepWitness(t *testing.T, cluster *testCluster) *stepWitness {
	isReleased := make(chan struct{})
	w := &stepWitness{t: t, cluster: cluster, releaseHolders: sync.OnceFunc(func() { close(isReleased) })}
	w.server = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		w.mu.Lock()
		w.labels = append(w.labels, r.URL.Path[1:])
		w.mu.Unlock()
		if strings.HasPrefix(r.URL.Path, "/holder") {
			<-isReleased
		}
	}))
	t.Cleanup(w.server.Close)
	t.Cleanup(w.releaseHolders)
	return w
}

func (w *stepWitness) deployFunction(function string, maxConcurrency uint32, callees ...string) {
	deployment := newPythonDeployment(w.t, function, stepSource)
	deployment.Env, deployment.AllowEgress = map[string]string{"WITNESS_URL": w.server.URL}, []string{w.server.Listener.Addr().String()}
	deployment.TimeoutMs, deployment.MaxConcurrency, deployment.AllowInvoke = 600_000, maxConcurrency, callees
	w.cluster.deploy(w.t, deployment)
}

func (w *stepWitness) listStarts(labelPrefix string) []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.labels), func(label string) bool { return !strings.HasPrefix(label, labelPrefix) })
}

func (w *stepWitness) buildRequest(step callStep) client.Request {
	event, err := json.Marshal(step)
	require.NoError(w.t, err)
	return client.Request{Function: step.Function, ID: step.Label, Event: event}
}

// startStep invokes step under its label, and waits for its handler.
func (w *stepWitness) startStep(step callStep) {
	_, err := w.cluster.client.Enqueue(newContext(w.t), w.buildRequest(step))
	require.NoError(w.t, err)
	require.Eventually(w.t, func() bool { return slices.Contains(w.listStarts(""), step.Label) }, waitTimeout, pollInterval)
}

func (w *stepWitness) requireAnswer(function, id, expected string) {
	require.JSONEq(w.t, fmt.Sprintf("%q", expected), string(w.cluster.waitForInvocation(w.t, function, id).Body))
}

func TestQueuedCalls(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2, Slots: 16})

	// The write may be a release, so no run may confirm the order afterwards.
	t.Run("a write after a stalled call makes its timeout the result", func(t *testing.T) {
		w := newStepWitness(t, cluster)
		w.deployFunction("bank", 1)
		w.deployFunction("store", 0, "bank")
		w.startStep(callStep{Function: "bank", Label: "holder"})
		w.startStep(callStep{Function: "store", Label: "order", TimeoutSeconds: 0.5, ReportsFailure: true, Next: &callStep{Function: "bank", Label: "charge"}})
		require.Eventually(t, func() bool { return len(w.listStarts("failure-of-order")) > 0 }, waitTimeout, pollInterval)
		w.releaseHolders()
		require.Equal(t, "TimeoutError", cluster.waitForInvocation(t, "store", "order").FunctionError)
	})

	// The callers reach their calls late, and give up quickly. Each can start only because the one before has freed the
	// only token of shop.
	t.Run("suspended callers keep their positions across a restart", func(t *testing.T) {
		w := newStepWitness(t, cluster)
		w.deployFunction("payment", 1, "shop")
		w.deployFunction("shop", 1, "payment")
		w.startStep(callStep{Function: "payment", Label: "holder"})
		var charges []string
		for index := range 4 {
			charges = append(charges, fmt.Sprint("charge-", index))
			w.startStep(callStep{
				Function: "shop", Label: fmt.Sprint("order-", index), DelaySeconds: 0.6, TimeoutSeconds: 0.5,
				Next: &callStep{Function: "payment", Label: charges[index]},
			})
		}
		w.startStep(callStep{Function: "shop", Label: "last"})
		stores := cluster.NodeNames(api.RoleStore)
		for _, name := range stores {
			require.NoError(t, cluster.Kill(t.Context(), name))
			require.NoError(t, cluster.Restart(newContext(t), name))
		}
		require.Empty(t, w.listStarts("charge"))

		w.releaseHolders()
		for index, charge := range charges {
			w.requireAnswer("shop", fmt.Sprint("order-", index), charge)
		}
		require.ElementsMatch(t, charges, w.listStarts("charge"))
	})

	t.Run("recursion is deeper than its cap and its attempts", func(t *testing.T) {
		w := newStepWitness(t, cluster)
		w.deployFunction("recurse", 1, "recurse")
		step := callStep{Function: "recurse", Label: "leaf"}
		for level := range 8 {
			step = callStep{Function: "recurse", Label: fmt.Sprint("level-", level), TimeoutSeconds: 0.3, Next: new(step)}
		}
		w.startStep(step)
		w.requireAnswer("recurse", step.Label, "leaf")
		require.Len(t, w.listStarts("leaf"), 1)
	})

	t.Run("uncapped callee calls back into a full cap", func(t *testing.T) {
		w := newStepWitness(t, cluster)
		w.deployFunction("front", 1, "back")
		w.deployFunction("back", 0, "front")
		callback := &callStep{Function: "back", Label: "back", TimeoutSeconds: 0.3, Next: &callStep{Function: "front", Label: "callback"}}
		w.startStep(callStep{Function: "front", Label: "order", TimeoutSeconds: 3, Next: callback})
		w.requireAnswer("front", "order", "callback")
		require.Len(t, w.listStarts("callback"), 1)
	})

	t.Run("result cancels an unnamed call and keeps a named one", func(t *testing.T) {
		w := newStepWitness(t, cluster)
		w.deployFunction("price", 1)
		w.deployFunction("page", 0, "price")
		w.startStep(callStep{Function: "price", Label: "holder"})
		for label, headers := range map[string]map[string]string{"unnamed": nil, "named": {"X-Amz-Durable-Execution-Name": "named"}} {
			call := &callStep{Function: "price", Label: "price-" + label, Headers: headers}
			w.startStep(callStep{Function: "page", Label: label, TimeoutSeconds: 2, HasFallback: true, Next: call})
		}
		w.requireAnswer("page", "unnamed", "fallback")
		w.requireAnswer("page", "named", "fallback")

		w.releaseHolders()
		w.requireAnswer("price", "named", "price-named")
		require.Eventually(t, func() bool {
			page, err := cluster.client.ListInvocations(newContext(t), "price", client.ListOptions{OnlyFailed: true})
			return err == nil && len(page.Invocations) == 1 && page.Invocations[0].ErrorType == "Platform.Cancelled"
		}, waitTimeout, pollInterval)
		require.Equal(t, []string{"price-named"}, w.listStarts("price"))
	})

	// The cap lets b start only once a is suspended. Two running handlers would end by their own timeouts.
	t.Run("mutual joins save a timeout", func(t *testing.T) {
		join := newPythonDeployment(t, "join", `import json, os, urllib.request
def handler(other, context):
    url = os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/join/invocations"
    request = urllib.request.Request(url, json.dumps(context.aws_request_id).encode(), {"X-Amz-Durable-Execution-Name": other})
    return json.load(urllib.request.urlopen(request, timeout=1))["errorType"]`)
		join.AllowInvoke, join.TimeoutMs, join.MaxConcurrency = []string{"join"}, 600_000, 1
		cluster.deploy(t, join)
		require.JSONEq(t, `"Sandbox.Timedout"`, string(cluster.invoke(t, "join", "a", `"b"`).Body))
		result := cluster.waitForInvocation(t, "join", "b")
		require.Equal(t, "Sandbox.Timeout", result.FunctionError)
		require.Contains(t, string(result.Body), "deadlock")
	})
}

func TestLongQueueOfCallsRefusesOnlyTheRootsThatReachItAndOneOfEventsNone(t *testing.T) {
	const eventCount, callCount = 80, 80
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Slots: 8, NodeFlags: []string{"--shards=1"}})
	w := newStepWitness(t, cluster)
	w.deployFunction("mail", 1)
	w.deployFunction("search", 0)
	relay := newPythonDeployment(t, "relay", relaySource)
	relay.AllowInvoke, relay.TimeoutMs = []string{"mail"}, 600_000
	cluster.deploy(t, relay)
	w.startStep(callStep{Function: "mail", Label: "holder"})
	var labels, calls []string
	for index := range eventCount {
		labels = append(labels, fmt.Sprint("mail-", index))
		calls = append(calls, fmt.Sprintf(`["mail", %s, {"X-Amz-Invocation-Type": "Event"}]`, w.buildRequest(callStep{Label: labels[index]}).Event))
	}
	result := cluster.invoke(t, "relay", "batch", "["+strings.Join(calls, ",")+"]")
	require.Equal(t, slices.Repeat([]int{http.StatusAccepted}, eventCount), decodeJSON[[]int](t, string(result.Body)))

	require.Empty(t, cluster.invoke(t, "relay", "beside-events", "[]").FunctionError)

	fanOut := newPythonDeployment(t, "fan-out", relaySource+`
from concurrent.futures import ThreadPoolExecutor

def handler(event, context):
    return list(ThreadPoolExecutor(len(event)).map(lambda step: call("mail", step), event))`)
	fanOut.AllowInvoke, fanOut.TimeoutMs = relay.AllowInvoke, relay.TimeoutMs
	cluster.deploy(t, fanOut)
	var steps []callStep
	for index := range callCount {
		steps = append(steps, callStep{Label: fmt.Sprint("call-", index)})
	}
	event, err := json.Marshal(steps)
	require.NoError(t, err)
	_, err = cluster.client.Enqueue(newContext(t), client.Request{Function: "fan-out", ID: "calls", Event: event})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		response, reason := cluster.sendRequest(t, http.MethodPost, "/v1/functions/relay/invocations?wait=1m", nil, "[]")
		return response.StatusCode == http.StatusTooManyRequests && strings.Contains(reason, "function mail are queued")
	}, waitTimeout, pollInterval)
	w.startStep(callStep{Function: "search", Label: "query"})

	w.releaseHolders()
	require.Empty(t, cluster.waitForInvocation(t, "fan-out", "calls").FunctionError)
	require.Empty(t, cluster.invoke(t, "relay", "next", "[]").FunctionError)
	require.Eventually(t, func() bool { return len(w.listStarts("mail")) == eventCount }, waitTimeout, pollInterval)
	require.Equal(t, labels, w.listStarts("mail"))
}
