package corpus

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The kernel may give connections to different servers the same local address.
func TestConnectionWithTheLocalAddressOfTheRuntimeClientIsClosed(t *testing.T) {
	t.Parallel()
	address := startServer(t, httptest.NewServer)
	f := python.newInlineFunction(t, ".py", `
import gc, os, socket, struct
IP_LOCAL_PORT_RANGE = 51
runtime_client = next(item for item in gc.get_objects() if isinstance(item, socket.socket) and item.fileno() >= 0)
port = runtime_client.getsockname()[1]
database = socket.socket()
database.setsockopt(socket.IPPROTO_IP, IP_LOCAL_PORT_RANGE, struct.pack("HH", port, port))
database.connect(("127.0.0.1", int(os.environ["ADDRESS"].split(":")[1])))
database.setblocking(False)
assert database.getsockname() == runtime_client.getsockname()
def handler(event, context): return len(database.recv(1))`)
	f.spec.AllowEgress, f.spec.Env["ADDRESS"] = []string{address}, address
	info, err := manager.Snapshot(t.Context(), f.directory, f.spec)
	if err != nil && strings.Contains(err.Error(), "Protocol not available") {
		t.Skip("IP_LOCAL_PORT_RANGE needs Linux 6.3")
	}
	require.NoError(t, err)
	assert.Equal(t, []string{address}, info.ClosedConnections)
	assert.Equal(t, "0", f.openSnapshot()().call("0"))
}
