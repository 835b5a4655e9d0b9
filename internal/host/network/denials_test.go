package network

import (
	"context"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The addresses of these tests are used only inside a namespace, which no packet leaves.

func TestDeniedConnectIsLoggedWithItsAddress(t *testing.T) {
	server := startServer(t, echoAfterEOF)
	private := openNetwork(t, openPool(t), server.String(), "db.example:5432", "192.0.2.7:5432")
	listener, wildcard := openSocket(t, private, unix.SOCK_STREAM, netip.MustParseAddrPort("0.0.0.0:8080"))
	require.NoError(t, unix.Bind(listener, wildcard))
	require.NoError(t, unix.Listen(listener, 1))
	for address, expected := range map[string]struct {
		errno unix.Errno
		name  string
	}{
		"192.0.2.9:443":  {unix.ENETUNREACH, "192.0.2.9:443"},
		"192.0.2.9:8080": {unix.ENETUNREACH, "192.0.2.9:8080"}, // The sandbox's own listener must not answer.
		"192.0.2.7:6379": {unix.ECONNREFUSED, "192.0.2.7:6379"},
		"127.0.0.1:1":    {unix.ECONNREFUSED, "127.0.0.1:1"},
		"127.77.0.2:80":  {unix.ECONNREFUSED, "db.example:80"},
	} {
		_, err := exchange(t, private, netip.MustParseAddrPort(address), "")
		assert.ErrorIs(t, err, expected.errno, address)
		assert.Equal(t, "burst: egress to "+expected.name+" was denied: it is not in --allow-egress\n", string(private.TakeNotices()))
	}

	_, err := exchange(t, private, server, "query")
	require.NoError(t, err)
	connectSocket(t, private, netip.MustParseAddrPort("127.0.0.1:8080"))
	assert.Empty(t, private.TakeNotices())

	for port := range uint16(100) {
		_, err := exchange(t, private, netip.AddrPortFrom(localhost, 1+port/2), "")
		require.Error(t, err)
	}
	assert.Equal(t, maxNotices+1, strings.Count(string(private.TakeNotices()), "\n"))
}

func TestDeniedDatagramAndIPv6ConnectAreLogged(t *testing.T) {
	pool := openPool(t)
	for range 2 { // The second sandbox inherits the namespace's counters.
		private := openNetwork(t, pool)
		datagrams, datagramAddress := openSocket(t, private, unix.SOCK_DGRAM, innerAddresses[1])
		stream, streamAddress := openSocket(t, private, unix.SOCK_STREAM, innerAddresses[2])
		require.Empty(t, private.TakeNotices())
		require.ErrorIs(t, unix.Sendto(datagrams, nil, 0, datagramAddress), unix.ENETUNREACH)
		assert.Contains(t, string(private.TakeNotices()), "egress to a UDP address was denied")
		require.ErrorIs(t, unix.Connect(stream, streamAddress), unix.ENETUNREACH)
		assert.Contains(t, string(private.TakeNotices()), "egress to an IPv6 address was denied")
		private.Close()
	}
}

func TestNameServerAnswersAllowedNamesAndLogsOthers(t *testing.T) {
	private := openNetwork(t, openPool(t), "db.example:5432")
	client := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		fd, err := private.OpenSocket(unix.AF_INET, unix.SOCK_DGRAM, 0)
		if err != nil {
			return nil, err
		}
		socket := os.NewFile(uintptr(fd), "socket")
		defer socket.Close()
		if err := unix.Connect(fd, &unix.SockaddrInet4{Addr: localhost.As4(), Port: int(nameServerAddress.Port())}); err != nil {
			return nil, err
		}
		return net.FileConn(socket)
	}}
	addresses, err := client.LookupHost(t.Context(), "DB.example.")
	require.NoError(t, err)
	assert.Equal(t, []string{"127.77.0.2"}, addresses)
	assert.Empty(t, private.TakeNotices())

	_, err = client.LookupHost(t.Context(), "pay.example.")
	require.ErrorContains(t, err, "no such host")
	assert.Equal(t, "burst: egress to \"pay.example\" was denied: it is not in --allow-egress\n", string(private.TakeNotices()))
}
