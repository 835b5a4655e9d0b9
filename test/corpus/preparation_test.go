//go:build thirdparty

package corpus

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
)

func TestGoSnapshotHasTheAuthoritiesThatAFreshProcessWouldLoad(t *testing.T) {
	t.Parallel()
	withSetenv := newSuite(bundle.Options{Runtime: bundle.RuntimeProvided}, func(directory string) error {
		return runCommand("env", "CGO_ENABLED=0", "go", "build", "-tags=setenv", "-o", filepath.Join(directory, "bootstrap"), "./provided")
	})
	loadRoots := func(language *suite, path string) (count, allocationCount int) {
		f := language.newFunction(t, "roots").withServer(func(http.ResponseWriter, *http.Request) {})
		f.spec.Env["SSL_CERT_DIR"], f.spec.Env["SSL_CERT_FILE"] = "/absent", path
		answer := decodeJSON[[2]int](t, f.deployAs(barrier.Full).restore().call("0"))
		return answer[0], answer[1]
	}
	const systemPath = "/etc/ssl/certs/ca-certificates.crt"
	count, allocationCount := loadRoots(golang, systemPath)
	require.Greater(t, count, 50)
	require.Less(t, allocationCount, 5*count, "parsing takes dozens for each")
	count, _ = loadRoots(golang, "/tmp/roots.pem")
	require.Equal(t, 1, count, "the handler writes the file")
	count, _ = loadRoots(withSetenv, systemPath)
	require.Equal(t, 1, count, "the handler sets the variable")
}

func TestPreparationOfNodeLibrariesRunsNoCodeOfTheFunction(t *testing.T) {
	t.Parallel()
	for name, program := range map[string]struct{ source, expected string }{
		"plain":                  {"", "[true, 0]"},
		"replaced method":        {"const { json } = express.response; express.response.json = function (body) { callCount++; return json.call(this, body); };", "[false, 0]"},
		"replaced request":       {`const http = require("node:http"), { request } = http; http.request = (...args) => (callCount++, request(...args));`, "[false, 0]"},
		"channel subscriber":     {`require("node:diagnostics_channel").subscribe("undici:request:create", () => callCount++);`, "[false, 0]"},
		"replaced fetch":         {"globalThis.fetch = () => callCount++;", "[true, 0]"},
		"Axios's defaults":       {`const axios = require("axios"); axios.defaults.adapter = () => callCount++; axios.interceptors.request.use(() => callCount++);`, "[true, 0]"},
		"Axios's method":         {`require("axios").Axios.prototype.request = () => callCount++;`, "[true, 0]"},
		"replaced HTTPS request": {`require("node:https").request = () => callCount++;`, "[false, 0]"},
		"replaced lookup":        {`require("node:dns").lookup = (_name, _options, done) => done(new Error(callCount++));`, "[false, 0]"},
		"replaced connect":       {`require("node:net").Socket.prototype.connect = () => callCount++;`, "[false, 0]"},
		"replaced TLS context":   {`require("node:tls").createSecureContext = () => callCount++;`, "[false, 0]"},
		"performance observer":   {`new PerformanceObserver(() => callCount++).observe({ entryTypes: ["http"] });`, "[false, 0]"},
		"own dispatcher":         {`require("undici").setGlobalDispatcher({ dispatch: () => callCount++ });`, "[true, 0]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Express loads its encodings when it first parses a body.
			f := nodeLibraries.newInlineFunction(t, ".js", `
const express = require("express"), { S3Client } = require("@aws-sdk/client-s3");
let callCount = 0;
require("serverless-http")(express().use(() => callCount++));
new S3Client().middlewareStack.add(() => () => callCount++);
`+program.source+`
exports.handler = async () => [Object.keys(require.cache).some((path) => path.endsWith("iconv-lite/encodings/index.js")),
  callCount + performance.getEntriesByType("resource").length];`)
			f.withServer(func(http.ResponseWriter, *http.Request) { t.Error("the function's server got a request") })
			require.JSONEq(t, program.expected, f.deployAs(barrier.Full).restore().call("0"))
		})
	}
}

func TestPythonSnapshotHasWhatLibrariesLoadForTheirFirstRequest(t *testing.T) {
	t.Parallel()
	f := pythonClients.newInlineFunction(t, ".py", `
import boto3, fastapi, redis, sys
app, client = fastapi.FastAPI(), boto3.client("sqs")
@app.get("/")
def get_index(): raise AssertionError
def handler(event, context):
    authorities = client._endpoint.http_session._manager.connection_pool_kw["ssl_context"].cert_store_stats()["x509_ca"]
    return [authorities > 0, "anyio._backends._asyncio" in sys.modules, id(get_index) in fastapi.routing._endpoint_context_cache,
            redis.utils.get_lib_version() is redis.utils.get_lib_version()]`).
		withVariable("AWS_ACCESS_KEY_ID", "key").withVariable("AWS_SECRET_ACCESS_KEY", "secret").withVariable("AWS_EC2_METADATA_DISABLED", "true")
	require.JSONEq(t, "[true, true, true, true]", f.deployAs(barrier.Full).restore().call("0"))
}

func TestCopiesDoNotTrustTheCertificateOfThePreparation(t *testing.T) {
	t.Parallel()
	for _, f := range []*function{python.newInlineFunction(t, ".py", `
import socket, ssl, threading
def handler(event, context):
    server, (near_end, far_end) = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), socket.socketpair()
    server.load_cert_chain("/var/runtime/preparation.pem")
    threading.Thread(target=server.wrap_socket, args=(far_end, True)).start()
    try: ssl.create_default_context().wrap_socket(near_end, server_hostname="localhost")
    except ssl.SSLError as error: return error.verify_message`), node.newInlineFunction(t, ".js", `
const { once } = require("node:events"), https = require("node:https"), pem = require("node:fs").readFileSync("/var/runtime/preparation.pem");
exports.handler = async () => {
  const server = https.createServer({ cert: pem, key: pem }, (_request, response) => response.end());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return once(https.get("https://localhost:" + server.address().port), "response").then(() => "trusted", (error) => error.message);
};`)} {
		f.withServer(func(http.ResponseWriter, *http.Request) {})
		require.Regexp(t, "self.signed certificate", f.deployAs(barrier.Full).restore().call("0"))
	}
}

func TestPreparationThatTimesOutDuringAFetchLeavesNoResourceTiming(t *testing.T) {
	t.Parallel()
	// The preparation's timer expires when the server has answered the third fetch, whose body is then unread.
	const script = `
const { fetch, setTimeout } = globalThis;
let expireTimer, fetchCount = 0;
globalThis.setTimeout = (callback, delayMs, ...rest) => delayMs === 10_000 && !expireTimer ? void (expireTimer = callback) : setTimeout(callback, delayMs, ...rest);
globalThis.fetch = async (...args) => {
  const response = await fetch(...args);
  if (++fetchCount === 3) expireTimer();
  return response;
};
const preparation = require(process.argv[1]);
preparation.watchForTracing();
require(process.argv[1].replace("preparation.js", "fetch.js")).loadFetch();
preparation.prepareLibraries(true);
process.on("exit", () => console.log(JSON.stringify([fetchCount, performance.getEntriesByType("resource").length])));`
	f := node.newInlineFunction(t, ".js", "")
	output, err := exec.CommandContext(t.Context(), "node", "-e", script, filepath.Join(f.directory, bundle.RootDirectory, "var/runtime/preparation.js")).Output()
	require.NoError(t, err)
	require.JSONEq(t, "[3, 0]", string(output))
}

func TestPreparationLeavesNoStateThatAHandlerCanSee(t *testing.T) {
	t.Parallel()
	runSources(t, map[string]string{
		"AWS files": `const { S3Client } = require("@aws-sdk/client-s3"), fs = require("node:fs");
exports.handler = async () => {
  fs.mkdirSync("/tmp/.aws"); fs.writeFileSync("/tmp/.aws/config", "[default]\nmax_attempts = 7\n");
  return [await new S3Client().config.maxAttempts(), Object.keys(process.env).filter((name) => name.endsWith("_FILE")).sort()];
};`,
		"late import of undici": `exports.handler = async () => {
  const { Agent, getGlobalDispatcher } = require("undici");
  return [getGlobalDispatcher() instanceof Agent, (await fetch(process.env.URL)).status];
};`,
		"global dispatcher": `const keptFetch = fetch, getType = () => typeof globalThis[Symbol.for("undici.globalDispatcher.1")];
exports.handler = async () => [getType(), (await keptFetch(process.env.URL)).status, getType()];`,
		"first use of Headers": `exports.handler = async () => [new Headers({ a: "b" }).get("a"), typeof globalThis[Symbol.for("undici.globalDispatcher.1")]];`,
	}, func(t *testing.T, source string) {
		f := nodeLibraries.newInlineFunction(t, ".js", source).withVariable("AWS_EC2_METADATA_DISABLED", "true").withServer(func(http.ResponseWriter, *http.Request) {})
		actual := f.deployAs(barrier.Full).restore().call("0")
		f.spec.Mode = barrier.Exec // it prepares nothing
		require.JSONEq(t, f.deployAs(barrier.Exec).restore().call("0"), actual)
	})
}

func TestFetchIsPreparedAfterALibraryHasLoadedIt(t *testing.T) {
	t.Parallel()
	runSources(t, map[string]string{"pg": `require("pg");`, "Headers": `new Headers();`, "undici": `require("undici");`}, func(t *testing.T, source string) {
		// Each prepared fetch leaves a resource timing, which the preparation then clears by its URL.
		f := nodeLibraries.newInlineFunction(t, ".js", source+`
let preparedCount = 0;
performance.clearResourceTimings = () => (preparedCount = performance.getEntriesByType("resource").length);
exports.handler = async () => [preparedCount > 1, (await fetch(process.env.URL)).status];`).withServer(func(http.ResponseWriter, *http.Request) {})
		require.JSONEq(t, "[true, 200]", f.deployAs(barrier.Full).restore().call("0"))
	})
}
