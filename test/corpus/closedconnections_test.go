package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

// The server says why it closes the connection, as PostgreSQL does. A pool such as that of Postgres.js drops it only at its close event.
func TestNodeHandlerSeesTheCloseOfAConnectionThatEndedWithAMessage(t *testing.T) {
	t.Parallel()
	restored := node.newInlineFunction(t, ".js", `const { once } = require("node:events"), net = require("node:net");
let isClosed;
exports.handler = async () => {
  if (isClosed !== undefined) return isClosed;
  isClosed = false;
  const server = net.createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const client = net.connect(server.address().port, "127.0.0.1").resume().on("close", () => (isClosed = true));
  const [[accepted]] = await Promise.all([once(server, "connection"), once(client, "connect")]);
  accepted.write("terminating connection");
  accepted.destroy();
  return isClosed;
};`).deployAs(barrier.Full).restore()
	require.Equal(t, []string{"false", "true"}, []string{restored.call("0"), restored.call("0")})
}
