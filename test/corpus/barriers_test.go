package corpus

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

func (f *function) withAcceptedSites(sites ...string) *function {
	f.spec.AcceptedSites = sites
	return f
}

// withServer lets f reach a new HTTP server at the variable URL.
func (f *function) withServer(handle http.HandlerFunc) *function {
	server := httptest.NewServer(handle)
	f.t.Cleanup(server.Close)
	f.spec.AllowEgress = append(f.spec.AllowEgress, server.Listener.Addr().String())
	return f.withVariable("URL", server.URL)
}

// runSources runs check in a parallel subtest for each source.
func runSources(t *testing.T, sources map[string]string, check func(t *testing.T, source string)) {
	for name, source := range sources {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, source)
		})
	}
}

func requireDifferentAnswers(t *testing.T, selected deployment) {
	t.Helper()
	require.NotEqual(t, selected.restore().call("0"), selected.restore().call("0"))
}

func TestPythonDrawSelectsAnEarlySnapshotAndIsNamed(t *testing.T) {
	t.Parallel()
	runSources(t, map[string]string{
		"uuid4":               `uuid.uuid4()`,
		"uuid1":               `uuid.uuid1()`,
		"secrets":             `secrets.token_hex()`,
		"pool":                `os.urandom(4096)`,
		"OpenSSL":             `__import__("ssl").RAND_bytes(16)`,
		"private OpenSSL":     `__import__("_ssl").RAND_bytes(16)`,
		"authkey":             `bytes(__import__("multiprocessing").current_process().authkey)`,
		"shared generator":    `random.random()`,
		"sample":              `random.sample(range(1000), 10)`,
		"discarded generator": `random.Random().gauss(0, 1)`,
		"duplicate":           `copy.deepcopy(random.Random()).random()`,
		"small operands":      `[random.Random(1000 + secrets.randbelow(250)).random() for _ in range(8)]`,
		"eval":                `random.Random(eval("secrets.randbits(64)")).random()`,
	}, func(t *testing.T, expression string) {
		selected := python.newInlineFunction(t, ".py", `import copy, os, random, secrets, uuid
value = `+expression+`
def handler(event, context): return str(value)`).deployAs(barrier.Early)
		require.Regexp(t, `main\.py:2$`, selected.causes[0].Location)
		requireDifferentAnswers(t, selected)
	})
}

func TestNodeDrawSelectsAnEarlySnapshotAndIsNamed(t *testing.T) {
	t.Parallel()
	runSources(t, map[string]string{
		"Math.random":  `Math.random()`,
		"randomUUID":   `crypto.randomUUID()`,
		"randomInt":    `crypto.randomInt(2 ** 47)`,
		"pool":         `crypto.getRandomValues(new Uint8Array(1024))`,
		"asynchronous": `new Promise((resolve) => crypto.randomBytes(32, (_error, bytes) => resolve(bytes)))`,
		"unawaited":    `require("node:fs/promises").readFile("key.pem").then(() => Math.random())`,
		"key pair":     `crypto.generateKeyPairSync("ed25519").publicKey.export({ format: "jwk" })`,
		"ECDH":         `crypto.createECDH("prime256v1").generateKeys()`,
		"context":      `require("node:vm").runInNewContext("Math.random()")`,
	}, func(t *testing.T, expression string) {
		selected := node.newInlineFunction(t, ".js", `const crypto = require("node:crypto");
const value = `+expression+`;
exports.handler = async () => value;`).deployAs(barrier.Early)
		require.Regexp(t, `^main\.js:2:`, selected.causes[0].Location)
		requireDifferentAnswers(t, selected)
	})
}

func TestDrawOfAnotherThreadDiffersInEachSandbox(t *testing.T) {
	t.Parallel()
	requireDifferentAnswers(t, python.newInlineFunction(t, ".py", `
import concurrent.futures, random
value = concurrent.futures.ThreadPoolExecutor().submit(random.random).result()
def handler(event, context): return value`).deployAs(barrier.Early))
	requireDifferentAnswers(t, node.newInlineFunction(t, ".mjs", `
import { once } from "node:events";
import { Worker } from "node:worker_threads";
const value = await once(new Worker("/var/task/worker.cjs"), "message");
export const handler = async () => value;`).withFile("worker.cjs", `require("node:worker_threads").parentPort.postMessage(Math.random());`).deployAs(barrier.Early))
}

func TestThreadThatDrawsAfterTheReportWaitsForTheRestore(t *testing.T) {
	t.Parallel()
	requireDifferentAnswers(t, python.newInlineFunction(t, ".py", `
import burst_barriers, concurrent.futures, random
def draw_late():
    while burst_barriers.is_tracking: pass
    return random.random()
value = concurrent.futures.ThreadPoolExecutor().submit(draw_late)
def handler(event, context): return value.result()`).deployAs(barrier.Full))
	requireDifferentAnswers(t, node.newInlineFunction(t, ".mjs", `
import { once } from "node:events";
import { Worker } from "node:worker_threads";
const worker = new Worker("/var/task/worker.cjs");
await once(worker, "message");
const value = once(worker, "message");
export const handler = () => value;`).withFile("worker.cjs", `const { parentPort } = require("node:worker_threads");
parentPort.postMessage("ready");
while (require("/var/runtime/generators.js").isInitializing());
parentPort.postMessage(Math.random());`).deployAs(barrier.Full))
}

func TestAcceptedDrawIsSharedAndHidesNoOther(t *testing.T) {
	t.Parallel()
	for _, newFunction := range []func() *function{
		func() *function {
			return python.newInlineFunction(t, ".py", `import random
table = [random.random() for _ in range(20_000)]
value = random.random()
def handler(event, context): return [table[-1], value, random.random()]`)
		},
		func() *function {
			return node.newInlineFunction(t, ".js", `
const table = Array.from({ length: 20_000 }, () => Math.random());
const value = Math.random();
exports.handler = async () => [table.at(-1), value, Math.random()];`)
		},
	} {
		compareCopies := func(selected deployment) []bool {
			first, second := decodeJSON[[3]float64](t, selected.restore().call("0")), decodeJSON[[3]float64](t, selected.restore().call("0"))
			return []bool{first[0] == second[0], first[1] == second[1], first[2] == second[2]}
		}
		require.Equal(t, []bool{true, false, false}, compareCopies(newFunction().withAcceptedSites("main.py:2", "main.js:2").deployAs(barrier.Early)))
		require.Equal(t, []bool{true, true, false}, compareCopies(newFunction().withAcceptedSites("main.py", "main.js").deployAs(barrier.Full)))
	}
}

// Each source sets started to the milliseconds since the epoch, and draws afterwards.
func TestEarlySnapshotPrecedesTheFirstClockRead(t *testing.T) {
	t.Parallel()
	check := func(t *testing.T, f *function) {
		selected := f.deployAs(barrier.Early)
		time.Sleep(10 * time.Millisecond)
		earliest := time.Now().UnixMilli() - 2
		assert.GreaterOrEqual(t, decodeJSON[float64](t, selected.restore().call("0")), float64(earliest))
	}
	runSources(t, map[string]string{
		"time":       `from time import time; started = time() * 1000`,
		"datetime":   `import datetime; started = datetime.datetime.now().timestamp() * 1000`,
		"getpid":     `import os, time; started = (os.getpid() == int(os.readlink("/proc/self")) + 0 * os.urandom(1)[0] == os.getpid()) * time.time() * 1000`,
		"log record": `import logging; started = logging.makeLogRecord({}).created * 1000`,
		"event loop": `import asyncio, time
async def read_clock(): return await asyncio.sleep(0.001, time.time() * 1000)
started = asyncio.run(asyncio.wait_for(read_clock(), 60))`,
	}, func(t *testing.T, source string) {
		check(t, python.newInlineFunction(t, ".py", source+"\nimport os; os.urandom(8)\ndef handler(event, context): return started"))
	})
	runSources(t, map[string]string{
		"Date.now": `const started = Date.now();`,
		"new Date": `const Kept = Date, date = new Date(), started = Kept === Date && date.constructor === Date && date.getTime();`,
		// A file's time is too coarse to compare, so this checks which process has written it.
		"file time": `const fs = require("fs"); fs.writeFileSync("/tmp/file", ""); const writer = fs.readlinkSync("/proc/self");
const now = Date.now(), started = writer === fs.readlinkSync("/proc/self") ? now : 0;`,
		"timeOrigin":  `const started = performance.timeOrigin + performance.now();`,
		"process.pid": `const { pid } = process; Math.random(); const started = pid === Number(require("fs").readlinkSync("/proc/self")) && Date.now();`,
	}, func(t *testing.T, source string) {
		check(t, node.newInlineFunction(t, ".js", source+"\nMath.random(); exports.handler = async () => started;"))
	})
}

// No wrapper sees these reads, so only exec precedes them.
func TestClockReadOfNativeCodeOrAPreloadSelectsExec(t *testing.T) {
	t.Parallel()
	check := func(t *testing.T, f *function) {
		selected := f.deployAs(barrier.Exec)
		assert.Equal(t, barrier.Clock, selected.causes[len(selected.causes)-1].Kind)
		time.Sleep(10 * time.Millisecond)
		earliest := time.Now().UnixMilli() - 2
		assert.GreaterOrEqual(t, decodeJSON[float64](t, selected.restore().call("0")), float64(earliest))
	}
	runSources(t, map[string]string{
		"partial":               `started = functools.partial(time.time)() * 1000`,
		"after a harmless read": `import dateutil; started = functools.partial(time.time)() * 1000`,
		"SQLite":                `started, = __import__("sqlite3").connect(":memory:").execute("select (julianday() - 2440587.5) * 864e5").fetchone()`,
		"time":                  `started = __import__("ctypes").CDLL(None).time(None) * 1000 + 1100`,
	}, func(t *testing.T, source string) {
		check(t, python.newInlineFunction(t, ".py", "import functools, os, time\n"+source+"\nos.urandom(8)\ndef handler(event, context): return started").
			withFile("dateutil/__init__.py", "import time; time.time()"))
	})
	const nodeHandler = "\nMath.random(); exports.handler = async () => started;"
	runSources(t, map[string]string{
		"context": `console.log("line"); const started = require("node:vm").runInNewContext("Date.now()");`,
		"Intl": `const options = { timeZone: "UTC", year: "numeric", month: "2-digit", day: "2-digit", hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits: 3 };
const started = Date.parse(new Intl.DateTimeFormat("en-US", { ...options, hourCycle: "h23" }).format() + " UTC");`,
	}, func(t *testing.T, source string) { check(t, node.newInlineFunction(t, ".js", source+nodeHandler)) })
	t.Run("preload", func(t *testing.T) {
		t.Parallel()
		check(t, node.newInlineFunction(t, ".js", nodeHandler).withFile("preload.cjs", "globalThis.started = Date.now();").
			withVariable("NODE_OPTIONS", "--require /var/task/preload.cjs"))
	})
}

func TestHarmlessClockReadsMayPrecedeAnEarlySnapshot(t *testing.T) {
	t.Parallel()
	for _, f := range []*function{python.newInlineFunction(t, ".py", `import dateutil, os, ssl
ssl.create_default_context()
os.urandom(8)
def handler(event, context): pass`).withFile("dateutil/__init__.py", "import time; time.time()"), node.newInlineFunction(t, ".js", `
console.log("line"); require("node:tls").createSecureContext(); new Intl.DateTimeFormat("en").format(0);
Math.random(); exports.handler = async () => {};`)} {
		require.Len(t, f.deployAs(barrier.Early).causes, 1)
	}
}

// No platform can tell this seed from a timestamp, which docs/snapshots.md states as a limit.
func TestClockAndProcessIDKeepAFullSnapshotAndAnEarlyOneRenewsTheirSeeds(t *testing.T) {
	t.Parallel()
	python.newInlineFunction(t, ".py", `
import datetime, logging, os
logging.warning("%s %d", datetime.datetime.now(), os.getpid())
def handler(event, context): pass`).deployAs(barrier.Full)
	const source = `
let state = (Date.now() + process.pid) % 2147483646 + 1;
exports.handler = async () => (state = state * 48271 % 2147483647);`
	node.newInlineFunction(t, ".js", source).deployAs(barrier.Full)
	f := node.newInlineFunction(t, ".js", source)
	f.spec.Mode = barrier.Early
	requireDifferentAnswers(t, f.deployAs(barrier.Early))
}

func TestHooksRunInOrderInEachMode(t *testing.T) {
	t.Parallel()
	for _, mode := range []barrier.Mode{barrier.Full, barrier.Early, barrier.Exec} {
		for _, f := range []*function{python.newInlineFunction(t, ".py", `
import os, time
from snapshot_restore_py import register_after_restore, register_before_snapshot
calls = [time.time() and os.getenv("BURST_SNAPSHOT_MODE")]
for name in "ab":
    register_before_snapshot(calls.append, "before " + name)
    register_after_restore(calls.append, "after " + name)
def handler(event, context): return calls`), node.newInlineFunction(t, ".js", `
const { registerAfterRestore, registerBeforeSnapshot } = require("snapshot-restore"), calls = [Date.now() && process.env.BURST_SNAPSHOT_MODE];
for (const name of "ab") {
  registerBeforeSnapshot(async () => calls.push("before " + name));
  registerAfterRestore(async () => calls.push("after " + name));
}
exports.handler = async () => calls;`)} {
			f.spec.Mode = mode
			require.JSONEq(t, `[null, "before b", "before a", "after a", "after b"]`, f.deployAs(mode).restore().call("0"))
		}
	}
}

func TestIdleHTTPConnectionsOfTheStandardLibrariesKeepAFullSnapshot(t *testing.T) {
	t.Parallel()
	for _, f := range []*function{python.newInlineFunction(t, ".py", `
import http.client, os
connection = http.client.HTTPConnection(os.environ["URL"].removeprefix("http://"))
def handler(event, context):
    connection.request("POST", "/")
    return connection.getresponse().read().decode() * 2
handler(None, None)`), node.newInlineFunction(t, ".js", `
const http = require("node:http"), { text } = require("node:stream/consumers"), agent = new http.Agent({ keepAlive: true });
exports.handler = async () => (await (await fetch(process.env.URL, { method: "POST" })).text()) +
  (await text(await new Promise((resolve) => http.request(process.env.URL, { agent, method: "POST" }, resolve).end())));
exports.handler();`)} {
		f.withServer(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("ok")) })
		require.Equal(t, `"okok"`, f.deployAs(barrier.Full).restore().call("0"))
	}
}

func TestSeedFromAServerIsKeptIfTwoInitializationsAgree(t *testing.T) {
	t.Parallel()
	for _, step := range []int64{0, 1} {
		var seed atomic.Int64
		selected := python.newInlineFunction(t, ".py", `
import os, random, urllib.request
generator = random.Random(int(urllib.request.urlopen(os.environ["URL"]).read()))
def handler(event, context): return generator.random()`).
			withServer(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, 918273645+seed.Add(step)) }).deployAs(barrier.Full)
		require.Equal(t, step == 0, selected.restore().call("0") == selected.restore().call("1"))
	}
}

func TestGeneratorsThatCannotBeRenewedSelectAnEarlySnapshot(t *testing.T) {
	t.Parallel()
	runSources(t, map[string]string{
		"mixed call site":   `constant, variable = [random.Random(seed) for seed in (42, time.time_ns())]`,
		"variable distance": `constant = random.Random(42); variable = random.Random(1); variable.getrandbits(64 * (os.getpid() % 10**6))`,
		"assigned by exec":  `constant = random.Random(42); seed = 1; exec("seed = os.urandom(8)"); variable = random.Random(seed)`,
	}, func(t *testing.T, source string) {
		requireDifferentAnswers(t, python.newInlineFunction(t, ".py", "import os, random, time\n"+source+`
def handler(event, context):
    assert constant.random() == random.Random(42).random()
    return variable.random()`).deployAs(barrier.Early))
	})
}
