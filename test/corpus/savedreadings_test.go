package corpus

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

// withGuardedPackage adds a package that treats forks as filelock does.
func withGuardedPackage(f *function) *function {
	return f.withFile("guarded/__init__.py", `
import os
class State:
    def __init__(self): self.pid, self.is_forking = os.getpid(), False
state = State()
def begin_fork(): state.is_forking = True
def reset_child():
    if state.pid != os.getpid(): state.__init__()
os.register_at_fork(before=begin_fork, after_in_child=reset_child)
class Client:
    def __init__(self): self._creator_pid = os.getpid()
    def use(self):
        if self._creator_pid != os.getpid() or state.is_forking:
            message = "not fork-safe"
            raise RuntimeError(message)
        return True`).withFile("guarded/derived.py", `
import os, guarded
_GETPID = os.getpid
class Client(guarded.Client):
    def __init__(self):
        process_id = _GETPID()
        self._creator_pid = process_id`)
}

func TestImportOfALibraryWithProcessIDGuardsKeepsAFullSnapshot(t *testing.T) {
	t.Parallel()
	f := withGuardedPackage(python.newInlineFunction(t, ".py", `
import logging, multiprocessing.heap, multiprocessing.pool, guarded.derived
guarded.Client().use()
record = logging.makeLogRecord({})
def handler(event, context): return guarded.Client().use()`))
	assert.JSONEq(t, "true", f.deployAs(barrier.Full).restore().call("0"))
}

func TestGuardedProcessIDIsABarrier(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ initialization, result string }{
		"guard in the same file": {"import guarded; client = guarded.Client()", "client.use()"},
		"guard in a base class":  {"import guarded.derived; client = guarded.derived.Client()", "client.use()"},
		"multiprocessing":        {"import multiprocessing; process = multiprocessing.Process(target=int)", "not process.is_alive()"},
		"global variable":        {"import os; pid = os.getpid()\ndef check():\n    assert pid == os.getpid()", "check() is None"},
		"psutil":                 {"import psutil; process = psutil.Process()", "process.is_running()"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := withGuardedPackage(python.newInlineFunction(t, ".py", test.initialization+"\ndef handler(event, context): return "+test.result))
			f = f.withFile("psutil.py", `
import os
def read_start_time(pid):
    with open(f"/proc/{pid}/stat") as file: return file.read().rpartition(")")[2].split()[19]
class Process:
    def __init__(self):
        self.pid = os.getpid()
        self.start_time = read_start_time(self.pid)
    def is_running(self): return self.start_time == read_start_time(self.pid)`)
			assert.JSONEq(t, "true", f.deployAs(barrier.Early).restore().call("0"))
		})
	}
}

func TestWorkerAcceptsTheOptionsOfItsProcess(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".js", `
const { once } = require("node:events"), { Worker } = require("node:worker_threads");
const source = "require('node:worker_threads').parentPort.postMessage(process.execArgv.includes('--no-addons'))";
exports.handler = async () => (await once(new Worker(source, { eval: true, execArgv: [...process.execArgv, "--no-addons"] }), "message"))[0];`)
	assert.JSONEq(t, "true", f.deployAs(barrier.Full).restore().call("0"))
}

func TestNodeUsageCountersGoOnInACopy(t *testing.T) {
	t.Parallel()
	const readers = `
const { cpuUsage, resourceUsage } = process;
while (cpuUsage().user < 300_000);
const [cpu, resources] = [cpuUsage(), resourceUsage()];
const hasGrown = () => [cpuUsage().user >= cpu.user, cpuUsage(cpu).user >= 0, resourceUsage().userCPUTime >= resources.userCPUTime, resourceUsage().minorPageFault >= resources.minorPageFault];`
	f := node.newInlineFunction(t, ".mjs", `
import { once } from "node:events";
import { Worker } from "node:worker_threads";`+readers+`
const worker = new Worker("/var/task/worker.cjs");
await once(worker, "message");
export const handler = async () => (worker.postMessage(0), [...hasGrown(), ...(await once(worker, "message"))[0]].map(Number).join(""));`)
	f = f.withFile("worker.cjs", readers+`
const { parentPort } = require("node:worker_threads");
parentPort.on("message", () => parentPort.postMessage(hasGrown())).postMessage("ready");`)
	assert.JSONEq(t, `"11111111"`, f.deployAs(barrier.Full).restore().call("0"))
}

func TestContextsOfNodeHaveTheirOwnDraws(t *testing.T) {
	t.Parallel()
	// Node.js before 20.18 lacks the constant, and then gets an ordinary context.
	requireDifferentAnswers(t, node.newInlineFunction(t, ".js", `
const assert = require("node:assert"), vm = require("node:vm");
exports.handler = async () => {
  const strict = new Proxy({ a: 1 }, { get(target, name) { if (name in target || typeof name !== "string") return target[name]; throw new Error(name); } });
  assert.equal(vm.runInContext("1 + 1", vm.createContext(strict)), 2);
  assert.equal(vm.runInNewContext("Math.random()", { Math: { random: () => 2 } }), 2);
  return vm.runInContext("Math.random()", vm.createContext(vm.constants?.DONT_CONTEXTIFY));
};`).deployAs(barrier.Full))
}

func TestWorkersOfInitializationInheritOptionsAndAreRenewed(t *testing.T) {
	t.Parallel()
	nodePath, err := exec.LookPath("node")
	require.NoError(t, err)
	const source = `
const { once } = require("node:events"), { Worker, SHARE_ENV } = require("node:worker_threads");
const workers = [undefined, { env: {} }, { env: SHARE_ENV }, { execArgv: [] }].map((options) => new Worker(__dirname + "/worker.js", options));
const askWorkers = () => Promise.all(workers.map(async (worker) => (worker.postMessage(0), (await once(worker, "message"))[0])));
const base = "http://" + process.env.AWS_LAMBDA_RUNTIME_API + "/2018-06-01/runtime/invocation/";
(async () => {
  await Promise.all(workers.map((worker) => once(worker, "message")));
  if (!process.env.AWS_LAMBDA_RUNTIME_API) return process.stdout.write(JSON.stringify(await askWorkers()), () => process.exit());
  for (;;) {
    const event = await fetch(base + "next");
    await event.text();
    await fetch(base + event.headers.get("lambda-runtime-aws-request-id") + "/response", { method: "POST", body: JSON.stringify(await askWorkers()) });
  }
})();`
	f := nodeScripts.newFunction(t, "").withFile("bootstrap", "#!/bin/sh\nexec node --require ./setup.js main.js").withFile("main.js", source).
		withFile("setup.js", "globalThis.isSetUp = true;").withFile("worker.js", `
const { parentPort } = require("node:worker_threads");
parentPort.on("message", () => parentPort.postMessage({ isSetUp: globalThis.isSetUp === true, draw: Math.random() })).postMessage("ready");`)
	type answer struct {
		IsSetUp bool
		Draw    float64
	}
	fresh := exec.CommandContext(t.Context(), nodePath, "--require", "./setup.js", "main.js")
	fresh.Dir, fresh.Stderr = f.directory+"/root/var/task", os.Stderr
	output, err := fresh.Output()
	require.NoError(t, err)
	expected, restore := decodeJSON[[]answer](t, string(output)), f.takeSnapshot()
	require.True(t, expected[0].IsSetUp)
	first, second := decodeJSON[[]answer](t, restore().call("0")), decodeJSON[[]answer](t, restore().call("0"))
	for index := range expected {
		assert.Equal(t, expected[index].IsSetUp, first[index].IsSetUp, "worker %d", index)
		assert.NotEqual(t, first[index].Draw, second[index].Draw, "worker %d", index)
	}
}

// The module has the path and the arithmetic of pino's isoTimeNano.
func TestTimesFromTheMonotonicClockAreCurrentInAnEarlyCopy(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".js", `
const getTime = require("pino/lib/time.js"), id = require("node:crypto").randomUUID();
const { once } = require("node:events"), { Worker } = require("node:worker_threads");
const source = "require('worker_threads').parentPort.postMessage(performance.timeOrigin + performance.now())";
const askWorker = async (options) => (await once(new Worker(source, { eval: true, ...options }), "message"))[0];
exports.handler = async () => [getTime(), performance.timeOrigin + performance.now(), await askWorker(), await askWorker({ env: {} })];`)
	f = f.withFile("node_modules/pino/lib/time.js", `
const [wallMs, startNs] = [Date.now(), process.hrtime.bigint()];
module.exports = () => wallMs + Number(process.hrtime.bigint() - startNs) / 1e6;`)
	deployed := f.deployAs(barrier.Early)
	time.Sleep(time.Second) // the snapshot's age
	earliestMs := float64(time.Now().UnixMilli() - 5)
	for index, timeMs := range decodeJSON[[]float64](t, deployed.restore().call("0")) {
		assert.Greater(t, timeMs, earliestMs, "clock %d", index)
	}
}
