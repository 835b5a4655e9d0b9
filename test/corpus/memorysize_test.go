package corpus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/knownfailure"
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

func TestGoStaysWithinTheMemoryLimitWhileItsCollectorWaitsForACPU(t *testing.T) {
	t.Parallel()
	f := golang.newFunction(t, "starved_large_heap")
	f.spec.MemoryMB = 220
	restore := f.takeSnapshot()
	// Threads of the lowest priority may hardly run on a busy machine.
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var result runtimeapi.Result
	for result.FunctionError == "" {
		restored := restore()
		next, err := restored.Invoke(ctx, runtimeapi.Invocation{ID: "id-1", Event: []byte("1"), Timeout: waitTimeout})
		if ctx.Err() != nil {
			break
		}
		require.NoError(t, err)
		result = next
		restored.Kill()
	}
	if result.FunctionError != "" {
		require.Contains(t, string(result.Body), "out of memory")
	}
	knownfailure.ExpectIntermittent(t, "a Go heap passes --memory while the collector waits for a CPU", func(t require.TestingT) {
		require.Empty(t, result.FunctionError, "%s", result.Body)
	})
}
