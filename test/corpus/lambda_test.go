package corpus

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
)

// inlineCase is a module named main and the text that its outcome must contain.
type inlineCase struct {
	extension, source, expected string
}

func runInlineCases(t *testing.T, cases map[string]inlineCase, check func(t *testing.T, f *function, expected string)) {
	t.Parallel()
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := node
			if c.extension == ".py" {
				s = python
			}
			check(t, s.newInlineFunction(t, c.extension, c.source), c.expected)
		})
	}
}

func TestHandlerResults(t *testing.T) {
	runInlineCases(t, map[string]inlineCase{
		"python context": {".py", `
def handler(event, c):
    return [event, c.aws_request_id, c.function_name, c.memory_limit_in_mb, c.invoked_function_arn,
            c.client_context.custom, 1000 < c.get_remaining_time_in_millis() <= 180000]`,
			`["é", "a/\"b", "corpus", "1024", "arn", {"k": 1}, true]`},
		"python context attributes": {".py", `def handler(e, c): return [repr(c), list(vars(c)), c.w3c()]`, `[
			"LambdaContext([aws_request_id=a/\"b,log_group_name=/aws/lambda/corpus,log_stream_name=burst,function_name=corpus,memory_limit_in_mb=1024,function_version=$LATEST,invoked_function_arn=arn,client_context=ClientContext([custom={'k': 1},env=None,client=None]),identity=CognitoIdentity([cognito_identity_id=None,cognito_identity_pool_id=None]),tenant_id=None])",
			["aws_request_id", "log_group_name", "log_stream_name", "function_name", "memory_limit_in_mb", "function_version", "invoked_function_arn",
			 "tenant_id", "_w3c_fields", "client_context", "identity", "_epoch_deadline_time_in_ms"], {}]`},
		"python environment": {".py", `
import os, sys, time
def handler(event, context):
    return [os.environ["AWS_EXECUTION_ENV"] == "AWS_Lambda_python%d.%d" % sys.version_info[:2], os.environ["LANG"], os.environ["TZ"], time.tzname[0]]`,
			`[true, "en_US.UTF-8", ":UTC", "UTC"]`},
		"node environment": {".js", `const { locale, timeZone } = Intl.DateTimeFormat().resolvedOptions();
			exports.handler = () => [process.env.AWS_EXECUTION_ENV === "AWS_Lambda_nodejs" + parseInt(process.versions.node) + ".x", locale, timeZone];`,
			`[true, "en-US", "UTC"]`},
		"node value with a busy event loop": {".js", `setInterval(() => {}, 1000); const getName = (c) => c.functionName; exports.handler = (e, c) => getName(c);`, `"corpus"`},
		"node value with a stored context":  {".js", `setInterval(() => {}, 1000); let current; exports.handler = (e, c) => { current = c; return "value"; };`, `"value"`},
		"node wrapped value with a stored context": {".js", `setInterval(() => {}, 1000); let current;
			const wrap = (handler) => (...args) => handler(...args); exports.handler = wrap((e, c) => { current = c; return [1].values().next().done; });`, `false`},
		"node queues done": {".js", `const queue = []; setInterval(() => queue.shift()?.(null, "real"), 200); exports.handler = (e, c) => queue.push(c.done);`, `"real"`},
		"node aliases done": {".js", `const queue = []; const finish = (x) => { const f = x.done; f(null, "real"); };
			setInterval(() => queue.splice(0).forEach(finish), 200); exports.handler = (e, x) => queue.push(x);`, `"real"`},
		"node destructures done": {".js", `const queue = []; const finish = ({ done }) => done(null, "real");
			setInterval(() => queue.splice(0).forEach(finish), 200); exports.handler = (e, c) => queue.push(c);`, `"real"`},
		"node returns a timer": {".js", `exports.handler = (e, c) => setTimeout(() => c.succeed("real"), 10);`, `"real"`},
		"node returns a queue length": {".js", `const contexts = []; setInterval(() => contexts.shift()?.succeed("real"), 200);
			exports.handler = (...args) => contexts.push(args[1]);`, `"real"`},
		"python none":            {".py", "\uFEFFdef handler(e, c):\r\n    pass\r\n", `null`},
		"python closes stdout":   {".py", "import sys\ndef handler(e, c): sys.stdout.close(); return 1", `1`},
		"python default timeout": {".py", "import socket\nsocket.setdefaulttimeout(0)\ndef handler(e, c): return 1", `1`},
		"python hooks": {".py", `
from snapshot_restore_py import register_after_restore, register_before_snapshot
calls = []
for index in range(2):
    register_before_snapshot(calls.append, f"before {index}")
    register_after_restore(calls.append, f"after {index}")
def handler(event, context): return calls`,
			`["before 1", "before 0", "after 0", "after 1"]`},
		"node context": {".js", `exports.handler = async (event, c) => [event, c.awsRequestId, c.functionName,
			c.memoryLimitInMB, c.invokedFunctionArn, c.clientContext.custom, c.getRemainingTimeInMillis() > 1000];`,
			`["é", "a/\"b", "corpus", "1024", "arn", {"k": 1}, true]`},
		"node undefined":   {".cjs", "\uFEFFexports.handler = async () => {};\r\n", `null`},
		"node synchronous": {".js", `exports.handler = () => 1;`, `1`},
		"node callback waits for the event loop": {".js", `exports.handler = (e, c, callback) => {
			const result = []; callback(null, result); setTimeout(() => result.push("drained"), 10); };`, `["drained"]`},
		"node callback does not wait": {".js", `setInterval(() => {}, 1000);
			exports.handler = (e, c, callback) => { c.callbackWaitsForEmptyEventLoop = false; callback(null, 1); };`, `1`},
		"node hooks": {".mjs", `
			import { registerAfterRestore, registerBeforeSnapshot } from "snapshot-restore";
			const calls = [];
			for (const index of [0, 1]) {
				registerBeforeSnapshot(() => calls.push("before " + index));
				registerAfterRestore(async () => { await new Promise(setImmediate); calls.push("after " + index); });
			}
			export const handler = async () => calls;`,
			`["before 1", "before 0", "after 0", "after 1"]`},
	}, func(t *testing.T, f *function, expected string) {
		restored := f.takeSnapshot()()
		for range 2 {
			result, err := restored.Invoke(t.Context(), runtimeapi.Invocation{
				ID: `a/"b`, Event: []byte(`"é"`), Timeout: waitTimeout, FunctionARN: "arn", ClientContext: `{"custom":{"k":1}}`,
			})
			require.NoError(t, err)
			assert.JSONEq(t, expected, string(result.Body))
			assert.True(t, result.Reusable)
		}
	})
}

func TestPythonResultKeepsEveryDigit(t *testing.T) {
	t.Parallel()
	restored := python.newInlineFunction(t, ".py", `
from collections import namedtuple
from decimal import Decimal
def handler(event, context):
    return [Decimal("5"), Decimal("12345678901234567891"), Decimal("19.90"), {"body": b"aW1hZ2U="}, namedtuple("Point", "x y")(1, 2), "\ud800"]`).takeSnapshot()()
	assert.Equal(t, `[5, 12345678901234567891, 19.90, {"body": "aW1hZ2U="}, {"x": 1, "y": 2}, "\ud800"]`, restored.call("{}"))
}

func TestNodeResultSurvivesALaterRejection(t *testing.T) {
	t.Parallel()
	result := node.newInlineFunction(t, ".js", `exports.handler = async () => { Promise.reject(new Error()); return "ok"; };`).takeSnapshot()().invoke("{}")
	assert.Equal(t, `"ok"`, string(result.Body))
	assert.Empty(t, result.FunctionError)
	assert.False(t, result.Reusable)
}

func TestHandlerErrors(t *testing.T) {
	const pythonHook = "import snapshot_restore_py as s\ns.register_after_restore(lambda: 1 / 0)\ndef handler(e, c): pass"
	runInlineCases(t, map[string]inlineCase{
		"python raises":           {".py", "def handler(e, c): {}[1]", "KeyError"},
		"python exits":            {".py", "def handler(e, c): exit(3)", runtimeapi.ErrorTypeExit},
		"python unencodable":      {".py", "def handler(e, c): return {1}", "Runtime.MarshalError"},
		"python oversized":        {".py", "def handler(e, c): return 'x' * (7 << 20)", runtimeapi.ErrorTypeResponseTooLarge},
		"python hook":             {".py", pythonHook, "Runtime.AfterRestoreError"},
		"python hook exits":       {".py", "import os, snapshot_restore_py as s\ns.register_after_restore(os._exit, 3)\ndef handler(e, c): pass", runtimeapi.ErrorTypeExit},
		"node hook never settles": {".js", `require("snapshot-restore").registerAfterRestore(() => new Promise(() => {})); exports.handler = () => 1;`, runtimeapi.ErrorTypeExit},
		"node rejects":            {".js", `exports.handler = async () => null.property;`, "TypeError"},
		"node callback":           {".js", `exports.handler = (e, c, callback) => callback("text");`, "string"},
		"node exits":              {".js", `exports.handler = async () => process.exit(3);`, runtimeapi.ErrorTypeExit},
		"node unencodable":        {".js", `exports.handler = async () => 1n;`, "Error"},
		"node oversized":          {".js", `exports.handler = async () => "x".repeat(7 << 20);`, runtimeapi.ErrorTypeResponseTooLarge},
		"node uncaught":           {".js", `exports.handler = (e, c, callback) => setTimeout(() => { throw new RangeError(); });`, "RangeError"},
		"node unhandled":          {".js", `exports.handler = async () => { Promise.reject(1); await new Promise(setImmediate); };`, "Runtime.UnhandledPromiseRejection"},
		"node hook":               {".js", `require("snapshot-restore").registerAfterRestore(async () => null.x); exports.handler = () => 1;`, "Runtime.AfterRestoreError"},
	}, func(t *testing.T, f *function, expected string) {
		result := f.takeSnapshot()().invoke("{}")
		assert.Equal(t, expected, result.FunctionError, "%s", result.Body)
		assert.Equal(t, expected, decodeJSON[map[string]any](t, string(result.Body))["errorType"])
	})
}

func TestInitializationErrors(t *testing.T) {
	const pythonHook = "import snapshot_restore_py as s\ns.register_before_snapshot(lambda: 1 / 0)\ndef handler(e, c): pass"
	runInlineCases(t, map[string]inlineCase{
		"python import":  {".py", "import absent", "Runtime.ImportModuleError: .*'absent'"},
		"python syntax":  {".py", "def", "Runtime.UserCodeSyntaxError: .*main.py, line 1"},
		"python raises":  {".py", "\n1 / 0", `(?s)ZeroDivisionError: .*main.py", line 2`},
		"python handler": {".py", "", "Runtime.HandlerNotFound"},
		"python exits":   {".py", "exit('reason')", "(?s)Runtime.ExitError.*reason"},
		"python hook":    {".py", pythonHook, "Runtime.BeforeSnapshotError"},
		"node import":    {".mjs", `import "absent";`, "Runtime.ImportModuleError: .*'absent'"},
		"node syntax":    {".js", "}", "(?s)Runtime.UserCodeSyntaxError: .*main.js:1"},
		"node handler":   {".js", "exports.handler = 1;", "Runtime.HandlerNotFound"},
		"node streaming": {".js", "exports.handler = awslambda.streamifyResponse(async () => {});", "Runtime.StreamingUnsupported: .*streaming is unsupported"},
		"node hook":      {".js", "require('snapshot-restore').registerBeforeSnapshot(() => null.x); exports.handler = () => 1;", "Runtime.BeforeSnapshotError"},
	}, func(t *testing.T, f *function, expected string) {
		_, err := manager.Snapshot(t.Context(), f.directory, f.spec)
		var initError *sandbox.InitError
		require.ErrorAs(t, err, &initError)
		assert.Regexp(t, expected, err.Error())
	})
}

func TestLogsSurviveATimeout(t *testing.T) {
	runInlineCases(t, map[string]inlineCase{
		"python": {".py", `
import logging, time
def handler(event, context):
    print("printed"); logging.warning("logged"); print("partial", end=""); time.sleep(event)`, `printed\n\[WARNING\]\t\S+Z\tid-1\tlogged\npartial$`},
		"node": {".js", `exports.handler = async (event) => { console.warn("logged %d", 1); while (event); };`, `Z\tid-1\tWARN\tlogged 1\n$`},
	}, func(t *testing.T, f *function, expected string) {
		restored := f.takeSnapshot()()
		assert.Regexp(t, expected, string(restored.invoke("0").LogTail))
		result, err := restored.Invoke(t.Context(), runtimeapi.Invocation{ID: "id-1", Event: []byte("3600"), Timeout: 3 * time.Second})
		require.NoError(t, err)
		assert.Equal(t, runtimeapi.ErrorTypeTimeout, result.FunctionError)
		assert.Regexp(t, expected, string(result.LogTail))
	})
}

func TestPythonLogLevelsAndFormats(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ format, level, expected string }{
		{"", "TRACE", `^\[DEBUG\]\t\S+\tid-1\tfine\n\[WARNING\].*\n\[ERROR\] KeyError: 1\nTraceback`},
		{"Text", "unknown", `^\[WARNING\]`},
		{"", "fatal", `^\[ERROR\] KeyError`},
		{"JSON", "WARN", `^\{"timestamp": "\S+Z", "level": "WARNING", "message": \{"seat": 1\}, "logger": "root", "requestId": "id-1", "row": 2\}\n` +
			`\{"timestamp": "\S+Z", "level": "ERROR", "errorMessage": "1", "errorType": "KeyError", "requestId": "id-1", "stackTrace": \[.*\]\}\n$`},
	} {
		f := python.newInlineFunction(t, ".py", `
import logging
def handler(event, context):
    logging.debug("fine"); logging.warning({"seat": 1}, extra={"row": 2}); {}[1]`)
		f.spec.Env["AWS_LAMBDA_LOG_FORMAT"], f.spec.Env["AWS_LAMBDA_LOG_LEVEL"] = c.format, c.level
		assert.Regexp(t, c.expected, string(f.boot().invoke("0").LogTail))
	}
}

func TestEventsOfEverySize(t *testing.T) {
	runInlineCases(t, map[string]inlineCase{
		"python": {extension: ".py", source: "def handler(event, context): return event"},
		"node":   {extension: ".js", source: "exports.handler = async (event) => event;"},
	}, func(t *testing.T, f *function, _ string) {
		restored := f.takeSnapshot()()
		assert.Equal(t, "{}", restored.call(""))
		assert.Equal(t, "1", restored.call("\uFEFF1\r\n"))
		assert.Equal(t, "\"\uFFFD\"", restored.call("\"\uFFFD\""))
		for _, event := range []string{"{", "NaN", "\"\xff\"", "\"\uFFFD\xc3\"", "\"\xf0\x9f\x98\"", "\"\xed\xa0\x80\""} {
			assert.Equal(t, "Runtime.UnmarshalError", restored.invoke(event).FunctionError, "event %q", event)
		}
		result, err := restored.Invoke(t.Context(), runtimeapi.Invocation{ID: "id-1", Timeout: waitTimeout, ClientContext: "{\"custom\":\"\xff\"}"})
		require.NoError(t, err)
		assert.Equal(t, "Runtime.UnmarshalError", result.FunctionError)
		for _, byteCount := range []int{0, 1900, 2 << 10, 16 << 10, 6<<20 - 2, 1} {
			event := strconv.Quote(strings.Repeat("x", byteCount))
			assert.True(t, event == restored.call(event), "event of %d bytes", byteCount)
		}
		event := strconv.Quote(strings.Repeat("é", 2<<20))
		assert.True(t, decodeJSON[string](t, event) == decodeJSON[string](t, restored.call(event)))
	})
}

func TestProvidedRuntimeChoosesItsSnapshotPoint(t *testing.T) {
	t.Parallel()
	restore := golang.newFunction(t, "hooks").takeSnapshot()
	first, second := decodeJSON[[2]string](t, restore().call("0")), decodeJSON[[2]string](t, restore().call("0"))
	assert.Equal(t, "before", first[0])
	assert.NotEqual(t, first[1], second[1])
}

// newShellFunction returns a provided runtime that runs script. The script's subshells stand for curl,
// which opens a connection for each request.
func newShellFunction(t *testing.T, script string) *function {
	const prelude = `#!/bin/bash
connect() { exec 3<>"/dev/tcp/${AWS_LAMBDA_RUNTIME_API/://}"; }
request() { connect; printf '%s /2018-06-01/runtime/%s HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s' "$1" "$2" ${#3} "$3" >&3; read -r _ <&3; }
`
	return newSuite(bundle.Options{Runtime: bundle.RuntimeProvided}, func(directory string) error {
		return os.WriteFile(filepath.Join(directory, "bootstrap"), []byte(prelude+script), 0o644)
	}).newFunction(t, "")
}

func TestShellBootstrapWaitsWithoutASubprocess(t *testing.T) {
	t.Parallel()
	restored := newShellFunction(t, `
state=$(echo initialized | tr a-z A-Z)
request GET restore/next
while true; do
  (request GET invocation/next)
  (request POST invocation/id-1/response "$state")
done`).takeSnapshot()()
	for range 2 {
		assert.Equal(t, "INITIALIZED", restored.call("{}"))
	}
}

func TestRuntimeAPIClosesTheConnectionOnRequest(t *testing.T) {
	t.Parallel()
	for _, version := range []string{`HTTP/1.0`, `HTTP/1.1\r\nConnection: close`} {
		for _, firstPoll := range []string{"", "exchange GET restore/next"} {
			// Without a NUL byte in the reply, read returns only at the end of the stream.
			restored := newShellFunction(t, `
exchange() { connect; printf '%s /2018-06-01/runtime/%s `+version+`\r\nContent-Length: %d\r\n\r\n%s' "$1" "$2" ${#3} "$3" >&3; read -r -d '' reply <&3; }
`+firstPoll+`
while true; do
  exchange GET invocation/next
  exchange POST invocation/id-1/response "$reply"
done`).takeSnapshot()()
			for _, event := range []string{"1", "2"} {
				assert.Regexp(t, `(?s)^HTTP/1.1 200 OK\r\nConnection: close\r\n.*\r\n\r\n`+event+`$`, restored.call(event))
			}
		}
	}
}

func TestProvidedRuntimeHookFailureIsTheFunctionsError(t *testing.T) {
	t.Parallel()
	for hook, expectedType := range map[string]string{"sleep 3600": runtimeapi.ErrorTypeTimeout, "exit 3": runtimeapi.ErrorTypeExit} {
		t.Run(hook, func(t *testing.T) {
			t.Parallel()
			restored := newShellFunction(t, "request GET restore/next\n"+hook).takeSnapshot()()
			result, err := restored.Invoke(t.Context(), runtimeapi.Invocation{ID: "id-1", Timeout: time.Second})
			require.NoError(t, err)
			assert.Equal(t, expectedType, result.FunctionError)
			assert.Contains(t, string(result.Body), "After-restore hooks")
		})
	}
}

func TestNodeRunsOverdueTimersBeforeTheHandler(t *testing.T) {
	t.Parallel()
	restored := node.newInlineFunction(t, ".js", `
let isValid;
function renewToken() {
	const wasValid = isValid;
	isValid = true;
	setTimeout(() => { isValid = false; }, 500).unref();
	return wasValid;
}
renewToken();
exports.handler = async () => renewToken();`).takeSnapshot()()
	for range 2 {
		time.Sleep(600 * time.Millisecond)
		assert.Equal(t, "false", restored.call("{}"))
	}
}

func TestNodeTimeOriginFollowsTheRestore(t *testing.T) {
	t.Parallel()
	restore := node.newInlineFunction(t, ".js", `
performance.timeOrigin;
exports.handler = async () => performance.timeOrigin + performance.now();`).takeSnapshot()
	time.Sleep(100 * time.Millisecond) // the copy's monotonic clock must count this
	earliest := time.Now().UnixMilli() - 1
	assert.GreaterOrEqual(t, decodeJSON[float64](t, restore().call("{}")), float64(earliest))
}

func TestDryRunDoesNotCallTheHandler(t *testing.T) {
	runInlineCases(t, map[string]inlineCase{
		"python": {extension: ".py", source: `
import os
calls = []
def count(): calls.append(os.getpid()); return len(calls)
def handler(event, context): return [count() for _ in range(1)][0]`},
		"node": {extension: ".js", source: "let count = 0; exports.handler = async () => ++count;"},
	}, func(t *testing.T, f *function, _ string) {
		restored := f.takeSnapshot()()
		result, err := restored.Invoke(t.Context(), runtimeapi.Invocation{ID: "dry", Event: []byte(`{"a":1}`), Timeout: waitTimeout, IsDryRun: true})
		require.NoError(t, err)
		assert.Empty(t, result.FunctionError, "%s", result.Body)
		assert.Equal(t, "1", restored.call("{}"))
	})
}
