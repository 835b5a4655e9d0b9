package network

import (
	"context"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/knownfailure"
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
	return relayedConnection{private, connectSocket(t, private, address), <-accepted}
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
			require.NoError(t, c.socket.SetReadDeadline(time.Now().Add(6*time.Second)))
			_, err := c.socket.Read(make([]byte, 1))
			knownfailure.Expect(t, "The egress relay defeats TCP keepalive and TCP_USER_TIMEOUT", func(t require.TestingT) { require.ErrorIs(t, err, unix.ECONNRESET) })
		})
	}
}
