package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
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
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestCallsOfTheGoSDKCompleteOnce(t *testing.T) {
	caller := client.Deployment{Path: t.TempDir()}
	caller.Runtime = api.RuntimeProvided
	runCommand(t, exec.Command("go", "build", "-o", filepath.Join(caller.Path, "bootstrap"), "./testdata/caller"))
	checkCallsCompleteOnce(t, caller)
}

// checkCallsCompleteOnce kills the gateways while a caller like testdata/caller makes its calls, and the hosts after that.
func checkCallsCompleteOnce(t *testing.T, caller client.Deployment) {
	const callCount, orderCount = 30, 10
	cluster := startCluster(t, localcluster.Options{Hosts: 2})
	var charges idCounter
	var chargeCount, callerRunCount atomic.Int32
	firstResults, gatewaysKilled := make(chan string, 1), make(chan struct{})
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/caller" {
			<-gatewaysKilled
			charges.add(r.URL.Path[1:])
			chargeCount.Add(1)
		} else if results, _ := io.ReadAll(r.Body); callerRunCount.Add(1) == 1 {
			firstResults <- string(results)
			<-r.Context().Done()
		}
	}))
	t.Cleanup(witness.CloseClientConnections)
	charge := newPythonDeployment(t, "charge", chargeSource)
	caller.Function, caller.AllowInvoke, caller.TimeoutMs = "front", []string{"charge"}, 120_000
	charge.MaxConcurrency = 4 // most calls are queued
	for _, deployment := range []client.Deployment{charge, caller} {
		deployment.Env = map[string]string{"WITNESS_URL": witness.URL, "AWS_EC2_METADATA_DISABLED": "true"}
		deployment.AllowEgress = []string{witness.Listener.Addr().String()}
		cluster.deploy(t, deployment)
	}
	payloads := make([]string, callCount)
	for index := range payloads {
		payloads[index] = fmt.Sprintf(`{"order":"%d"}`, index%orderCount)
	}
	request := client.Request{Function: "front", ID: "purchase", Event: []byte("[" + strings.Join(payloads, ",") + "]")}

	_, err := cluster.client.Enqueue(newContext(t), request)
	require.NoError(t, err)
	gateways, hosts := cluster.NodeNames(api.RoleGateway), cluster.NodeNames(api.RoleHost)
	for _, name := range gateways {
		require.NoError(t, cluster.Kill(t.Context(), name))
	}
	close(gatewaysKilled)
	var expected []chargeResult
	select {
	case results := <-firstResults:
		expected = decodeJSON[[]chargeResult](t, results)
	case <-newContext(t).Done():
		t.Fatalf("the caller did not finish its calls, of which %d have run", chargeCount.Load())
	}
	for _, name := range hosts {
		require.NoError(t, cluster.Kill(t.Context(), name))
	}
	for _, name := range append(hosts, gateways...) {
		require.NoError(t, cluster.Restart(newContext(t), name))
	}

	rerun, err := cluster.client.Invoke(newContext(t), request)
	require.NoError(t, err)
	require.Empty(t, rerun.FunctionError, "%s", rerun.Body)
	require.Greater(t, rerun.Attempt, 1)
	actual := decodeJSON[[]chargeResult](t, string(rerun.Body))
	require.Equal(t, expected, actual)
	for index, result := range actual {
		require.Equal(t, fmt.Sprint(index%orderCount), result.Order)
		require.Equal(t, 1, charges.get(result.ID))
	}
	require.Len(t, charges.counts, callCount)

	require.Empty(t, cluster.invoke(t, "front", "second-purchase", string(request.Event)).FunctionError)
	require.EqualValues(t, 2*callCount, chargeCount.Load())
}

// relaySource makes the calls in its event, each [function, payload, headers], and returns their outcomes.
const relaySource = `
import json, os, urllib.error, urllib.request

def call(function, payload, headers={}):
    url = f"{os.environ['AWS_ENDPOINT_URL_LAMBDA']}/2015-03-31/functions/{function}/invocations"
    try:
        with urllib.request.urlopen(urllib.request.Request(url, json.dumps(payload).encode(), headers)) as response:
            if response.headers["X-Amz-Function-Error"]:
                raise RuntimeError(response.read())
            return json.loads(response.read() or str(response.status))
    except urllib.error.HTTPError as error:
        return error.headers["X-Amzn-Errortype"]

AT_INITIALIZATION = call("echo", {})

def handler(event, context):
    if event == "recurse":
        return ["level", *outcome] if isinstance(outcome := call("relay", event), list) else [outcome]
    return [call(*arguments) for arguments in event] or AT_INITIALIZATION
`

func TestCallsBetweenFunctions(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2, Slots: 12})
	var runs idCounter
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if runs.add(r.URL.Path[1:]); r.URL.Path == "/mail" && runs.get("mail") == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(witness.Close)
	echo := newPythonDeployment(t, "echo", `import os, urllib.request
def handler(event, context):
    urllib.request.urlopen(os.environ["WITNESS_URL"] + "/" + event[:10])
    return event`)
	echo.Env, echo.AllowEgress = map[string]string{"WITNESS_URL": witness.URL}, []string{witness.Listener.Addr().String()}
	relay := newPythonDeployment(t, "relay", relaySource)
	relay.AllowInvoke, relay.AsyncRetryDelayMs = []string{"echo", "relay", "missing"}, 1
	cluster.deploy(t, echo)
	cluster.deploy(t, relay)
	cluster.deployPython(t, "private", uniqueResultSource)
	invoke := func(event string) string { return string(cluster.invoke(t, "relay", "", event).Body) }

	t.Run("errors", func(t *testing.T) {
		require.Equal(t, `"AccessDeniedException"`, invoke("[]"))
		require.JSONEq(t, `["AccessDeniedException", "ResourceNotFoundException", "AccessDeniedException", 204, "ResourceNotFoundException"]`, invoke(`[
			["private", 1], ["missing", 1], ["echo", "a", {"X-Amz-Log-Type": "Tail"}],
			["echo", "a", {"X-Amz-Invocation-Type": "DryRun"}], ["missing", "a", {"X-Amz-Invocation-Type": "DryRun"}]]`))
		require.Zero(t, runs.get("a"))
	})
	t.Run("depth", func(t *testing.T) {
		require.JSONEq(t, "["+strings.Repeat(`"level",`, api.MaxCallChainLength-1)+`"RecursiveInvocationException"]`, invoke(`"recurse"`))
	})
	t.Run("large payload", func(t *testing.T) {
		payload := `"` + strings.Repeat("x", 5<<20) + `"`
		require.True(t, invoke(`[["echo", `+payload+`]]`) == "["+payload+"]")
	})
	t.Run("a name is shared by all callers", func(t *testing.T) {
		const name = `{"X-Amz-Durable-Execution-Name": "order-7"}`
		require.JSONEq(t, `["named"]`, invoke(`[["echo", "named", `+name+`]]`))
		require.JSONEq(t, `["named", "DurableExecutionAlreadyStartedException"]`, invoke(`[["echo", "named", `+name+`], ["echo", "other", `+name+`]]`))
		require.Equal(t, 1, runs.get("named"))
	})
	t.Run("a retry repeats only the calls that failed", func(t *testing.T) {
		const async = `{"X-Amz-Invocation-Type": "Event"}`
		require.JSONEq(t, "[202]", invoke(`[["relay", [["echo", "pay"], ["echo", "audit", `+async+`], ["echo", "mail"], ["echo", "done"]], `+async+`]]`))
		require.Eventually(t, func() bool { return runs.get("done") > 0 && runs.get("audit") > 0 }, time.Minute, 10*time.Millisecond)
		require.Equal(t, []int{1, 1, 2}, []int{runs.get("pay"), runs.get("audit"), runs.get("mail")})
	})
	t.Run("accepted callers finish under overload", func(t *testing.T) {
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				result, err := cluster.client.Invoke(newContext(t), client.Request{Function: "relay", Event: []byte(`[["echo", "load"], ["echo", "load"]]`)})
				if assert.NoError(t, err) {
					assert.JSONEq(t, `["load", "load"]`, string(result.Body))
				}
			})
		}
		callers.Wait()
		require.Equal(t, 200, runs.get("load"))
	})
}
