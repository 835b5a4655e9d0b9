package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"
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
	compareWithFresh(t, f, 2)
}
