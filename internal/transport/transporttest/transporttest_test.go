package transporttest

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// All endpoints of a process trust each other, so a parallel test's endpoint on that port would answer for the closed one.
func TestClosedEndpointKeepsItsPortForItsRestart(t *testing.T) {
	endpoint := NewEndpoint(t, "store")
	endpoint.Close()
	address := netip.MustParseAddrPort(endpoint.Address())
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(socket)
	require.ErrorIs(t, unix.Bind(socket, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}), unix.EADDRINUSE)
	NewEndpoint(t, "store", WithAddress(endpoint.Address()))
}
