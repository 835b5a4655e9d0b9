package corpus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/cpuwait"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

func TestFunctionsSeeTheirMemoryLimitAsTheMachinesMemory(t *testing.T) {
	t.Parallel()
	for _, f := range []*function{
		python.newInlineFunction(t, ".py", `
import ctypes, os, subprocess
meminfo = open("/proc/meminfo")
def measure():
    assert ctypes.CDLL(None).sysinfo(None) == -1
    meminfo.seek(0)
    lines = [meminfo.readline(), subprocess.check_output(["grep", "MemAvailable", "/proc/meminfo"])]
    return [os.sysconf("SC_PHYS_PAGES") * 4096, *(int(line.split()[1]) << 10 for line in lines)]
at_initialization = measure()
def handler(event, context):
    return [*{*at_initialization, *measure()}]`),
		node.newInlineFunction(t, ".js", `
const { freemem, totalmem } = require("node:os");
const atInitialization = totalmem();
exports.handler = async () => [...new Set([atInitialization, totalmem(), freemem()])];`),
	} {
		f.spec.MemoryMB = 300
		require.Equal(t, []int{300 << 20}, decodeJSON[[]int](t, f.takeSnapshot()().call("0")))
	}
}

func TestGoCollectsBeforeItReachesTheMemoryLimit(t *testing.T) {
	t.Parallel()
	f := golang.newFunction(t, "large_heap")
	f.spec.MemoryMB = 220
	// The heap's peak then depends on the goal that GOMEMLIMIT sets, and not on the scheduling of the collector's threads.
	f.spec.Env["GODEBUG"] = "gcstoptheworld=1"
	compareWithFresh(t, f, 2)
	require.JSONEq(t, `{"byte": 1, "limit_mb": 176}`, f.boot().call("1"), "a concurrent collection needs the margin of 20%")
}

// The handler's thread always has a CPU, so the run loses no time on its clock. About one run in five exceeds its memory.
func TestOutOfMemoryWhileGosCollectorWaitsForACPUIsProvisional(t *testing.T) {
	t.Parallel()
	f := golang.newFunction(t, "starved_large_heap")
	f.spec.MemoryMB = 220
	restore := f.takeSnapshot()
	// Threads of the lowest priority may hardly run on a busy machine.
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	for hasExited := false; !hasExited; {
		restored, meter := restore(), new(cpuwait.Meter)
		result, err := restored.Invoke(ctx, runtimeapi.Invocation{ID: "id-1", Event: []byte("1"), Timeout: waitTimeout, CPUWait: meter})
		if ctx.Err() != nil {
			break
		}
		require.NoError(t, err)
		if hasExited = result.FunctionError != ""; hasExited {
			require.Contains(t, string(result.Body), "out of memory")
		}
		failure := runclock.Failure{Loss: runclock.Loss{CPU: meter.GetTotal()}, ThreadDelay: meter.GetThreadDelay(true), IsExit: true, Timeout: waitTimeout, Attempt: 1}
		require.True(t, failure.IsProvisional(), "hasExited=%t after %s", hasExited, failure)
		restored.Kill()
	}
}
