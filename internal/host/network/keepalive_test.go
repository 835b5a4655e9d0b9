package network

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// relayedConnection joins a socket of the sandbox to a server in a network namespace of its own.
type relayedConnection struct {
	network *Network
	socket  *os.File
	server  *net.TCPConn
}

func openRelayedConnection(t *testing.T) relayedConnection {
	serverNamespace, err := createNamespace()
	require.NoError(t, err)
	t.Cleanup(serverNamespace.close)
	var address netip.AddrPort
	var accepted <-chan *net.TCPConn
	require.NoError(t, serverNamespace.run(func() error {
		address, accepted = startPassiveServer(t)
		return nil
	}))
	pool := openPool(t)
	dial := pool.dial
	pool.dial = func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = serverNamespace.run(func() (err error) {
			conn, err = dial(ctx, network, address)
			return err
		})
		return conn, err
	}
	private := openNetwork(t, pool, address.String())
	private.SetThreadLister(func() []int { return []int{os.Getpid()} })
	c := relayedConnection{private, connectSocket(t, private, address), <-accepted}
	t.Cleanup(func() { c.server.Close() }) // also keeps the garbage collector from closing it
	return c
}

// dropPackets makes the server's kernel ignore the connection, as after a power loss.
func (c relayedConnection) dropPackets(t *testing.T) {
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	require.NoError(t, getRawConn(c.server).Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
}

func (c relayedConnection) setKeepAlive(t *testing.T) {
	require.NoError(t, setSocketOption(c.socket, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1))
	for _, name := range []int{unix.TCP_KEEPIDLE, unix.TCP_KEEPINTVL, unix.TCP_KEEPCNT} {
		require.NoError(t, setSocketOption(c.socket, unix.SOL_TCP, name, 1))
	}
}

func (c relayedConnection) setUserTimeout(t *testing.T, timeout time.Duration) {
	require.NoError(t, setSocketOption(c.socket, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())))
}

func (c relayedConnection) send(t *testing.T, request string) {
	_, err := c.socket.WriteString(request)
	require.NoError(t, err)
}

func TestSocketOptionsDetectADeadServer(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"SO_KEEPALIVE", "TCP_USER_TIMEOUT"} {
		t.Run(option, func(t *testing.T) {
			t.Parallel()
			c := openRelayedConnection(t)
			c.dropPackets(t)
			if option == "SO_KEEPALIVE" {
				c.setKeepAlive(t)
			} else {
				c.setUserTimeout(t, time.Second)
				c.send(t, "request")
			}
			require.NoError(t, c.socket.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err := c.socket.Read(make([]byte, 1))
			require.ErrorIs(t, err, unix.ECONNRESET)
		})
	}
}

func (c relayedConnection) requireReceived(t *testing.T, expected string) {
	require.NoError(t, c.server.SetReadDeadline(time.Now().Add(time.Minute)))
	received, err := io.ReadAll(c.server)
	require.NoError(t, err)
	require.Equal(t, expected, string(received))
}

func TestUserTimeoutKeepsTheConnectionToASlowServer(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	c.setKeepAlive(t)
	// The request exceeds the server's window and fits into the host's buffer.
	require.NoError(t, setSocketOption(c.getRelay(t).outer, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 4<<20))
	request := strings.Repeat("seat 12\n", 128<<10)
	c.send(t, request)
	c.setUserTimeout(t, 2*time.Second)
	time.Sleep(7 * time.Second)
	require.NoError(t, c.socket.Close())
	c.requireReceived(t, request)
}

func (c relayedConnection) getRelay(t *testing.T) (relay *connection) {
	f := c.network.openedForwarder.Load()
	require.Eventually(t, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		for candidate := range f.connections {
			relay = candidate
		}
		return relay != nil
	}, time.Minute, time.Millisecond)
	return relay
}

func TestUserTimeoutDoesNotDiscardTheBytesOfAnEndedSandbox(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	c.getRelay(t).applyOptions(timeoutOptions{userTimeoutMs: 3000})
	c.dropPackets(t)
	c.send(t, "sold")
	require.NoError(t, c.socket.Close())
	c.network.Close()
	time.Sleep(5 * time.Second)
	require.NoError(t, setSocketOption(c.server, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	c.requireReceived(t, "sold")
}

func TestSocketOptionsDoNotWeakenTheDefaultKeepAlive(t *testing.T) {
	c := openRelayedConnection(t)
	require.NoError(t, setSocketOption(c.socket, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1))
	require.NoError(t, setSocketOption(c.socket, unix.SOL_TCP, unix.TCP_KEEPIDLE, 7200))
	c.setUserTimeout(t, time.Second)
	require.NoError(t, getRawConn(c.socket).Control(func(fd uintptr) {
		options, err := readTimeoutOptions(int(fd))
		require.NoError(t, err)
		require.Equal(t, timeoutOptions{userTimeoutMs: 1000}, options)
		require.Zero(t, selectOptions(options, readTCPInfo(c.getRelay(t).outer)))
	}))
}
