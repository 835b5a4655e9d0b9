package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFunctionsSeeTheCPUCountOfTheirMemory(t *testing.T) {
	t.Parallel()
	for _, f := range []*function{
		python.newInlineFunction(t, ".py", `
import multiprocessing, os, subprocess, sys
def count_cpus():
    in_subprocess = int(subprocess.check_output([sys.executable, "-c", "import os; print(os.cpu_count())"]))
    with open("/proc/cpuinfo") as cpuinfo:
        return [os.cpu_count(), multiprocessing.cpu_count(), len(os.sched_getaffinity(0)), cpuinfo.read().count("processor\t"), in_subprocess]
at_initialization = count_cpus()
def handler(event, context):
    return [*{*at_initialization, *count_cpus()}]`),
		node.newInlineFunction(t, ".js", `
const { availableParallelism, cpus } = require("node:os");
const countCPUs = () => [availableParallelism(), cpus().length];
const atInitialization = countCPUs();
exports.handler = async () => [...new Set([...atInitialization, ...countCPUs()])];`),
		golang.newFunction(t, "cpu_count"),
	} {
		f.spec.MemoryMB = 8000
		require.Equal(t, []int{5}, decodeJSON[[]int](t, f.takeSnapshot()().call("0")))
	}
}
