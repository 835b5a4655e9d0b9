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
			c.requireReset(t)
		})
	}
}

func (c relayedConnection) requireReceived(t *testing.T, expected string) {
	require.NoError(t, c.server.SetReadDeadline(time.Now().Add(time.Minute)))
	received, err := io.ReadAll(c.server)
	require.NoError(t, err)
	require.Equal(t, expected, string(received))
}

func TestServerMayPauseForLessThanTheUserTimeout(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	c.setKeepAlive(t)
	request := c.exceedServerWindow(t)
	c.setUserTimeout(t, time.Minute)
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
	c.setUserTimeout(t, 3*time.Second)
	c.setKeepAlive(t)
	c.waitForOuterKeepAlive(t, 1)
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
		require.False(t, options.hasExpired(&unix.TCPInfo{Probes: 2, Last_ack_recv: 30_000, Last_data_recv: 30_000}, 0))
	}))
}

func (c relayedConnection) waitForOuterKeepAlive(t *testing.T, expectedIdleSeconds int) {
	outer := getRawConn(c.getRelay(t).outer)
	require.Eventually(t, func() bool {
		var idleSeconds int
		_ = outer.Control(func(fd uintptr) { idleSeconds, _ = unix.GetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_KEEPIDLE) })
		return idleSeconds == expectedIdleSeconds
	}, time.Minute, time.Millisecond)
}

func TestClearedOptionsDoNotEndAConnection(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	c.setKeepAlive(t)
	c.setUserTimeout(t, 300*time.Millisecond)
	c.waitForOuterKeepAlive(t, 1)
	c.setUserTimeout(t, 0)
	require.NoError(t, setSocketOption(c.socket, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0))
	c.dropPackets(t)
	c.send(t, "sold")
	time.Sleep(2500 * time.Millisecond)
	require.NoError(t, setSocketOption(c.server, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	require.NoError(t, c.socket.Close())
	c.requireReceived(t, "sold")
}

func TestUserTimeoutReplacesTheKeepAliveCount(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	c.setKeepAlive(t)
	require.NoError(t, setSocketOption(c.socket, unix.SOL_TCP, unix.TCP_KEEPINTVL, 2))
	require.NoError(t, setSocketOption(c.socket, unix.SOL_TCP, unix.TCP_KEEPCNT, 100))
	c.setUserTimeout(t, time.Second)
	c.dropPackets(t)
	c.requireReset(t)
}

func TestUserTimeoutAppliesToAZeroWindow(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	c.exceedServerWindow(t)
	c.setUserTimeout(t, 2*time.Second)
	c.requireReset(t)
}

func (c relayedConnection) requireReset(t *testing.T) {
	require.NoError(t, c.socket.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := c.socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, unix.ECONNRESET)
}

// exceedServerWindow sends a request that exceeds the server's window, and waits until the host has all of it.
func (c relayedConnection) exceedServerWindow(t *testing.T) (request string) {
	relay := c.getRelay(t)
	require.NoError(t, setSocketOption(relay.outer, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 4<<20))
	request = strings.Repeat("seat 12\n", 128<<10)
	c.send(t, request)
	require.Eventually(t, func() bool { return readTCPInfo(relay.inner).Bytes_received >= uint64(len(request)) }, time.Minute, time.Millisecond)
	return request
}
