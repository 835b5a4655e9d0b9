package network

import (
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// connectToSandboxServer returns the host's and the server's end of a connection.
func connectToSandboxServer(t *testing.T, private *Network) (*os.File, net.Conn) {
	const port = 8080
	fd, err := private.OpenSocket(unix.AF_INET, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	socket := os.NewFile(uintptr(fd), "listener")
	defer socket.Close()
	require.NoError(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	require.NoError(t, unix.Bind(fd, &unix.SockaddrInet4{Port: port}))
	require.NoError(t, unix.Listen(fd, 1))
	listener, err := net.FileListener(socket)
	require.NoError(t, err)
	defer listener.Close()
	conn, err := private.Connect(port)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	serverConn, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { serverConn.Close() })
	return conn, serverConn
}

// Without the route of openLoopbackWindow, the last parts of a response are still in the server's socket at its close.
func TestResponseSurvivesACloseWithUnreadInput(t *testing.T) {
	private, response := openNetwork(t, openPool(t)), make([]byte, 1<<20)
	for range 10 {
		conn, serverConn := connectToSandboxServer(t, private)
		raw, _ := conn.SyscallConn() // fails only for a nil file
		var bufferBytes int
		require.NoError(t, raw.Control(func(fd uintptr) { bufferBytes, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) }))
		if bufferBytes < maxBufferBytes {
			t.Skip("the receive buffer needs CAP_NET_ADMIN in the initial user namespace")
		}
		_, err := conn.WriteString("unread")
		require.NoError(t, err)
		go func() {
			defer serverConn.Close()
			_, _ = serverConn.Read(make([]byte, 1))
			for part := range slices.Chunk(response, 2048) {
				_, _ = serverConn.Write(part)
			}
		}()
		byteCount, err := io.Copy(io.Discard, conn)
		require.ErrorIs(t, err, unix.ECONNRESET)
		require.EqualValues(t, len(response), byteCount)
	}
}

func TestUnreadBytesAreThoseInTheSandboxsSocket(t *testing.T) {
	private := openNetwork(t, openPool(t))
	conn, serverConn := connectToSandboxServer(t, private)
	_, err := conn.WriteString("request")
	require.NoError(t, err)
	_, err = io.ReadFull(serverConn, make([]byte, 3))
	require.NoError(t, err)
	byteCount, err := private.CountUnreadBytes(conn)
	require.NoError(t, err)
	require.Equal(t, len("uest"), byteCount)
	require.NoError(t, serverConn.Close())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := private.CountUnreadBytes(conn)
		assert.Error(t, err)
	}, time.Minute, time.Millisecond)
}

func TestOnlyAResetWithoutUnreadBytesCountsAsAnAbort(t *testing.T) {
	private := openNetwork(t, openPool(t))
	for readCount, expectedCount := range []uint64{0, 0, 1} {
		conn, serverConn := connectToSandboxServer(t, private)
		initialCount, err := private.CountAborts()
		require.NoError(t, err)
		_, err = conn.WriteString("ab")
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			byteCount, _ := private.CountUnreadBytes(conn)
			return byteCount == 2
		}, time.Minute, time.Millisecond)
		_, err = io.ReadFull(serverConn, make([]byte, readCount))
		require.NoError(t, err)
		require.NoError(t, serverConn.(*net.TCPConn).SetLinger(0))
		require.NoError(t, serverConn.Close())
		_, err = conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, unix.ECONNRESET)
		count, err := private.CountAborts()
		require.NoError(t, err)
		require.Equal(t, expectedCount, count-initialCount, readCount)
	}
}
