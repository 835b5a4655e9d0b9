package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// checkInSource is a handler that runs for as long as a runRecorder takes to answer it.
const checkInSource = `
import os, socket

def handler(event, context):
    with socket.socket() as connection:
        connection.connect(("127.0.0.1", int(os.environ["PORT"])))
        connection.sendall(f"GET /{context.aws_request_id} HTTP/1.0\r\n\r\n".encode())
        return connection.recv(1024).decode()
`

// runRecorder sees each run of checkInSource from outside the cluster.
type runRecorder struct {
	mu   sync.Mutex
	runs map[string][]*runInterval // by invocation ID
}

// runInterval lies within the time for which the run held its slot.
type runInterval struct {
	start, end time.Time
}

// deployRecorded deploys checkInSource. Each run lasts until hold returns.
func (c *testCluster) deployRecorded(t *testing.T, function string, hold func()) *runRecorder {
	recorder := &runRecorder{runs: make(map[string][]*runInterval)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, interval := r.URL.Path[1:], &runInterval{start: time.Now()}
		recorder.mu.Lock()
		recorder.runs[id] = append(recorder.runs[id], interval)
		recorder.mu.Unlock()
		hold()
		recorder.mu.Lock()
		interval.end = time.Now()
		recorder.mu.Unlock()
		_, _ = io.WriteString(w, "done")
	}))
	t.Cleanup(server.Close)
	address := server.Listener.Addr().String()
	_, port, _ := strings.Cut(address, ":")
	deployment := newPythonDeployment(t, function, checkInSource)
	deployment.Env, deployment.AllowEgress = map[string]string{"PORT": port}, []string{address}
	deployment.TimeoutMs = uint32(waitTimeout.Milliseconds())
	c.deploy(t, deployment)
	return recorder
}

func (r *runRecorder) getRuns(id string) (runs []runInterval) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, run := range r.runs[id] {
		runs = append(runs, *run)
	}
	return runs
}

func countMostConcurrent(runs []runInterval) (mostCount int) {
	for _, run := range runs {
		overlapping := slices.DeleteFunc(slices.Clone(runs), func(other runInterval) bool {
			return other.start.After(run.start) || other.end.Before(run.start)
		})
		mostCount = max(mostCount, len(overlapping))
	}
	return mostCount
}

// Sixteen schedulers and three gateways face clients that ignore Retry-After and send every invocation
// twice, while a few hosts are warm and idle. No host exceeds its slots, and retries add no runs.
func TestStaleViews(t *testing.T) {
	const slotsPerHost, clientCount, invocationsPerClient = 2, 16, 5
	c := startCluster(t, localcluster.Options{
		Hosts: 4, Slots: slotsPerHost, Schedulers: 16, Gateways: 3, NodeFlags: []string{"--cell-size=2"},
	})
	recorder := c.deployRecorded(t, "hold", func() { time.Sleep(50 * time.Millisecond) })
	_, err := c.client.Prewarm(newContext(t), "hold", api.PrewarmRequest{Concurrency: 2})
	require.NoError(t, err)

	ctx := newContext(t)
	var clients sync.WaitGroup
	for index := range 2 * clientCount {
		clients.Go(func() {
			for sequence := range invocationsPerClient {
				request := client.Request{Function: "hold", ID: fmt.Sprint(index/2*invocationsPerClient + sequence), Event: []byte("{}")}
				for assert.NoError(t, ctx.Err()) {
					if invocation, err := c.client.Submit(ctx, request, time.Minute); err == nil && invocation.Completed {
						break
					}
				}
			}
		})
	}
	clients.Wait()

	runsByHost := make(map[string][]runInterval)
	for index := range clientCount * invocationsPerClient {
		id := fmt.Sprint(index)
		invocation := c.invoke(t, "hold", id, "{}")
		require.Empty(t, invocation.FunctionError, "%s", invocation.Body)
		require.Len(t, recorder.getRuns(id), 1, "runs of invocation %s", id)
		runsByHost[invocation.Host] = append(runsByHost[invocation.Host], recorder.getRuns(id)...)
	}
	for host, runs := range runsByHost {
		require.LessOrEqual(t, countMostConcurrent(runs), slotsPerHost, host)
	}
}

// Each fault outlasts a lease, so the run survives only if its host's renewals do.
func TestSchedulerAndStoreFailuresRerunNothing(t *testing.T) {
	const faultDuration = 3 * time.Second
	c := startCluster(t, localcluster.Options{Hosts: 2})
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	recorder := c.deployRecorded(t, "hold", func() { <-released })
	c.deployPython(t, "echo", echoSource)
	_, err := c.client.Enqueue(newContext(t), client.Request{Function: "hold", ID: "long", Event: []byte("{}")})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(recorder.getRuns("long")) > 0 }, waitTimeout, pollInterval)

	for _, nodes := range [][]string{{"scheduler-0", "store-0"}, {"scheduler-1", "store-1"}, {"store-2"}} {
		for _, node := range nodes {
			applyFaults(t, node, c.Pause)
		}
		require.Empty(t, c.invoke(t, "echo", "", "{}").FunctionError)
		time.Sleep(faultDuration)
		for _, node := range nodes {
			applyFaults(t, node, c.Resume)
		}
		c.waitFullyReplicated(t)
	}
	release()
	require.Equal(t, 1, c.invoke(t, "hold", "long", "{}").Attempt)
	require.Len(t, recorder.getRuns("long"), 1)
}

func TestPrewarm(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 3, Slots: 4})
	c.deployPython(t, "now", echoSource)
	c.deployPython(t, "later", echoSource)
	waitForIdleCount := func(expected uint32) {
		c.waitForStatus(t, func(status api.Status) bool {
			var actual uint32
			for _, node := range status.Nodes {
				actual += node.IdleCount
			}
			return actual == expected
		})
	}

	output := runCommand(t, c.newCommand(t, "prewarm", "now", "--concurrency", "6", "--json"))
	require.Equal(t, api.PrewarmResult{Sandboxes: 6, Hosts: 3}, decodeJSON[api.PrewarmResult](t, output))
	waitForIdleCount(6)

	// A scheduled request runs a minute ahead of its time.
	at := time.Now().Add(time.Minute + 4*time.Second).Format(time.RFC3339)
	runCommand(t, c.newCommand(t, "prewarm", "later", "--concurrency", "3", "--at", at))
	waitForIdleCount(9)

	failure, err := c.newCommand(t, "prewarm", "now", "--concurrency", "1000").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(failure), "9 of 1000 sandboxes are ready", "a host that has room for only some must count them")
}

// listFilledHosts returns the hosts that store the function's current version.
func (c *testCluster) listFilledHosts(t *testing.T, function string) (names []string) {
	_, body := c.sendRequest(t, http.MethodGet, "/v1/overview?function="+function, nil, "")
	for name, host := range decodeJSON[api.Overview](t, body).Hosts {
		if host.StoredPermille >= 950 {
			names = append(names, name)
		}
	}
	return names
}

func TestDeployIsStoredOnEveryHostAndAgainAfterAWipe(t *testing.T) {
	const hostCount = 3
	c := startCluster(t, localcluster.Options{Hosts: hostCount})
	version := c.deployPython(t, "echo", echoSource)
	waitUntilStored := func() {
		require.Eventually(t, func() bool { return len(c.listFilledHosts(t, "echo")) == hostCount }, waitTimeout, pollInterval)
	}
	waitUntilStored()
	for _, name := range c.NodeNames(api.RoleHost) {
		applyFaults(t, name, c.Kill, c.Wipe, c.Restart)
		waitUntilStored()
	}
	described, err := c.client.GetVersion(t.Context(), "echo", version.Version)
	require.NoError(t, err)
	require.Less(t, *described.OriginReadBytes, 3*version.StoredBytes)
}

func TestTrafficFillsEveryHostAndARedeployInheritsTheSet(t *testing.T) {
	const runningCount, hostCount = 6, 4
	c := startCluster(t, localcluster.Options{Hosts: hostCount, Slots: 100})
	deploy := func(function, revision string) {
		deployment := newPythonDeployment(t, function, "import time\ndef handler(event, context):\n    time.sleep(event)\n")
		deployment.Env, deployment.TimeoutMs = map[string]string{"REVISION": revision}, uint32(api.MaxTimeout.Milliseconds())
		deployment.NoPreseed = true
		c.deploy(t, deployment)
	}
	functions := []string{"left", "right"}
	for _, function := range functions {
		deploy(function, "1")
		require.Empty(t, c.listFilledHosts(t, function))
		hosts := make(map[string]bool)
		for range 3 {
			hosts[c.invoke(t, function, "", "0").Host] = true
		}
		require.Less(t, len(hosts), 3, "sparse traffic stays where it has run")
	}

	// A few samples do not fix the shares, so either function may get one host or three.
	for range runningCount {
		for _, function := range functions {
			_, err := c.client.Enqueue(newContext(t), client.Request{Function: function, Event: []byte("600")})
			require.NoError(t, err)
		}
	}
	require.Eventually(t, func() bool {
		left, right := c.listFilledHosts(t, "left"), c.listFilledHosts(t, "right")
		return len(left) > 0 && len(right) > 0 && len(slices.Compact(slices.Sorted(slices.Values(append(left, right...))))) == hostCount
	}, waitTimeout, pollInterval)

	deploy("left", "2")
	require.Eventually(t, func() bool {
		return len(c.listFilledHosts(t, "left")) > 0
	}, waitTimeout, pollInterval, "the new version has had no invocation")
}

func TestStatusSaysWhenTheCachesCannotHoldTheVersions(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, CacheBytes: 32 << 20})
	c.deployTable(t, 64<<20)
	c.waitForStatus(t, func(status api.Status) bool {
		return strings.Contains(fmt.Sprint(status.Findings), "caches cannot hold every version")
	})
}
