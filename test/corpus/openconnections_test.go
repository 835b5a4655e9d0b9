package corpus

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/host/barrier"
)

const serverPause = 3 * time.Second

func (f *function) allowAddress(address string) {
	f.spec.AllowEgress, f.spec.Env["ADDRESS"] = []string{address}, address
}

// addStreamServer gives f a server that sends 40,000 bytes and closes the connection. After the command "p" it pauses halfway.
func addStreamServer(t *testing.T, f *function) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				command, half := make([]byte, 1), make([]byte, 20_000)
				_, _ = conn.Read(command)
				if _, _ = conn.Write(half); command[0] == 'p' {
					time.Sleep(serverPause)
				}
				_, _ = conn.Write(half)
			}()
		}
	}()
	f.allowAddress(listener.Addr().String())
}

func TestEverySandboxReadsAWholeReply(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{
		"slow reader":               `s.send(b"c"); get_result = submit(read_stream, lambda: time.sleep(0.02)).result`,
		"unread bytes":              `s.send(b"p"); s.recv(1, socket.MSG_PEEK); get_result = read_stream`,
		"unread bytes before a FIN": `s.send(b"c"); s.shutdown(socket.SHUT_WR); s.recv(1, socket.MSG_PEEK); get_result = read_stream`,
		"pause during epoll":        `s.send(b"p"); e = select.epoll(); e.register(s, select.EPOLLIN); get_result = submit(read_stream, e.poll).result`,
		"pause during recv":         `s.send(b"p"); get_result = submit(read_stream).result`,
		"pause during poll":         `s.send(b"p"); s.settimeout(3600); get_result = submit(read_stream).result`,
		"idle connection":           `get_result = lambda: s.send(b"c") and read_stream()`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := python.newInlineFunction(t, ".py", `
import concurrent.futures, os, select, socket, time
submit = concurrent.futures.ThreadPoolExecutor().submit
s = socket.create_connection(os.environ["ADDRESS"].split(":"))
def read_stream(wait_before_read=lambda: None):
    byte_count = 0
    while True:
        wait_before_read()
        if not (data := s.recv(500)): return byte_count
        byte_count += len(data)
def handler(event, context): return get_result()
`+source)
			addStreamServer(t, f)
			assertAnswerOfTwoSandboxes(t, "40000", f.deploy())
		})
	}
}

// The server sends a line every 130 ms, and neither subscriber handles errors.
func TestSubscriptionFromInitializationReceivesMessagesInEverySandbox(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for http.NewResponseController(w).Flush() == nil && clock.Sleep(t.Context(), 130*time.Millisecond) {
			fmt.Fprintln(w, "95")
		}
	}))
	t.Cleanup(server.Close)
	for _, f := range []*function{python.newInlineFunction(t, ".py", `
import os, queue, threading, urllib.request
stream, messages = urllib.request.urlopen("http://" + os.environ["ADDRESS"]), queue.Queue()
threading.Thread(target=lambda: [messages.put(int(line)) for line in stream], daemon=True).start()
def handler(event, context):
    return [messages.get(timeout=60) for _ in range(messages.qsize() + 2)][-1]`), node.newInlineFunction(t, ".js", `
const [host, port] = process.env.ADDRESS.split(":");
const socket = require("node:net").connect(port, host).resume();
socket.write("GET / HTTP/1.0\r\n\r\n");
exports.handler = () => new Promise((resolve) => socket.on("data", (data) => String(data).endsWith("95\n") && resolve(95)));`),
	} {
		f.allowAddress(server.Listener.Addr().String())
		assertAnswerOfTwoSandboxes(t, "95", f.deploy())
	}
}

func TestReplyToADatagramOfInitializationReachesEverySandbox(t *testing.T) {
	t.Parallel()
	server, err := net.ListenPacket("udp4", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	go func() {
		for _, client, err := server.ReadFrom(make([]byte, 1)); err == nil; _, client, err = server.ReadFrom(make([]byte, 1)) {
			time.AfterFunc(serverPause, func() { _, _ = server.WriteTo([]byte("95"), client) })
		}
	}()
	const prelude = `
import os, socket
host, port = os.environ["ADDRESS"].split(":")
s = socket.socket(type=socket.SOCK_DGRAM)
s.settimeout(60)
`
	pending := python.newInlineFunction(t, ".py", prelude+`s.sendto(b"a", (host, int(port)))
def handler(event, context): return int(s.recv(2))`)
	pending.allowAddress(server.LocalAddr().String())
	assertAnswerOfTwoSandboxes(t, "95", pending.deploy())

	unused := python.newInlineFunction(t, ".py", prelude+`s.connect((host, int(port)))
def handler(event, context): return s.send(b"a")`)
	unused.allowAddress(server.LocalAddr().String())
	assertAnswerOfTwoSandboxes(t, "1", unused.deployAs(barrier.Full))
}

func TestFileNumbersThatAProgramHasStoredStayValid(t *testing.T) {
	t.Parallel()
	const source = `
import os
file = open("/tmp/seats", "w")
stored = os.fstat(file.fileno())
def handler(event, context): return os.path.samestat(stored, os.stat("/tmp/seats"))`
	deployed := python.newInlineFunction(t, ".py", source).deploy()
	assertAnswerOfTwoSandboxes(t, "true", deployed)
	assert.Equal(t, "/tmp/seats", deployed.causes[0].Location)

	accepted := python.newInlineFunction(t, ".py", source)
	accepted.spec.AcceptedSites = []string{"/tmp/seats"}
	accepted.deployAs(barrier.Full)
}

func TestOpenFilesWhoseNumbersCannotMatterKeepAFullSnapshot(t *testing.T) {
	t.Parallel()
	assertAnswerOfTwoSandboxes(t, "95", python.newInlineFunction(t, ".py", `
import mmap, os, sqlite3
database = sqlite3.connect("/tmp/prices.db")
database.executescript("pragma journal_mode=wal; create table prices as select 95 as price")
mapped, unlinked = open("/tmp/mapped", "w+b"), open("/tmp/unlinked", "w")
os.unlink("/tmp/unlinked")
mapped.truncate(4096)
table = mmap.mmap(mapped.fileno(), 0)
def handler(event, context): return database.execute("select price from prices").fetchone()[0]`).deployAs(barrier.Full))
}

// A stat is no barrier, because every import makes one. See journal/snapshot-modes.md.
func TestFileNumbersOfClosedAndPackageFilesStayValidWithoutASnapshot(t *testing.T) {
	t.Parallel()
	const source = `
import os
open("/tmp/seats", "w").close()
stored = {path: os.stat(path) for path in ("/tmp/seats", __file__)}
def handler(compares_with_stored, context):
    return all(os.path.samestat(stored[path] if compares_with_stored else os.fstat(os.open(path, 0)), os.stat(path)) for path in stored)`
	assert.Equal(t, "true", python.newInlineFunction(t, ".py", source).deployAs(barrier.Full).restore().call("false"))
	f := python.newInlineFunction(t, ".py", source)
	f.spec.Mode = barrier.Exec
	assert.Equal(t, "true", f.deploy().restore().call("true"))
}

func TestCopyAuthenticatesItsNewConnection(t *testing.T) {
	t.Parallel()
	var authenticated sync.Map // by the client's address, as with NTLM
	f := python.newInlineFunction(t, ".py", `
import http.client, os
connection = http.client.HTTPConnection(os.environ["URL"].removeprefix("http://"))
def send(headers):
    connection.request("GET", "/", headers=headers)
    response = connection.getresponse()
    response.read()
    return response.status
def handler(event, context): return [send({}), send({"Authorization": "NTLM"}), send({})]
handler(None, None)`).withServer(func(w http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			authenticated.Store(request.RemoteAddr, true)
		} else if _, isKnown := authenticated.Load(request.RemoteAddr); !isKnown {
			w.WriteHeader(http.StatusUnauthorized)
		}
	})
	require.JSONEq(t, "[401, 200, 200]", f.deployAs(barrier.Full).restore().call("0"))
}

func TestUnhashableHTTPConnectionKeepsAFullSnapshot(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", `
import http.client, os
class Connection(http.client.HTTPConnection):
    def __eq__(self, other): return self.host == other.host
connection = Connection(os.environ["URL"].removeprefix("http://"))
def handler(event, context):
    connection.request("GET", "/")
    return connection.getresponse().read().decode()
handler(None, None)`).withServer(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("ok")) })
	require.JSONEq(t, `"ok"`, f.deployAs(barrier.Full).restore().call("0"))
}
