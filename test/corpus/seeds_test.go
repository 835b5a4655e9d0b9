package corpus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
)

// fewCopyCount is enough where a fault makes every copy repeat.
const fewCopyCount = 10

func (f *function) withFile(name, content string) *function {
	require.NoError(f.t, os.MkdirAll(filepath.Dir(filepath.Join(f.directory, "root", bundle.TaskRoot, name)), 0o755))
	path := filepath.Join(f.directory, "root", bundle.TaskRoot, name)
	require.NoError(f.t, os.RemoveAll(path)) // it may be a link to the suite's file
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o755))
	return f
}

func (f *function) withVariable(name, value string) *function {
	f.spec.Env[name] = value
	return f
}

func newScriptSuite(interpreter string) *suite {
	return newSuite(bundle.Options{Runtime: bundle.RuntimeProvided}, func(directory string) error {
		return os.WriteFile(filepath.Join(directory, "bootstrap"), []byte("#!/usr/bin/env "+interpreter+"\n"), 0o755)
	})
}

var pythonScripts, nodeScripts = newScriptSuite("python3"), newScriptSuite("node")

func TestCopiesRenewSeedsOfUnknownOrigin(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, python.newInlineFunction(t, ".py", `
import ctypes, datetime, hashlib, os, random, time
libc = ctypes.CDLL(None)
libc.srand(int.from_bytes(os.urandom(4), "little"))
random.seed(str(datetime.datetime.now()))
generators = {
    "text of the time": random, "digest": random.Random(hashlib.sha256(os.urandom(8)).digest()), "draw": random.Random(random.random()),
    "process ID": random.Random(os.getpid()), **{f"index {index}": random.Random(int(time.time()) % 100_000 + index) for index in range(16)},
    "part of the seconds": random.Random(int(time.time()) % 100_000),
}
constant = random.Random(int("42"))
def handler(event, context):
    assert constant.random() == random.Random(42).random()
    return {"rand": [libc.rand(), libc.rand()], **{name: generator.random() for name, generator in generators.items()}}`), fewCopyCount)
}

func TestPythonCopiesRenewASeedFromUUID4(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, python.newInlineFunction(t, ".py", `
import random, uuid
identifiers = [uuid.uuid4() for _ in range(4)]
generators = [random.Random(uuid.uuid4().int), *(random.Random(identifier.int) for identifier in identifiers)]
def handler(event, context): return {index: generator.random() for index, generator in enumerate(generators)}`), fewCopyCount)
}

func TestPythonCopiesRenewWhatSitecustomizeCreated(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, python.newInlineFunction(t, ".py", `
import sitecustomize
def handler(event, context): return {"Random": sitecustomize.generator.random(), "fork hook": sitecustomize.names}`).withFile("sitecustomize.py", `
import os, random
generator, names = random.Random(), []
os.register_at_fork(after_in_child=lambda: names.append(os.urandom(8).hex()))`).withVariable("PYTHONPATH", bundle.TaskRoot), fewCopyCount)
}

func TestPythonForkHooksRunOnceUnderAWrapperScript(t *testing.T) {
	t.Parallel()
	restore := python.newInlineFunction(t, ".py", `
import os
calls = []
os.register_at_fork(before=lambda: calls.append("before"), after_in_child=lambda: calls.append("child"))
def handler(event, context): return calls`).withVariable("AWS_LAMBDA_EXEC_WRAPPER", "/var/task/wrapper").
		withFile("wrapper", "#!/var/lang/bin/python3\nimport runpy, sys\nrunpy.run_path(sys.argv[2], run_name='__main__')").takeSnapshot()
	require.JSONEq(t, `["before", "child"]`, restore().call("0"))
}

func TestNodeSnapshotLeavesNamedImportsUnchanged(t *testing.T) {
	t.Parallel()
	restore := node.newInlineFunction(t, ".mjs", `
import fs, { existsSync } from "node:fs";
fs.existsSync = (path) => existsSync(path);
export const handler = async () => fs.existsSync("/tmp");`).takeSnapshot()
	require.Equal(t, "true", restore().call("0"))
}

func newPreloadedFunction(t *testing.T) *function {
	return node.newInlineFunction(t, ".mjs", `
import { execSync } from "node:child_process";
import library from "./library.cjs";
import { randomInt, randomUUID } from "node:crypto";
export const handler = async () => ({
  ...library.draw(), imported: randomUUID(), integer: randomInt(2 ** 47), subprocess: String(execSync("node -p 'Math.random()'")),
});
await handler();`).withFile("agent.mjs", `import "node:crypto"; import "./library.cjs";`).withFile("library.cjs", `
const { randomUUID } = require("node:crypto"), { random } = Math;
exports.draw = () => ({ random: random(), required: randomUUID() });
exports.draw();`)
}

func TestNodeCopiesRenewWhatPreloadsUsed(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"--import /var/task/agent.mjs", "--require /var/task/library.cjs"} {
		requireUniqueDrawsFrom(t, newPreloadedFunction(t).withVariable("NODE_OPTIONS", options), fewCopyCount)
	}
	withWrapper := func(options string) *function {
		return newPreloadedFunction(t).withVariable("AWS_LAMBDA_EXEC_WRAPPER", "/var/task/wrapper").
			withFile("wrapper", "#!/bin/sh\nexport NODE_OPTIONS=\""+options+"\"\nexec \"$@\"")
	}
	requireUniqueDrawsFrom(t, withWrapper("$NODE_OPTIONS -r /var/task/library.cjs"), fewCopyCount)
	requireUniqueDrawsOfCopies(t, withWrapper("-r /var/task/library.cjs").deployAs(barrier.Exec).restore, 2)
}

const pythonScript = `
import json, os, random, urllib.request
base = "http://" + os.environ["AWS_LAMBDA_RUNTIME_API"] + "/2018-06-01/runtime/"
generator, constant = random.Random(), random.Random(42)
if os.environ["_HANDLER"] == "restore":
    urllib.request.urlopen(base + "restore/next").read()
while True:
    event = urllib.request.urlopen(base + "invocation/next")
    event.read()
    assert constant.random() == random.Random(42).random()
    body = json.dumps({"random": random.random(), "Random": generator.random()}).encode()
    urllib.request.urlopen(base + "invocation/" + event.headers["Lambda-Runtime-Aws-Request-Id"] + "/response", body).read()
    constant.seed(42)
`

func TestProvidedScriptsRenewTheirGenerators(t *testing.T) {
	t.Parallel()
	for _, firstPoll := range []string{"invocation", "restore"} {
		requireUniqueDrawsFrom(t, pythonScripts.newFunction(t, firstPoll).withFile("bootstrap", "#!/usr/bin/env python3"+pythonScript), fewCopyCount)
	}
	for _, client := range []string{"fetch", "http"} {
		requireUniqueDrawsFrom(t, nodeScripts.newFunction(t, client).withFile("bootstrap", `#!/usr/bin/env node
const { randomBytes, randomUUID } = require("node:crypto");
const base = "http://" + process.env.AWS_LAMBDA_RUNTIME_API + "/2018-06-01/runtime/invocation/", header = "lambda-runtime-aws-request-id";
const draw = () => JSON.stringify({ random: Math.random(), uuid: randomUUID(), bytes: randomBytes(16) });
const poll = {
  fetch: () => fetch(base + "next").then(async (event) => (await event.text(), event.headers.get(header))),
  http: () => new Promise((resolve) => require("node:http").get(base + "next", (event) => resolve(event.resume().headers[header]))),
}[process.env._HANDLER];
draw();
(async () => { for (;;) await fetch(base + (await poll()) + "/response", { method: "POST", body: draw() }); })();`), fewCopyCount)
	}
}

func TestDeployRefusesAScriptThatBypassesThePreload(t *testing.T) {
	t.Parallel()
	withoutSite := pythonScripts.newFunction(t, "").withFile("bootstrap", "#!/var/lang/bin/python3 -S"+pythonScript)
	deployWithCause(t, withoutSite, "python.*: a random value")
	withoutOptions := nodeScripts.newFunction(t, "").withFile("bootstrap", `#!/bin/sh
NODE_OPTIONS= exec node -e 'fetch("http://" + process.env.AWS_LAMBDA_RUNTIME_API + "/2018-06-01/runtime/invocation/next")'`)
	deployWithCause(t, withoutOptions, "Math.random and node:crypto")
}

func TestPythonComparesSeedsByTheirWholeStack(t *testing.T) {
	t.Parallel()
	restore := python.newInlineFunction(t, ".py", `
from generators import constant, variable
def handler(event, context): return [variable, constant][event].random()`).withFile("generators.py", `
import os, random
def create_generator(seed): return random.Random(seed)
constant = create_generator(42)
variable = create_generator(os.getpid())
literal = random.Random(7)`).withFile("opcode.py", "").takeSnapshot()
	require.Equal(t, restore().call("1"), restore().call("1"))
	require.NotEqual(t, restore().call("0"), restore().call("0"))
}
