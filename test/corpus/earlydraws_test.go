package corpus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pythonEarlyDraws needs a dictionary named generators. The thread's first draws under a new process ID are the
// result. The profile function delays the main thread's next Python call in a copy until the thread has drawn or is blocked.
const pythonEarlyDraws = `
import os, sys, threading, time
initial_process_id, draws, has_drawn = os.getpid(), {}, threading.Event()
def draw_in_copy():
    while os.getpid() == initial_process_id: time.sleep(0.01)
    draws.update({name: generator.random() for name, generator in generators.items()})
    has_drawn.set()
def wait_for_draws(*args):
    if os.getpid() != initial_process_id:
        sys.setprofile(None)
        while not has_drawn.wait(0.001) and not is_blocked(sys._current_frames().get(thread.ident)): pass
def is_blocked(frame): return frame and frame.f_code.co_name == "wait_if_reported"
thread = threading.Thread(target=draw_in_copy, daemon=True)
thread.start()
sys.setprofile(wait_for_draws)
def handler(event, context): return has_drawn.wait() and draws
`

const pythonStandardGenerators = `
import random
class Subclass(random.Random): __slots__ = ("extra",)
generators = {"random": random, "Random": random.Random(), "subclass": Subclass()}`

func TestPythonThreadsDrawUniqueValuesAsSoonAsTheyResume(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, python.newInlineFunction(t, ".py", pythonStandardGenerators+pythonEarlyDraws), fewCopyCount)
}

// nodeEarlyDraws calls report with the first draws of a timer in a copy.
const nodeEarlyDraws = `
const crypto = require("node:crypto"), readProcessId = () => require("node:fs").readlinkSync("/proc/self");
const initialProcessId = readProcessId();
const draw = () => ({ integer: crypto.randomInt(2 ** 47), random: Math.random(), bytes: crypto.randomBytes(16).toString("hex") });
function drawInCopy(report, intervalMs) {
  draw();
  const timer = setInterval(() => readProcessId() !== initialProcessId && (clearInterval(timer), report(draw())), intervalMs);
}
`

// The main thread cannot reseed until the worker has drawn or is blocked, because the reply to its poll passes through latin1Slice.
func TestNodeWorkersDrawUniqueValuesAsSoonAsTheyResume(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, node.newInlineFunction(t, ".mjs", `
import { once } from "node:events";
import { readlinkSync } from "node:fs";
import { Worker } from "node:worker_threads";
const hasDrawn = new Int32Array(new SharedArrayBuffer(4)), initialProcessId = readlinkSync("/proc/self");
const worker = new Worker("/var/task/worker.cjs", { workerData: hasDrawn });
await once(worker, "message");
const draws = once(worker, "message"), { latin1Slice } = Buffer.prototype;
Buffer.prototype.latin1Slice = function (...args) {
  if (readlinkSync("/proc/self") !== initialProcessId) Atomics.wait(hasDrawn, 0, 0);
  return latin1Slice.apply(this, args);
};
export const handler = async () => (await draws)[0];`).withFile("worker.cjs", nodeEarlyDraws+`
const { parentPort, workerData: hasDrawn } = require("node:worker_threads");
const { wait } = Atomics, releaseMainThread = () => (Atomics.store(hasDrawn, 0, 1), Atomics.notify(hasDrawn, 0));
Atomics.wait = (...args) => (releaseMainThread(), wait(...args));
drawInCopy((draws) => (parentPort.postMessage(draws), releaseMainThread()), 10);
parentPort.postMessage("ready");`), fewCopyCount)
}

func TestDeployAcceptsANodeWorkerThatNeverStopsDrawing(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".mjs", `
import { once } from "node:events";
import { Worker } from "node:worker_threads";
await once(new Worker("/var/task/worker.cjs"), "message");
await once(new Worker("/var/task/worker.cjs", { execArgv: ["--no-addons"] }), "message");
export const handler = async () => "done";`).withFile("worker.cjs", nodeEarlyDraws+`
require("node:worker_threads").parentPort.postMessage("ready");
for (;;) draw();`)
	require.JSONEq(t, `"done"`, f.takeSnapshot()().call("0"))
}

func TestTimersOfANodeScriptDrawUniqueValuesBeforeItsFirstEvent(t *testing.T) {
	t.Parallel()
	restore := nodeScripts.newFunction(t, "").withFile("bootstrap", "#!/usr/bin/env node"+nodeEarlyDraws+`
const pool = Buffer.alloc(256);
let offset;
crypto.randomFillSync(pool);
offset = 0;
const draws = new Promise((resolve) => drawInCopy((values) => resolve({ ...values, pool: pool.toString("hex", offset, 16) }), 10));
const base = "http://" + process.env.AWS_LAMBDA_RUNTIME_API + "/2018-06-01/runtime/invocation/";
(async () => {
  for (;;) {
    const event = await fetch(base + "next");
    await event.text();
    await fetch(base + event.headers.get("lambda-runtime-aws-request-id") + "/response", { method: "POST", body: JSON.stringify(await draws) });
  }
})();`).takeSnapshot()
	requireUniqueDrawsOfCopies(t, func() process {
		defer time.Sleep(100 * time.Millisecond) // lets the timer fire before the event arrives
		return restore()
	}, fewCopyCount)
}

// The snapshot's timer draws in a copy that has no event yet. Each seeding asks OpenSSL for a job.
func TestTimersOfANodeScriptReseedOnceBeforeItsFirstEvent(t *testing.T) {
	t.Parallel()
	restored := nodeScripts.newFunction(t, "").withFile("bootstrap", "#!/usr/bin/env node"+nodeEarlyDraws+`
const jobCount = new Promise((resolve) => drawInCopy(() => {
  let count = 0;
  const hook = require("node:async_hooks").createHook({ init: (_id, type) => (count += type === "RANDOMBYTESREQUEST") }).enable();
  for (let index = 0; index < 1000; index++) Math.random();
  hook.disable();
  resolve(count);
}, 10));
const base = "http://" + process.env.AWS_LAMBDA_RUNTIME_API + "/2018-06-01/runtime/invocation/";
fetch(base + "next").then(async (event) =>
  fetch(base + event.headers.get("lambda-runtime-aws-request-id") + "/response", { method: "POST", body: String(await jobCount) }));`).takeSnapshot()()
	time.Sleep(200 * time.Millisecond) // lets the timer fire before the event arrives
	require.Equal(t, "0", restored.call("0"))
}

func TestDeployAcceptsAnAsyncHookThatDraws(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, node.newInlineFunction(t, ".js", `
require("node:async_hooks").createHook({ init: () => Math.random() }).enable();
exports.handler = async () => ({ random: Math.random() });`), fewCopyCount)
}

func TestPythonGeneratorsInEqualStatesStayEqualInACopy(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, python.newInlineFunction(t, ".py", `
import copy, random, time
seed = time.time_ns()
random.seed(seed)
first, second, other = random.Random(seed), random.Random(seed), random.Random(seed + 1)
duplicate = copy.deepcopy(other)
def handler(event, context):
    draws = {"first": first.random(), "other": other.random()}
    assert draws["first"] == second.random() == random.random() != draws["other"] == duplicate.random()
    return draws`), fewCopyCount)
}
