package corpus

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"
)

// addressesByName has the [4]byte of each fully qualified name that does not resolve to 127.0.0.1.
var addressesByName sync.Map

// installResolver makes every name resolve to loopback in this process, which
// is the host of the sandboxes. No query leaves it.
func installResolver() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server)
		return client, nil
	}}
}

func answerQuery(conn net.Conn) {
	defer conn.Close()
	query := make([]byte, 1024)
	byteCount, err := conn.Read(query)
	var message dnsmessage.Message
	if err != nil || message.Unpack(query[2:byteCount]) != nil {
		return
	}
	message.Response, message.RecursionAvailable = true, true
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
		address := [4]byte{127, 0, 0, 1}
		if other, hasOther := addressesByName.Load(question.Name.String()); hasOther {
			address = other.([4]byte)
		}
		message.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
			Body:   &dnsmessage.AResource{A: address},
		}}
	}
	reply, _ := message.Pack()
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

// startServer answers each request with the address of its connection's client.
func startServer(t *testing.T, start func(http.Handler) *httptest.Server) (address string) {
	server := start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.RemoteAddr) }))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// Each program fetches during initialization too, so its connection pool holds
// a connection that is dead in the copies.
func TestCopiesReachAllowedNameOverTLS(t *testing.T) {
	t.Parallel()
	for name, newFunction := range map[string]func(*testing.T) *function{
		"python": func(t *testing.T) *function {
			return python.newInlineFunction(t, ".py", `
import os, urllib.request
def handler(event, context): return urllib.request.urlopen(os.environ["URL"]).read().decode()
handler(None, None)`)
		},
		"node": func(t *testing.T) *function {
			return node.newInlineFunction(t, ".mjs", `
export const handler = async () => (await fetch(process.env.URL)).text();
await handler();`)
		},
		"node agent": func(t *testing.T) *function {
			return node.newInlineFunction(t, ".mjs", `
import { once } from "node:events";
import { get } from "node:https";
import { text } from "node:stream/consumers";
export const handler = async () => text((await once(get(process.env.URL), "response"))[0]);
await handler();`)
		},
		"go": func(t *testing.T) *function { return golang.newFunction(t, "egress") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address := strings.Replace(startServer(t, httptest.NewTLSServer), "127.0.0.1", "example.com", 1)
			f := newFunction(t)
			f.spec.AllowEgress = []string{address}
			f.spec.Env = map[string]string{
				"URL": "https://" + address, "SSL_CERT_FILE": "certificate.pem", "NODE_EXTRA_CA_CERTS": "certificate.pem",
			}
			restore := f.takeSnapshot()
			assert.NotEqual(t, restore().call("0"), restore().call("0"))
		})
	}
}

func TestCopyReachesNothingElse(t *testing.T) {
	t.Parallel()
	allowed, other := startServer(t, httptest.NewServer), startServer(t, httptest.NewServer)
	f := python.newInlineFunction(t, ".py", `
import socket
def handler(address, context):
    socket.create_connection(address.split(":")).close()`)
	f.spec.AllowEgress = []string{allowed}
	restored := f.takeSnapshot()()
	for address, expected := range map[string]string{
		allowed: "",
		other:   "ConnectionRefusedError",
		strings.Replace(allowed, "127.0.0.1", "example.com", 1): "gaierror",
	} {
		assert.Equal(t, expected, restored.invoke(fmt.Sprintf("%q", address)).FunctionError, address)
	}
}

// As libpq does with a list of hosts, each program moves on only if connect itself fails.
func TestClientFallsBackFromADeadServer(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]*function{
		"python blocking": python.newInlineFunction(t, ".py", `
import socket
def handler(addresses, context):
    return next(address for address in addresses if socket.socket().connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0)`),
		"node": node.newInlineFunction(t, ".mjs", `
import { once } from "node:events";
import { connect } from "node:net";
export async function handler(addresses) {
	for (const address of addresses) {
		const socket = connect(address.split(":")[1], "127.0.0.1");
		const error = await once(socket, "connect").then(() => void socket.destroy(), (error) => error);
		if (!error) return address;
		if (error.code !== "ECONNREFUSED") throw error;
	}
}`),
	} {
		// A port that is bound but not listening stays closed for the whole test.
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { unix.Close(socket) })
		require.NoError(t, unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
		bound, err := unix.Getsockname(socket)
		require.NoError(t, err)
		primary, standby := fmt.Sprint("127.0.0.1:", bound.(*unix.SockaddrInet4).Port), startServer(t, httptest.NewServer)
		f.spec.AllowEgress = []string{primary, standby}
		assert.Equal(t, strconv.Quote(standby), f.takeSnapshot()().call(fmt.Sprintf("[%q, %q]", primary, standby)), name)
	}
}

func TestDatagramReachesAllowedAddressOrItsSendFails(t *testing.T) {
	t.Parallel()
	listen := func() (net.PacketConn, string) {
		server, err := net.ListenPacket("udp4", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { server.Close() })
		require.NoError(t, server.SetDeadline(time.Now().Add(2*time.Minute)))
		return server, strconv.Itoa(server.LocalAddr().(*net.UDPAddr).Port)
	}
	for name, f := range map[string]*function{
		"python": python.newInlineFunction(t, ".py", `
import errno, socket
client = socket.socket(type=socket.SOCK_DGRAM)
def handler(port, context):
    try:
        client.sendto(b"seats:1|c", ("statsd.example", port))
    except OSError as error:
        return errno.errorcode[error.errno]`),
		"node": node.newInlineFunction(t, ".mjs", `
import { createSocket } from "node:dgram";
const client = createSocket("udp4").unref();
export const handler = (port) => new Promise((resolve) => client.send("seats:1|c", port, "statsd.example", (error) => resolve(error?.code ?? null)));`),
	} {
		server, allowedPort := listen()
		_, otherPort := listen()
		f.spec.AllowEgress = []string{"statsd.example:" + allowedPort}
		restored := f.takeSnapshot()()
		assert.Equal(t, `"ENETUNREACH"`, restored.call(otherPort), name)
		assert.Equal(t, "null", restored.call(allowedPort), name)
		buffer := make([]byte, 16)
		byteCount, _, err := server.ReadFrom(buffer)
		require.NoError(t, err)
		assert.Equal(t, "seats:1|c", string(buffer[:byteCount]), name)
	}
}

func TestFunctionExchangesDatagramsWithItself(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", `
import socket
def bind(address):
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(address)
    return server
servers = [bind(("", 0)), bind(("127.0.0.1", 8125))]
def handler(event, context):
    for server in servers + [bind(("", 0)), bind(("", 8126))]:
        client = socket.socket(type=socket.SOCK_DGRAM)
        client.sendto(b"echo", ("127.0.0.1", server.getsockname()[1]))
        server.sendto(*server.recvfrom(16))
        assert client.recv(16) == b"echo"`)
	assert.Equal(t, "null", f.takeSnapshot()().call("0"))
}

func TestConnectionFromInitializationFailsAndHookReplacesIt(t *testing.T) {
	t.Parallel()
	const copyCount = 20
	address := startServer(t, httptest.NewServer)
	f := python.newInlineFunction(t, ".py", `
import http.client, os
from snapshot_restore_py import register_after_restore
stale, renewed = (http.client.HTTPConnection(os.environ["ADDRESS"]) for _ in range(2))
stale.connect(); renewed.connect()
register_after_restore(renewed.connect)
def handler(is_stale, context):
    connection = stale if is_stale else renewed
    connection.request("GET", "/")
    return connection.getresponse().read().decode()`)
	f.spec.AllowEgress, f.spec.Env["ADDRESS"] = []string{address}, address
	restore := f.takeSnapshot()
	clients := map[string]bool{}
	for range copyCount {
		restored := restore()
		clients[restored.call("false")] = true
		assert.Regexp(t, "BrokenPipeError|ConnectionResetError|RemoteDisconnected", restored.invoke("true").FunctionError)
	}
	assert.Len(t, clients, copyCount)
}
