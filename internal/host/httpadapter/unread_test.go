package httpadapter

import (
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/calls/receipt"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

func waitForInput(conn *net.TCPConn) {
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	_ = raw.Read(func(fd uintptr) bool {
		_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
}

// serverNetwork has only the server's end of one connection.
type serverNetwork struct {
	receipt.Network
	conn       *net.TCPConn
	isClosed   chan struct{}
	abortCount atomic.Uint64
}

func (n *serverNetwork) CountUnreadBytes(syscall.Conn) (byteCount int, err error) {
	raw, _ := n.conn.SyscallConn() // fails only for a nil connection
	if raw.Control(func(fd uintptr) { byteCount, err = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) != nil {
		<-n.isClosed
		return 0, io.EOF
	}
	return byteCount, err
}

func (n *serverNetwork) CountAborts() (uint64, error) { return n.abortCount.Load(), nil }

func (n *serverNetwork) closeConnection() {
	defer close(n.isClosed)
	raw, _ := n.conn.SyscallConn() // fails only for a nil connection
	_ = raw.Control(func(fd uintptr) {
		if linger, _ := unix.GetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER); linger.Onoff != 0 {
			n.abortCount.Add(1)
		}
	})
	n.conn.Close()
}

// invokeClosingServer returns the result of an event of eventBytes, whose server closes the connection after serve.
func invokeClosingServer(t *testing.T, eventBytes int, serve func(*net.TCPConn)) runtimeapi.Result {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	serverConn, err := listener.AcceptTCP()
	require.NoError(t, err)
	network := &serverNetwork{conn: serverConn, isClosed: make(chan struct{})}
	go func() {
		serve(serverConn)
		network.closeConnection()
	}()
	session := runtimeapi.NewSession()
	defer session.Fail(errors.New("the test has ended"))
	session.SetNetwork(network)
	go Server{
		Connect:      func() (ServerConn, error) { return conn, nil },
		IsExiting:    func() bool { return false },
		WatchBacklog: func() func() bool { return func() bool { return false } },
	}.Run(session)
	event := `"` + strings.Repeat("x", eventBytes) + `"`
	result, err := session.Invoke(t.Context(), runtimeapi.Invocation{ID: "id", Event: []byte(event), Timeout: time.Minute})
	require.NoError(t, err)
	require.Equal(t, errorTypeExchange, result.FunctionError)
	return result
}

func TestServerThatShutsDownByItselfHasNotRunAnUnreadRequest(t *testing.T) {
	for _, eventBytes := range []int{0, 100_000} {
		require.True(t, invokeClosingServer(t, eventBytes, waitForInput).FailedBeforeHandler, eventBytes)
		require.True(t, invokeClosingServer(t, eventBytes, func(*net.TCPConn) {}).FailedBeforeHandler, eventBytes)
	}
}

func TestServerThatHasReadOrAnsweredMayHaveRunItsRoute(t *testing.T) {
	readOnce := func(conn *net.TCPConn) { _, _ = conn.Read(make([]byte, 4096)) }
	require.False(t, invokeClosingServer(t, 0, readOnce).FailedBeforeHandler)
	require.False(t, invokeClosingServer(t, 100_000, func(conn *net.TCPConn) {
		readOnce(conn)
		waitForInput(conn) // The rest of the body stays unread, so the close is a reset.
	}).FailedBeforeHandler)
	require.False(t, invokeClosingServer(t, 0, func(conn *net.TCPConn) {
		waitForInput(conn)
		_ = conn.SetNoDelay(true)
		_, _ = io.WriteString(conn, "HTTP/1.1 200")
	}).FailedBeforeHandler)
}

func TestServerThatResetsAfterReadingMayHaveRunItsRoute(t *testing.T) {
	for _, eventBytes := range []int{0, 100_000} {
		require.False(t, invokeClosingServer(t, eventBytes, func(conn *net.TCPConn) {
			_, _ = conn.Read(make([]byte, 4096))
			_ = conn.SetLinger(0)
		}).FailedBeforeHandler, eventBytes)
	}
}
