package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPythonCopiesRenewGeneratorsWithVariableSeeds(t *testing.T) {
	t.Parallel()
	requireUniqueDraws(t, python.newInlineFunction(t, ".py", `
import copy, os, random, secrets, time, uuid
class Subclass(random.Random):
    __hash__ = None
generators = {
    "no seed": random.Random(), "subclass": Subclass(), "bytes": random.Random(os.urandom(16)),
    "bits": random.Random(secrets.randbits(63)), "seconds": random.Random(time.time()), "nanoseconds": random.Random(time.time_ns()),
    "deep copy": copy.deepcopy(random.Random()), "reseeded": random.Random(1), "shared": random,
}
generators["reseeded"].seed()
state = random.getstate()
random.seed(0)
random.setstate(state)
def handler(event, context):
    return {"uuid1": uuid.uuid1().node, **{name: generator.random() for name, generator in generators.items()}}
handler(None, None)`))
}

func TestPythonCopiesKeepGeneratorsWithConstantSeeds(t *testing.T) {
	t.Parallel()
	compareWithFresh(t, python.newInlineFunction(t, ".py", `
import os, pickle, random
from random import random as draw
class Holder:
    get_bytes = os.urandom
get_unpickled_bytes = pickle.loads(pickle.dumps(Holder().get_bytes))
random.seed(42)
generators = [random.Random(7), random.Random("text"), random.Random(), pickle.loads(pickle.dumps(random.Random(1_700_000_000)))]
generators[2].seed(2**80)
def handler(event, context):
    assert draw is random.random and draw.__self__ is random.randrange.__self__ and type(random.getrandbits) is type(len)
    return [draw(), len(Holder().get_bytes(3)), len(get_unpickled_bytes(16)), *(generator.random() for generator in generators)]`), defaultStepCount)
}

func TestPythonCopiesRunForkHooksAndKeepTheirThreads(t *testing.T) {
	t.Parallel()
	restore := python.newInlineFunction(t, ".py", `
import asyncio, os, threading
from concurrent.futures import ThreadPoolExecutor
from snapshot_restore_py import register_after_restore
calls = []
register_after_restore(calls.append, "after restore")
for name in "ab":
    os.register_at_fork(**{stage: lambda text=f"{stage} {name}": calls.append(text) for stage in ("before", "after_in_child", "after_in_parent")})
    os.register_at_fork(after_in_child=lambda: 1 / 0)
loop = asyncio.new_event_loop()
thread = threading.Thread(target=loop.run_forever)
thread.start()
pool = ThreadPoolExecutor(1)
pool.submit(int).result()
def handler(event, context):
    assert thread.is_alive()
    return [*calls, asyncio.run_coroutine_threadsafe(asyncio.sleep(0.001, "loop"), loop).result(), pool.submit(str, "pool").result()]`).takeSnapshot()
	require.JSONEq(t, `["before b", "before a", "after_in_child a", "after_in_child b", "after restore", "loop", "pool"]`, restore().call("0"))
}

func TestNodeCopiesRenewPools(t *testing.T) {
	t.Parallel()
	requireUniqueDraws(t, node.newInlineFunction(t, ".mjs", `
import { randomBytes, randomFillSync } from "node:crypto";
import { once } from "node:events";
import { Worker } from "node:worker_threads";
class Pool {
  #bytes = Buffer.alloc(1024);
  #offset = Infinity;
  take() {
    if (this.#offset >= 1024) {
      this.#offset = 0;
      randomFillSync(this.#bytes);
    }
    return this.#bytes.toString("hex", this.#offset, (this.#offset += 16));
  }
}
let replaced, position;
function takeReplaced() {
  if (!replaced || position === replaced.length) {
    replaced = randomBytes(512);
    position = 0;
  }
  return replaced.toString("hex", position, (position += 16));
}
const pool = new Pool();
const worker = new Worker('const { parentPort } = require("node:worker_threads"), crypto = require("node:crypto");' +
  'parentPort.on("message", () => parentPort.postMessage({ random: Math.random(), uuid: crypto.randomUUID(), integer: crypto.randomInt(2 ** 47) }));',
  { eval: true });
export const handler = async () => {
  worker.postMessage(0);
  return { ...(await once(worker, "message"))[0], refilled: pool.take(), replaced: takeReplaced() };
};
await handler();`))
}

func TestNodeCopiesKeepKeysAndKnowTheirProcessID(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".mjs", `
import { execSync } from "node:child_process";
import { getRandomValues, randomBytes, randomFillSync } from "node:crypto";
let lazyKey;
const getKey = () => { if (!lazyKey || lazyKey.length < 32) { lazyKey = randomBytes(32); } return lazyKey; };
let rotatingKey, useCount;
function sign() {
  if (!rotatingKey || useCount > 1000) { rotatingKey = randomBytes(64); useCount = 0; }
  return [rotatingKey.toString("hex"), useCount++];
}
sign();
let before = 0;
const table = new Uint32Array(1024);
randomFillSync(table);
let after = 0;
const values = [table, randomBytes(5), randomBytes(4096), getRandomValues(new Uint8Array(256)), process.pid > 0];
const digest = () => [...values, getKey(), rotatingKey].map((value) => JSON.stringify(value)).join();
const expected = digest();
export const handler = async () => {
  if (digest() !== expected || Number(execSync("echo $PPID")) !== process.pid) throw new Error("a value or the process ID is wrong");
};`)
	f.spec.AcceptedSites = []string{"main.mjs"}
	compareWithFresh(t, f, defaultStepCount)
}

func TestNodeCopiesRenewTheGeneratorsOfContexts(t *testing.T) {
	t.Parallel()
	requireUniqueDraws(t, node.newInlineFunction(t, ".mjs", `
import { compileFunction, createContext, runInContext, runInNewContext, Script } from "node:vm";
const kept = createContext({}), script = new Script("Math.random()");
const compiled = compileFunction("return Math.random()", [], { parsingContext: createContext() });
if (runInNewContext("Math.random()", { Math: { random: () => 7 } }) !== 7) throw new Error("the context's own Math was replaced");
export const handler = async () => ({
  kept: runInContext("Math.random()", kept), created: runInNewContext("Math.random()"), script: script.runInNewContext(), compiled: compiled(),
});
await handler();`))
}
