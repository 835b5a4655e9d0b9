package corpus

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/net/dns/dnsmessage"
)

// installResolver makes every name resolve to 127.0.0.1 in this process, which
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
		message.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
			Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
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
