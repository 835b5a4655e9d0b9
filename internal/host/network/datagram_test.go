package network

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startDatagramServer returns a server on the host's loopback, and a pool whose every dial reaches it.
func startDatagramServer(t *testing.T) (*net.UDPConn, *Pool) {
	server, err := net.ListenUDP("udp4", &net.UDPAddr{IP: localhost.AsSlice()})
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	require.NoError(t, server.SetDeadline(time.Now().Add(time.Minute)))
	pool := openPool(t)
	pool.dial = func(_ context.Context, network, _ string) (net.Conn, error) {
		return net.Dial(network, server.LocalAddr().String())
	}
	return server, pool
}

func TestDatagramsReachAllowedAddressesAndOtherSendsFail(t *testing.T) {
	server, pool := startDatagramServer(t)
	buffer := make([]byte, 16)
	for _, address := range innerAddresses {
		private := openNetwork(t, pool, address.String())
		fd, converted := openSocket(t, private, unix.SOCK_DGRAM, address)
		require.NoError(t, unix.Sendto(fd, []byte("seats:1|c"), 0, converted), address)
		byteCount, client, err := server.ReadFrom(buffer)
		require.NoError(t, err)
		assert.Equal(t, "seats:1|c", string(buffer[:byteCount]))
		_, err = server.WriteTo([]byte("reply"), client)
		require.NoError(t, err)
		byteCount, source, err := unix.Recvfrom(fd, buffer, 0)
		require.NoError(t, err)
		assert.Equal(t, "reply", string(buffer[:byteCount]))
		assert.NoError(t, unix.Connect(fd, source))

		// The namespace is reused, so the other addresses were allowed before.
		for _, other := range append([]netip.AddrPort{netip.AddrPortFrom(address.Addr(), 8125)}, innerAddresses...) {
			if fd, converted := openSocket(t, private, unix.SOCK_DGRAM, other); other != address {
				assert.ErrorIs(t, unix.Sendto(fd, buffer, 0, converted), unix.ENETUNREACH, other)
				assert.ErrorIs(t, unix.Connect(fd, converted), unix.ENETUNREACH, other)
			}
		}
		private.Close()
	}
}

func TestDatagramsSentBeforeCloseAreForwarded(t *testing.T) {
	const datagramCount = 2 * minFlowSweepCount
	server, pool := startDatagramServer(t)
	private := openNetwork(t, pool, innerAddresses[0].String())
	for index := range datagramCount {
		fd, converted := openSocket(t, private, unix.SOCK_DGRAM, innerAddresses[0])
		require.NoError(t, unix.Sendto(fd, []byte(strconv.Itoa(index)), 0, converted))
	}
	private.Close()
	buffer, received := make([]byte, 16), map[string]bool{}
	for len(received) < datagramCount {
		byteCount, err := server.Read(buffer)
		require.NoError(t, err)
		received[string(buffer[:byteCount])] = true
	}
}

func TestEveryBoundPortIsReachable(t *testing.T) {
	pool := openPool(t)
	for range 2 {
		private := openNetwork(t, pool)
		for port := uint16(2000); port < 2000+2*maxBoundPorts; port++ {
			fd, converted := openSocket(t, private, unix.SOCK_DGRAM, netip.AddrPortFrom(localhost, port))
			if port == 2000 {
				require.ErrorIs(t, unix.Sendto(fd, nil, 0, converted), unix.ENETUNREACH)
			}
			require.NoError(t, private.AllowLocalPort(func() (uint16, error) { return port, nil }))
			require.NoError(t, unix.Sendto(fd, nil, 0, converted))
		}
		private.Close()
	}
}
