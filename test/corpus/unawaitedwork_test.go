package corpus

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/sandbox"
)

// pendingIOPrelude's query stands for a database client: the bootstrap sees only its socket.
const pendingIOPrelude = `
const { once } = require("node:events");
const { json } = require("node:stream/consumers");
const { registerBeforeSnapshot } = require("snapshot-restore");
const url = "https://" + process.env.ADDRESS;
const [host, port] = process.env.ADDRESS.split(":");
const connect = () => require("node:tls").connect(Number(port), host).on("error", () => {});
const query = (socket, path) => new Promise((resolve) => {
	socket.once("data", (data) => resolve(Number(String(data).slice(-2)))).on("close", () => resolve("closed"));
	socket.write("GET " + path + " HTTP/1.1\r\nHost: a\r\n\r\n");
});
exports.handler = async () => ready;
`

// addPriceServer gives f a TLS server that answers 95 after the duration in a request's path. /stream never ends its body.
func addPriceServer(t *testing.T, f *function) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		delay, _ := time.ParseDuration(r.URL.Path[1:])
		if r.URL.Path == "/stream" {
			delay = time.Hour
			_ = http.NewResponseController(w).Flush()
		}
		select {
		case <-time.After(delay):
			_, _ = io.WriteString(w, "95")
		case <-t.Context().Done():
		}
	}))
	server.StartTLS()
	t.Cleanup(server.Close)
	address := strings.Replace(server.Listener.Addr().String(), "127.0.0.1", "example.com", 1)
	f.spec.AllowEgress = []string{address}
	f.spec.Env = map[string]string{"ADDRESS": address, "SSL_CERT_FILE": "certificate.pem", "NODE_EXTRA_CA_CERTS": "certificate.pem"}
}

func newGoroutineRequestFunction(t *testing.T) *function {
	return newSuite(bundle.Options{Runtime: bundle.RuntimeProvided}, func(directory string) error {
		return runCommand("env", "CGO_ENABLED=0", "go", "build", "-o", directory+"/bootstrap", "./testdata/go_pending_request")
	}).newFunction(t, "")
}

// The server never answers, so no full snapshot is right.
func TestSnapshotInterruptsNoRequestOfInitialization(t *testing.T) {
	t.Parallel()
	for name, newFunction := range map[string]func(*testing.T) *function{
		"slow query": func(t *testing.T) *function {
			return node.newInlineFunction(t, ".js", pendingIOPrelude+`const ready = query(connect(), "/1h");`)
		},
		"partial reply": func(t *testing.T) *function {
			return node.newInlineFunction(t, ".js", pendingIOPrelude+`const socket = connect(), ready = query(socket, "/stream").then(() => once(socket, "data"));`)
		},
		"goroutine": newGoroutineRequestFunction,
		"python thread": func(t *testing.T) *function {
			return python.newInlineFunction(t, ".py", `
import concurrent.futures, http.client, os
connection = http.client.HTTPSConnection(os.environ["ADDRESS"])
connection.request("GET", "/1h")
ready = concurrent.futures.ThreadPoolExecutor().submit(connection.getresponse)
def handler(event, context): return ready.result().status`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFunction(t)
			addPriceServer(t, f)
			assert.NotEqual(t, barrier.Full, f.deploy().Mode)
			f.spec.Mode = barrier.Full
			require.ErrorContains(t, manager.SelectSnapshot(t.Context(), f.directory, f.spec, nil), sandbox.ErrorTypeUnsupportedState)
		})
	}
}

// A request of an HTTP client is awaited, and a socket of the function's own is a barrier. In the cases without an expected
// mode, the connection races with the first poll.
func TestUnawaitedRequestOfNodeSucceedsInEverySandbox(t *testing.T) {
	t.Parallel()
	expectedModes := map[string]barrier.Mode{"fetch": barrier.Full, "agent": barrier.Full, "slow query": barrier.Early, "in a hook": barrier.Early}
	for name, source := range map[string]string{
		"fetch":         `const ready = fetch(url + "/300ms").then((response) => response.json()).catch(() => 40);`,
		"agent":         `const ready = once(require("node:https").get(url + "/300ms"), "response").then(([response]) => json(response));`,
		"slow query":    `const ready = query(connect(), "/6s");`,
		"after a file":  `const ready = require("node:fs/promises").readFile(__filename).then(() => query(connect(), "/300ms"));`,
		"after a hash":  `const ready = new Promise((resolve) => require("node:crypto").pbkdf2("a", "b", 50000, 32, "sha256", resolve)).then(() => query(connect(), "/0s"));`,
		"after a timer": `const ready = require("node:timers/promises").setTimeout(20).then(() => query(connect(), "/300ms"));`,
		"in a hook":     `let ready; registerBeforeSnapshot(() => { ready = query(connect(), "/300ms"); });`,
		"connection for the handler": `
const ready = require("node:fs/promises").readFile(__filename).then(() => connect().resume());
exports.handler = () => ready.then((socket) => socket.destroyed ? "closed" : query(socket, "/0s"));`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := node.newInlineFunction(t, ".js", pendingIOPrelude+source)
			addPriceServer(t, f)
			deployed := f.deploy()
			assertAnswerOfTwoSandboxes(t, "95", deployed)
			if expected, isExpected := expectedModes[name]; isExpected {
				assert.Equal(t, expected, deployed.Mode, "barriers %v", deployed.causes)
			}
		})
	}
}

func assertAnswerOfTwoSandboxes(t *testing.T, expected string, deployed deployment) {
	t.Helper()
	assert.NotEqual(t, barrier.Exec, deployed.Mode, "barriers %v", deployed.causes)
	for _, sandbox := range []process{deployed.restore(), deployed.restore()} {
		assert.Equal(t, expected, sandbox.call("0"), "mode %s, barriers %v", deployed.Mode, deployed.causes)
	}
}

func TestRequestOfAGoroutineSucceedsInASandbox(t *testing.T) {
	t.Parallel()
	f := newGoroutineRequestFunction(t)
	addPriceServer(t, f)
	f.spec.Env["REPLY_DELAY"] = "3s"
	assert.Contains(t, f.deploy().restore().call("0"), `\r\n\r\n95"`)
}

// A fork hook runs just before the snapshot.
func TestRequestThatBeginsDuringTheSnapshotSucceedsInEverySandbox(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", `
import concurrent.futures, os, threading, time, urllib.request
may_start = threading.Event()
def fetch_price():
    may_start.wait()
    return int(urllib.request.urlopen(f"https://{os.environ['ADDRESS']}/1s").read())
ready = concurrent.futures.ThreadPoolExecutor().submit(fetch_price)
os.register_at_fork(before=lambda: (may_start.set(), time.sleep(0.5)))
def handler(event, context):
    may_start.set()
    return ready.result()`)
	addPriceServer(t, f)
	assertAnswerOfTwoSandboxes(t, "95", f.deploy())
}

func TestSnapshotAcceptsEndlessBackgroundWork(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{
		"idle connection":        `connect().on("data", () => {});`,
		"server and timer":       `require("node:net").createServer().listen(8080); setInterval(() => {}, 1);`,
		"heartbeat":              `const send = () => fetch(url + "/0s").then((response) => response.text()).catch(() => {}).then(() => setTimeout(send, 50)); send();`,
		"unanswered writes":      `const socket = connect().on("data", () => {}); socket.write("GET /"); setInterval(() => socket.write("a"), 20);`,
		"overlapping heartbeats": `setInterval(() => fetch(url + "/300ms").then((response) => response.text()).catch(() => {}), 200);`,
		"event stream":           `fetch(url + "/stream").then((response) => response.text()).catch(() => {});`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := node.newInlineFunction(t, ".js", pendingIOPrelude+"const ready = 95;"+source)
			addPriceServer(t, f)
			assert.Equal(t, "95", f.deploy().restore().call("0"))
		})
	}
}

func TestSnapshotAcceptsEndlessRequestsOfAThread(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]string{
		"heartbeat":         `connection.request("GET", "/0s"); connection.getresponse().read()`,
		"long poll":         `connection.request("GET", "/1h"); connection.getresponse()`,
		"unanswered writes": `connection.send(b"a")`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := python.newInlineFunction(t, ".py", `
import contextlib, http.client, os, threading, time
connection = http.client.HTTPSConnection(os.environ["ADDRESS"])
connection.connect()
def send_requests():
    while True:
        with contextlib.suppress(Exception): `+step+`
        time.sleep(0.05)
threading.Thread(target=send_requests, daemon=True).start()
def handler(event, context): return 95`)
			addPriceServer(t, f)
			assert.Equal(t, "95", f.deploy().restore().call("0"))
		})
	}
}
