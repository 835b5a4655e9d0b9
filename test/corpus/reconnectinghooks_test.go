package corpus

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

func TestOnlyAHookThatReplacesEveryConnectionKeepsAFullSnapshot(t *testing.T) {
	t.Parallel()
	newPython := func(t *testing.T, source string) *function {
		return python.newInlineFunction(t, ".py", `
import os, socket, threading
from snapshot_restore_py import register_after_restore, register_before_snapshot
connections = {}
def connect(name="a"): connections[name] = socket.create_connection(os.environ["ADDRESS"].split(":"))
def disconnect(): connections.pop("a").close()
def handler(event, context):
    connections or connect()
    return all(c.send(b"GET / HTTP/1.0\r\n\r\n") and c.recv(4) == b"HTTP" for c in connections.values())
connect()
`+source)
	}
	newNode := func(t *testing.T, source string) *function {
		return node.newInlineFunction(t, ".mjs", `
import { once } from "node:events";
import net from "node:net";
import { registerAfterRestore } from "snapshot-restore";
const [host, port] = process.env.ADDRESS.split(":");
let socket;
const connect = () => once(socket = net.connect(port, host).on("error", () => {}).resume(), "connect");
export const handler = async () => socket.write("GET / HTTP/1.0\r\n\r\n") && String(await once(socket, "data")).startsWith("HTTP");
await connect();
`+source)
	}
	for name, test := range map[string]struct {
		newFunction func(*testing.T, string) *function
		source      string
		isFull      bool
	}{
		"reconnects":             {newPython, `register_after_restore(connect)`, true},
		"reconnects with thread": {newPython, `register_after_restore(connect); threading.Thread(target=threading.Event().wait, daemon=True).start()`, true},
		"closes after restore":   {newPython, `register_after_restore(disconnect)`, true},
		"closes before snapshot": {newPython, `register_before_snapshot(disconnect)`, true},
		"does something else":    {newPython, `register_after_restore(print)`, false},
		"reconnects one of two":  {newPython, `connect("b"); register_after_restore(connect)`, false},
		"node reconnects":        {newNode, `registerAfterRestore(connect);`, true},
		"node does not":          {newNode, `registerAfterRestore(() => {});`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := test.newFunction(t, test.source)
			f.allowAddress(startServer(t, httptest.NewServer))
			deployed := f.deploy()
			assert.Equal(t, test.isFull, deployed.Mode == barrier.Full, "barriers: %v", deployed.causes)
			assertAnswerOfTwoSandboxes(t, "true", deployed)
		})
	}
}
