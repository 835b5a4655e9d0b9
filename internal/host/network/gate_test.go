package network

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These exist only inside a namespace. The tests replace Pool.dial.
var innerAddresses = []netip.AddrPort{
	netip.MustParseAddrPort("127.0.0.1:5432"), netip.MustParseAddrPort("192.0.2.7:5432"), netip.MustParseAddrPort("[2001:db8::7]:5432"),
}

// openSocket returns a socket of the sandbox, and address in its form.
func openSocket(t *testing.T, private *Network, socketType int, address netip.AddrPort) (int, unix.Sockaddr) {
	domain, converted := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())})
	if address.Addr().Is4() {
		domain, converted = unix.AF_INET, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	fd, err := private.OpenSocket(domain, socketType, 0)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(fd) })
	return fd, converted
}

// startConnect returns a non-blocking socket whose connect is in progress.
func startConnect(t *testing.T, private *Network, address netip.AddrPort) int {
	fd, converted := openSocket(t, private, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, address)
	require.ErrorIs(t, unix.Connect(fd, converted), unix.EINPROGRESS)
	return fd
}

// waitForConnect returns the outcome of a non-blocking connect, or EINPROGRESS after timeout.
func waitForConnect(t *testing.T, fd int, timeout time.Duration) unix.Errno {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 10); readyCount > 0 {
			errno, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
			require.NoError(t, err)
			return unix.Errno(errno)
		}
	}
	return unix.EINPROGRESS
}

func TestConnectHasTheOutcomeOfTheDial(t *testing.T) {
	server := startServer(t, echoAfterEOF)
	for dialErr, expected := range map[error]unix.Errno{
		nil:                             0,
		unix.ECONNREFUSED:               unix.ECONNREFUSED,
		unix.EHOSTUNREACH:               unix.EHOSTUNREACH,
		unix.ENETUNREACH:                unix.EHOSTUNREACH,
		&net.DNSError{IsNotFound: true}: unix.EHOSTUNREACH,
	} {
		pool := openPool(t)
		pool.dial = func(_ context.Context, network, _ string) (net.Conn, error) {
			if dialErr != nil {
				return nil, &net.OpError{Op: "dial", Err: dialErr}
			}
			return net.Dial(network, server.String())
		}
		for _, address := range innerAddresses {
			private := openNetwork(t, pool, address.String())
			assert.Equal(t, expected, waitForConnect(t, startConnect(t, private, address), time.Minute), "%v to %v", dialErr, address)

			fd, converted := openSocket(t, private, unix.SOCK_STREAM, address)
			actual, _ := unix.Connect(fd, converted).(unix.Errno) //nolint:errorlint // a bare errno
			assert.Equal(t, expected, actual, "blocking, %v to %v", dialErr, address)
		}
	}
}

func TestConnectToASilentServerWaitsAndIsRetried(t *testing.T) {
	server, pool := startServer(t, echoAfterEOF), openPool(t)
	var isAnswering atomic.Bool
	pool.dial = func(_ context.Context, network, address string) (net.Conn, error) {
		if !isAnswering.Load() {
			return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
		}
		return net.Dial(network, address)
	}
	fd := startConnect(t, openNetwork(t, pool, server.String()), server)
	require.Equal(t, unix.EINPROGRESS, waitForConnect(t, fd, 200*time.Millisecond))
	isAnswering.Store(true)
	require.Zero(t, waitForConnect(t, fd, time.Minute))
}

// Otherwise the kernel resets about one in 20,000 connections whose client sends while the last ACK is handled on another CPU.
func TestConnectionGetsItsSocketBeforeTheHandshakeEnds(t *testing.T) {
	t.Parallel()
	server, _ := startPassiveServer(t)
	pool, _ := openPatternPool(t, server)
	addresses := append([]netip.AddrPort{netip.MustParseAddrPort("198.51.100.1:80")}, innerAddresses...)
	private := openNetwork(t, pool, "198.51.100.0/24:80", addresses[1].String(), addresses[2].String(), addresses[3].String())
	for _, address := range addresses {
		require.Zero(t, waitForConnect(t, startConnect(t, private, address), time.Minute), address)
	}
	var counters []byte
	require.NoError(t, private.namespace.run(func() (err error) {
		counters, err = os.ReadFile("/proc/thread-self/net/netstat")
		return err
	}))
	lines := strings.Split(string(counters), "\n")
	assert.Equal(t, strconv.Itoa(len(addresses)), strings.Fields(lines[1])[slices.Index(strings.Fields(lines[0]), "TCPFastOpenPassive")])
}
