package corpus

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestIdleSubscriptionOfAThreadEndsWithoutAnErrorInACopy(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", `
import concurrent.futures, os, socket
s = socket.create_connection(os.environ["ADDRESS"].split(":"))
s.send(b"p"); s.makefile("rb").read(40_000)
next_message = concurrent.futures.ThreadPoolExecutor().submit(s.recv, 1)
def handler(event, context): return repr(next_message.exception())`)
	addStreamServer(t, f)
	exception := f.takeSnapshot()().call("0")
	knownfailure.Expect(t, "a subscription looks like a truncated reply", func(t require.TestingT) { require.Equal(t, `"None"`, exception) })
}

// The server sends a line between the last read and the capture.
func TestNodeSubscriptionWithoutAnErrorListenerWorksInACopy(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".js", `
const [host, port] = process.env.ADDRESS.split(":");
const socket = require("node:net").connect(port, host).resume();
socket.write("GET / HTTP/1.0\r\n\r\n");
const closed = new Promise((resolve) => socket.on("close", resolve));
exports.handler = () => closed;`)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for http.NewResponseController(w).Flush() == nil && clock.Sleep(t.Context(), 130*time.Millisecond) {
			fmt.Fprintln(w)
		}
	}))
	t.Cleanup(server.Close)
	address := server.Listener.Addr().String()
	f.spec.AllowEgress, f.spec.Env = []string{address}, map[string]string{"ADDRESS": address}
	functionError := f.takeSnapshot()().invoke("0").FunctionError
	knownfailure.ExpectIntermittent(t, "a subscription looks like a truncated reply", func(t require.TestingT) { require.Empty(t, functionError) })
}
