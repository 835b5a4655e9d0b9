package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The close resets the connection, and the server's kernel discards what it has not sent by then.
func TestResponseOfAServerThatLeavesTheRequestUnreadArrivesWhole(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", "").withFile("server.py", `import socket
listener = socket.create_server(("127.0.0.1", 8080))
while True:
    connection, _ = listener.accept()
    with connection:
        if connection.recv(1):
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 200000\r\n\r\n")
            for _ in range(100):
                connection.sendall(b"%d" % connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY) * 2000)`).withServerScript("server.py")
	restored := f.takeSnapshot()()
	for index := range 20 {
		body := restored.call("{}")
		require.Equal(t, 200_000, len(body), "invocation %d", index)
		require.Equal(t, "1", body[:1], "without TCP_NODELAY, the loss is a matter of chance")
	}
}
