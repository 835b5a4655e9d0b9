package network

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// connectSocket returns a connected, non-blocking socket of the sandbox.
func connectSocket(t *testing.T, private *Network, address netip.AddrPort) *os.File {
	fd := startConnect(t, private, address)
	require.Zero(t, waitForConnect(t, fd, time.Minute))
	duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	// The clean-up of startConnect closes fd, which must not keep the socket open until then.
	require.NoError(t, unix.Dup3(unix.Stderr, fd, unix.O_CLOEXEC))
	socket := os.NewFile(uintptr(duplicate), "socket")
	t.Cleanup(func() { socket.Close() })
	return socket
}

// startPassiveServer returns the connections that it accepts, and neither reads nor closes them.
func startPassiveServer(t *testing.T) (netip.AddrPort, <-chan *net.TCPConn) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: localhost.AsSlice()})
	require.NoError(t, err)
	accepted := make(chan *net.TCPConn, 4*maxEgressConnections)
	go func() {
		defer close(accepted)
		for conn, err := listener.AcceptTCP(); err == nil; conn, err = listener.AcceptTCP() {
			accepted <- conn
		}
	}()
	t.Cleanup(func() {
		listener.Close()
		for conn := range accepted {
			conn.Close()
		}
	})
	return netip.MustParseAddrPort(listener.Addr().String()), accepted
}

func TestBytesThatAnEndedSandboxHadSentReachAServerThatReadsLater(t *testing.T) {
	for _, address := range innerAddresses {
		t.Run(address.String(), func(t *testing.T) {
			t.Parallel()
			server, accepted := startPassiveServer(t)
			private := openNetwork(t, openPool(t), address.String())
			private.allowlist.rules[0].destination = server.String()
			socket := connectSocket(t, private, address)
			// The write fills every buffer between the sandbox and the server.
			content := bytes.Repeat([]byte("seat 12\n"), 8<<20)
			require.NoError(t, socket.SetWriteDeadline(time.Now().Add(time.Second)))
			sentBytes, err := socket.Write(content)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.NoError(t, socket.Close())
			private.Close()

			time.Sleep(1500 * time.Millisecond)
			conn := <-accepted
			defer conn.Close()
			received, err := io.ReadAll(conn)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[:sentBytes], received), "received %d of %d bytes", len(received), sentBytes)
		})
	}
}

func TestConnectionThatTheHostHasNotAcceptedYetIsForwarded(t *testing.T) {
	server, accepted := startPassiveServer(t)
	pool := openPool(t)
	for range 200 {
		private := openNetwork(t, pool, server.String())
		socket := connectSocket(t, private, server)
		_, err := socket.WriteString("sold")
		require.NoError(t, err)
		require.NoError(t, socket.Close())
		private.Close()
		conn := <-accepted
		received, err := io.ReadAll(conn)
		conn.Close()
		require.NoError(t, err)
		require.Equal(t, "sold", string(received))
	}
}

func TestClosedConnectionsFreeTheirSlotsAndHalfClosedOnesStay(t *testing.T) {
	for _, address := range innerAddresses {
		t.Run(address.String(), func(t *testing.T) {
			server, accepted := startPassiveServer(t)
			private := openNetwork(t, openPool(t), address.String())
			private.allowlist.rules[0].destination = server.String()
			halfClosed := connectSocket(t, private, address)
			raw, err := halfClosed.SyscallConn()
			require.NoError(t, err)
			require.NoError(t, raw.Control(func(fd uintptr) { require.NoError(t, unix.Shutdown(int(fd), unix.SHUT_WR)) }))
			first := <-accepted

			for range 2 * maxEgressConnections {
				require.NoError(t, connectSocket(t, private, address).Close())
			}
			_, err = first.Write([]byte("late reply"))
			require.NoError(t, err)
			require.NoError(t, first.Close())
			reply, err := io.ReadAll(halfClosed)
			require.NoError(t, err)
			require.Equal(t, "late reply", string(reply))
		})
	}
}

func TestBurstOfDatagramsIsForwarded(t *testing.T) {
	const datagramCount = 4000
	server, pool := startDatagramServer(t)
	require.NoError(t, setSocketOption(server, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20))
	// The relay forwards nothing until the whole burst has been sent.
	sent := make(chan struct{})
	pool.getLease = func() (uint64, bool) {
		select {
		case <-sent:
			return 0, true
		default:
			return 0, false
		}
	}
	fd, converted := openSocket(t, openNetwork(t, pool, innerAddresses[0].String()), unix.SOCK_DGRAM, innerAddresses[0])
	for range datagramCount {
		require.NoError(t, unix.Sendto(fd, []byte("seats.sold:1|c"), 0, converted))
	}
	close(sent)
	for index := range datagramCount {
		_, err := server.Read(make([]byte, 16))
		require.NoError(t, err, "datagram %d", index)
	}
}
