package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// occupyCPU runs a busy loop on one of this process's CPUs until ctx ends, and returns that CPU's index.
func occupyCPU(ctx context.Context, t *testing.T) int {
	t.Helper()
	var allowed, selected unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpuIndex := 64*len(allowed) - 1 // A sandbox cannot bind a thread to the first CPUs, which are its virtual ones.
	for !allowed.IsSet(cpuIndex) {
		cpuIndex--
	}
	selected.Set(cpuIndex)
	pinned, stopped := make(chan error), make(chan error)
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread() // the thread's exit would send Pdeathsig to the children that it has started
		pinned <- unix.SchedSetaffinity(0, &selected)
		for ctx.Err() == nil {
			continue
		}
		stopped <- unix.SchedSetaffinity(0, &allowed)
	}()
	require.NoError(t, <-pinned)
	return cpuIndex
}

// The handler needs 0.7 s of CPU time within a timeout of 1 s, and shares its CPU with a thread outside the sandbox.
func TestWaitForACPUDoesNotCountAgainstTheTimeout(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	deployment := newPythonDeployment(t, "compute", `
import os, time
def handler(cpu_index, context):
    os.sched_setaffinity(0, [cpu_index])
    end = time.thread_time() + 0.7
    while time.thread_time() < end:
        pass
    return "done"
`)
	deployment.TimeoutMs = 1000
	cluster.deploy(t, deployment)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	body := cluster.invoke(t, "compute", "", strconv.Itoa(occupyCPU(ctx, t))).Body
	require.Equal(t, `"done"`, string(body))
}

// Each handler would return if its timeout left out its sleep or its waits for its own processes.
func TestHandlerThatSharesACPUStillTimesOutInOneRun(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	for name, body := range map[string]string{
		"spins":             "spin(2)",
		"yields-then-spins": "[os.sched_yield() for _ in range(100)], spin(2)",
		"yields":            "while True: os.sched_yield()",
		"sleeps":            "time.sleep(30)",
		"long-processes":    "run_processes(8, lambda: spin(0.25))",
		"short-processes":   "run_processes(8, lambda: [run_processes(1, lambda: spin(0.001)) for _ in range(250)])",
	} {
		t.Run(name, func(t *testing.T) {
			deployment := newPythonDeployment(t, name, spinSource+`
def run_processes(count, work):
    for _ in range(count):
        if os.fork() == 0:
            work()
            os._exit(0)
    for _ in range(count):
        os.wait()
def handler(cpu_index, context):
    os.sched_setaffinity(0, [cpu_index])
    `+body)
			deployment.TimeoutMs = 200
			cluster.deploy(t, deployment)
			result := cluster.invoke(t, name, "", strconv.Itoa(occupyCPU(t.Context(), t)))
			require.Equal(t, "Sandbox.Timeout", result.FunctionError)
			require.EqualValues(t, 1, result.Attempt)
		})
	}
}

// The callee needs 1.1 s of CPU time, and the caller has a timeout of 2 s.
func TestCalleesWaitForACPUDoesNotCountAgainstItsCaller(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	cluster.deploy(t, newPythonDeployment(t, "compute", spinSource+`
def handler(cpu_index, context):
    time.sleep(0.06)  # until the first sample
    os.sched_setaffinity(0, [cpu_index])
    spin(1.1)
    return "done"`))
	caller := newPythonDeployment(t, "caller", `import json, os, urllib.request
def handler(cpu_index, context):
    url = os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/compute/invocations"
    return json.load(urllib.request.urlopen(url, str(cpu_index).encode()))`)
	caller.AllowInvoke, caller.TimeoutMs = []string{"compute"}, 2000
	cluster.deploy(t, caller)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	require.Equal(t, `"done"`, string(cluster.invoke(t, "caller", "", strconv.Itoa(occupyCPU(ctx, t))).Body))
}

// The first run fails at the deadline that it sees, if the kernel has made it wait for a CPU for a third of its timeout.
func TestErrorAtTheDeadlineAfterAWaitForACPUIsNotSaved(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	var runCount atomic.Int32
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, runCount.Add(1)) }))
	t.Cleanup(witness.Close)
	deployment := newPythonDeployment(t, "compute", `import os, urllib.request
def read_queue_seconds():
    return int(open("/proc/thread-self/schedstat").read().split()[1]) / 1e9
def handler(cpu_index, context):
    if urllib.request.urlopen(os.environ["WITNESS_URL"]).read() != b"1":
        return "done"
    allowed, initial_queue_seconds = os.sched_getaffinity(0), read_queue_seconds()
    os.sched_setaffinity(0, [cpu_index])
    while context.get_remaining_time_in_millis() > 200:
        pass
    os.sched_setaffinity(0, allowed)
    if read_queue_seconds() - initial_queue_seconds < 1:
        return "done"
    raise ValueError()`)
	deployment.Env, deployment.AllowEgress = map[string]string{"WITNESS_URL": witness.URL}, []string{witness.Listener.Addr().String()}
	deployment.TimeoutMs = 3000
	cluster.deploy(t, deployment)
	require.Equal(t, `"done"`, string(cluster.invoke(t, "compute", "", strconv.Itoa(occupyCPU(t.Context(), t))).Body))
}

const spinSource = `
import os, time
def spin(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass`
