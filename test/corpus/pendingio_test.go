package corpus

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/knownfailure"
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
func addPriceServer(t *testing.T, f *function) (requestCount *atomic.Int32) {
	requestCount = new(atomic.Int32)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requestCount.Add(1)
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
	return requestCount
}

func TestSnapshotWaitsForUnawaitedRequests(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{
		"fetch":        `const ready = fetch(url + "/300ms").then((response) => response.json()).catch(() => 40);`,
		"agent":        `const ready = once(require("node:https").get(url + "/300ms"), "response").then(([response]) => json(response));`,
		"socket":       `const ready = query(connect(), "/300ms");`,
		"after a file": `const ready = require("node:fs/promises").readFile(__filename).then(() => query(connect(), "/300ms"));`,
		"after a hash": `const ready = new Promise((resolve) => require("node:crypto").pbkdf2("a", "b", 50000, 32, "sha256", resolve)).then(() => query(connect(), "/0s"));`,
		"closing hook": `const socket = connect(), ready = query(socket, "/300ms"); registerBeforeSnapshot(() => socket.destroy());`,
		"in a hook":    `let ready; registerBeforeSnapshot(() => { ready = query(connect(), "/300ms"); });`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := node.newInlineFunction(t, ".js", pendingIOPrelude+source)
			requestCount := addPriceServer(t, f)
			restore := f.takeSnapshot()
			assert.Equal(t, []string{"95", "95"}, []string{restore().call("0"), restore().call("0")})
			assert.EqualValues(t, 1, requestCount.Load())
		})
	}
}

// The pause after the first query stands for a login's hash, and the one after the second for a gap within a reply.
func TestSlowReplyDoesNotUseUpTheQuietPeriod(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".js", pendingIOPrelude+`
const socket = connect(), sleep = () => require("node:timers/promises").setTimeout(20);
const ready = query(socket, "/0s").then(sleep).then(() => query(socket, "/3s")).then(sleep).then(() => query(socket, "/0s"));`)
	requestCount := addPriceServer(t, f)
	restore := f.takeSnapshot()
	require.EqualValues(t, 3, requestCount.Load())
	assert.Equal(t, "95", restore().call("0"))
}

// The pauses add up to more than the 2 s that the parts of one reply may take.
func TestQueriesOfAChainDoNotShareTheQuietPeriod(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".js", pendingIOPrelude+`
const socket = connect(), sleep = () => require("node:timers/promises").setTimeout(50);
const ready = (async () => {
	for (let index = 1; index < 60; index++) await query(socket, "/0s").then(sleep);
	return query(socket, "/0s");
})();`)
	requestCount := addPriceServer(t, f)
	restore := f.takeSnapshot()
	require.EqualValues(t, 60, requestCount.Load())
	assert.Equal(t, "95", restore().call("0"))
}

// The wait for the file operation also runs the connect, so the snapshot closes a connection that each copy could have opened.
func TestUnawaitedConnectionIsUsableInACopy(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".js", pendingIOPrelude+`
const ready = require("node:fs/promises").readFile(__filename).then(() => connect().resume());
exports.handler = () => ready.then((socket) => socket.destroyed ? "closed" : query(socket, "/0s"));`)
	addPriceServer(t, f)
	result := f.takeSnapshot()().call("0")
	knownfailure.Expect(t, "the snapshot closes a connection that unawaited work has opened", func(t require.TestingT) { require.Equal(t, "95", result) })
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
			assert.Equal(t, "95", f.takeSnapshot()().call("0"))
		})
	}
}

func TestSnapshotRefusesAnUnansweredHTTPRequest(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".js", pendingIOPrelude+`const ready = once(require("node:https").get(url + "/1h"), "response");`)
	addPriceServer(t, f)
	_, err := manager.Snapshot(t.Context(), f.directory, f.spec)
	for _, expected := range []string{sandbox.ErrorTypeUnsupportedState, f.spec.Env["ADDRESS"], "registerBeforeSnapshot"} {
		require.ErrorContains(t, err, expected)
	}
}

func newGoroutineRequestFunction(t *testing.T) *function {
	return newSuite(bundle.Options{Runtime: bundle.RuntimeProvided}, func(directory string) error {
		return runCommand("env", "CGO_ENABLED=0", "go", "build", "-o", directory+"/bootstrap", "./testdata/go_pending_request")
	}).newFunction(t, "")
}

func TestSnapshotWaitsForTheRequestOfAGoroutine(t *testing.T) {
	t.Parallel()
	f := newGoroutineRequestFunction(t)
	requestCount := addPriceServer(t, f)
	f.spec.Env["REPLY_DELAY"] = "1s"
	assert.Contains(t, f.takeSnapshot()().call("0"), `\r\n\r\n95"`)
	assert.EqualValues(t, 1, requestCount.Load())
}

func TestSnapshotWaitsForTheRequestOfAPythonThread(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", `
import concurrent.futures, http.client, os, random
connection = http.client.HTTPSConnection(os.environ["ADDRESS"])
connection.request("GET", "/1s")
ready = concurrent.futures.ThreadPoolExecutor().submit(lambda: (int(connection.getresponse().read()), random.Random()))
def handler(event, context):
    price, generator = ready.result()
    return generator.random() if event else price`)
	requestCount := addPriceServer(t, f)
	restore := f.takeSnapshot()
	assert.Equal(t, "95", restore().call("0"))
	assert.NotEqual(t, restore().call("1"), restore().call("1"), "a generator that was created during the wait must be renewed")
	assert.EqualValues(t, 1, requestCount.Load())
}

// A fork hook runs after the wait for requests.
func TestRequestThatBeginsAfterTheWaitSucceedsInACopy(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", `
import burst_egress, concurrent.futures, os, threading, time, urllib.request
burst_egress._BLOCK_TIMEOUT_SECONDS = 600  # a loaded machine must not expire it
is_wait_over = threading.Event()
def fetch_price():
    is_wait_over.wait()
    return int(urllib.request.urlopen(f"https://{os.environ['ADDRESS']}/1s").read())
ready = concurrent.futures.ThreadPoolExecutor().submit(fetch_price)
os.register_at_fork(before=lambda: (is_wait_over.set(), time.sleep(0.5)))
def handler(event, context): return ready.result()`)
	addPriceServer(t, f)
	assert.Equal(t, "95", f.takeSnapshot()().call("0"))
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
			assert.Equal(t, "95", f.takeSnapshot()().call("0"))
		})
	}
}

// The server never answers, so the only right outcome is a refusal.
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
			_, err := manager.Snapshot(t.Context(), f.directory, f.spec)
			if err != nil {
				require.ErrorContains(t, err, f.spec.Env["ADDRESS"])
			}
			knownfailure.Expect(t, "the snapshot interrupts a thread's request or a slow query", func(t require.TestingT) { require.Error(t, err) })
		})
	}
}
