package e2e

import (
	"crypto/sha256"
	"crypto/sha3"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const faultMetric = "burst_image_fault_seconds"

// tableSource hashes the range of an incompressible table that the event names.
const tableSource = `
import hashlib, os
table = memoryview(hashlib.shake_128(b"table").digest(int(os.environ["TABLE_BYTES"])))
def handler(event, context):
    if event == "maps":
        return open("/proc/self/maps").read()
    print("hashing", event)
    digest = hashlib.sha256()
    for start, end in event:
        digest.update(table[start:end])
    return digest.hexdigest()
`

// tableFunction is a deployed tableSource, with the same table computed here.
type tableFunction struct {
	api.Version
	table []byte
}

func newTableDeployment(t *testing.T, tableBytes int) client.Deployment {
	deployment := newPythonDeployment(t, "table", tableSource)
	deployment.Env, deployment.NoReuse = map[string]string{"TABLE_BYTES": fmt.Sprint(tableBytes)}, true
	return deployment
}

func computeTable(tableBytes int) []byte { return sha3.SumSHAKE128([]byte("table"), tableBytes) }

func (c *testCluster) deployTable(t *testing.T, tableBytes int) tableFunction {
	return tableFunction{c.deploy(t, newTableDeployment(t, tableBytes)), computeTable(tableBytes)}
}

// getCase returns an event for the given [start, end) ranges, and its expected result.
func (f tableFunction) getCase(ranges ...[2]int) (event, expected string) {
	digest, separator := sha256.New(), "["
	for _, bounds := range ranges {
		digest.Write(f.table[bounds[0]:bounds[1]])
		event, separator = event+fmt.Sprintf("%s[%d,%d]", separator, bounds[0], bounds[1]), ","
	}
	return event + "]", fmt.Sprintf(`"%x"`, digest.Sum(nil))
}

// getHostCounts returns each host's sample count of a histogram.
func (c *testCluster) getHostCounts(t require.TestingT, histogram string) map[string]int {
	counts := map[string]int{}
	for _, name := range c.NodeNames(api.RoleHost) {
		node, err := c.GetNode(name)
		require.NoError(t, err)
		response, err := http.Get(node.MetricsURL)
		require.NoError(t, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		counts[name] = int(families[histogram].GetMetric()[0].GetHistogram().GetSampleCount())
	}
	return counts
}

// startFaulting submits event and returns its ID and a host that is serving its page faults.
func (c *testCluster) startFaulting(t *testing.T, event string) (id string, host localcluster.Node) {
	require.NoError(t, c.DropCaches(newContext(t)))
	initialCounts := c.getHostCounts(t, faultMetric)
	invocation, err := c.client.Enqueue(newContext(t), client.Request{Function: "table", Event: []byte(event)})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for name, count := range c.getHostCounts(collect, faultMetric) {
			if count > initialCounts[name]+100 {
				host, err = c.GetNode(name)
				return
			}
		}
		collect.Errorf("no host serves faults yet")
	}, waitTimeout, pollInterval)
	require.NoError(t, err)
	return invocation.ID, host
}

func TestPageServerFailureNeverSavesWrongHash(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 3, LinkMbit: 400})
	function := cluster.deployTable(t, 100<<20)
	event, expected := function.getCase([2]int{0, len(function.table)})

	// The signal goes to the host process alone, so its sandbox blocks on the next missing page.
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		id, host := cluster.startFaulting(t, event)
		require.NoError(t, syscall.Kill(host.PID, signal))
		invocation := cluster.invoke(t, "table", id, event)
		require.Empty(t, invocation.FunctionError)
		require.Equal(t, expected, string(invocation.Body), "after signal %q", signal)

		require.NoError(t, cluster.Restart(newContext(t), host.Name))
		cluster.waitFullyReplicated(t)
		require.Equal(t, expected, string(cluster.invoke(t, "table", id, event).Body))
	}
}

func TestEvictionNeverFailsASandbox(t *testing.T) {
	const cacheBytes = 8 << 20
	cluster := startCluster(t, localcluster.Options{Hosts: 2, CacheBytes: cacheBytes})
	function := cluster.deployTable(t, 32<<20)
	var callers sync.WaitGroup
	for caller := range 4 {
		callers.Go(func() {
			for round := range 8 {
				start := (caller*8 + round) % 29 << 20
				event, expected := function.getCase([2]int{start, start + 3<<20})
				invocation, err := cluster.client.Invoke(newContext(t), client.Request{Function: "table", Event: []byte(event)})
				if assert.NoError(t, err) {
					assert.Equal(t, expected, string(invocation.Body))
				}
			}
		})
	}
	done := make(chan struct{})
	go func() { callers.Wait(); close(done) }()
	for isDone := false; !isDone; {
		assert.NoError(t, cluster.DropCaches(newContext(t)))
		select {
		case <-done:
			isDone = true
		case <-time.After(pollInterval):
		}
	}
	for _, name := range cluster.NodeNames(api.RoleHost) {
		log, err := os.ReadFile(cluster.LogPath(name))
		require.NoError(t, err)
		require.NotContains(t, string(log), "page cannot be fetched")
	}
}

func TestHostWithFullDiskRunsFunctionsAndDeclinesBuilds(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2})
	hosts := cluster.NodeNames(api.RoleHost)
	directory := cluster.DataDirectory(hosts[0])
	require.NoError(t, cluster.Kill(newContext(t), hosts[0]))
	require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 2<<20), 0o600), syscall.ENOSPC)
	require.NoError(t, cluster.Restart(newContext(t), hosts[0]))
	cluster.waitFullyReplicated(t)

	// A deploy picks a host at random, and moves on from the one without space.
	var function tableFunction
	for range 3 {
		function = cluster.deployTable(t, 4<<20)
	}
	require.NoError(t, cluster.Kill(newContext(t), hosts[1]))
	event, expected := function.getCase([2]int{0, len(function.table)})
	invocation := cluster.invoke(t, "table", "", event)
	require.Equal(t, expected, string(invocation.Body))
	require.Equal(t, hosts[0], invocation.Host)

	logs, err := cluster.client.GetLogs(newContext(t), "table", invocation.ID)
	require.NoError(t, err)
	require.Contains(t, string(logs), "hashing [[0, 4194304]]")
}

func TestGoDeployRecordsWorkingSetWithoutRunningHandler(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	var runCount atomic.Int64
	witness := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { runCount.Add(1) }))
	defer witness.Close()
	deployment := client.Deployment{Function: "witness", Path: t.TempDir()}
	runCommand(t, exec.Command("go", "build", "-o", filepath.Join(deployment.Path, "bootstrap"), "./testdata/witness"))
	deployment.Runtime, deployment.Env = api.RuntimeProvided, map[string]string{"WITNESS_URL": witness.URL}
	deployment.AllowEgress = []string{witness.Listener.Addr().String()}

	require.Greater(t, cluster.deploy(t, deployment).WorkingSetBytes, uint64(200_000))
	require.Zero(t, runCount.Load())
	require.Empty(t, cluster.invoke(t, "witness", "", "{}").FunctionError)
	require.Positive(t, runCount.Swap(0))

	deployment.Env["OWN_LOOP"] = "1"
	cluster.deploy(t, deployment)
	require.Zero(t, runCount.Load())
	require.Empty(t, cluster.invoke(t, "witness", "", "{}").FunctionError)
	require.Positive(t, runCount.Load())
}

func TestAfterRestoreHookThatHangsIsTheFunctionsTimeout(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	// The witness answers only during the deploy.
	var isDeployed atomic.Bool
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if isDeployed.Load() {
			<-request.Context().Done()
		}
	}))
	defer witness.Close()
	deployment := newPythonDeployment(t, "hook", fmt.Sprintf(`
from urllib.request import urlopen
from snapshot_restore_py import register_after_restore
register_after_restore(urlopen, %q)
def handler(event, context): pass
`, witness.URL))
	deployment.AllowEgress = []string{witness.Listener.Addr().String()}
	deployment.TimeoutMs = 2000
	cluster.deploy(t, deployment)
	isDeployed.Store(true)
	invocation := cluster.invoke(t, "hook", "", "{}")
	witness.CloseClientConnections()
	require.Equal(t, "Sandbox.Timeout", invocation.FunctionError)
	require.Contains(t, string(invocation.Body), "After-restore hooks")
}

func TestAfterRestoreHookThatHangsFailsTheDeploy(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	deployment := newPythonDeployment(t, "hook", `
import time
from snapshot_restore_py import register_after_restore
register_after_restore(time.sleep, 3600)
def handler(event, context): pass
`)
	deployment.TimeoutMs = 2000
	_, err := cluster.client.Deploy(newContext(t), deployment)
	require.ErrorContains(t, err, "Sandbox.Timeout: After-restore hooks timed out after 10.00 seconds")
}

func TestWarmupEventReachesTheHandlerOrFailsTheDeploy(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	var requestedPath atomic.Value
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { requestedPath.Store(request.URL.Path) }))
	defer witness.Close()
	deployment := newPythonDeployment(t, "warm", fmt.Sprintf(`
from urllib.request import urlopen
def handler(event, context): urlopen("%s/" + context.invoked_function_arn.split(":")[6])
`, witness.URL))
	deployment.AllowEgress = []string{witness.Listener.Addr().String()}
	deployment.WarmupEvents = [][]byte{[]byte("{}")}
	cluster.deploy(t, deployment)
	require.Equal(t, "/warm", requestedPath.Load())

	deployment.WarmupEvents = append(deployment.WarmupEvents, []byte("{seat: 1}"))
	_, err := cluster.client.Deploy(newContext(t), deployment)
	require.ErrorContains(t, err, "Runtime.UnmarshalError: warm-up event 2 is not JSON")
}
