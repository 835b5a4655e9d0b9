package network

import (
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openPool(t testing.TB) *Pool {
	pool := NewPool(slog.New(slog.DiscardHandler), nil)
	t.Cleanup(pool.Close)
	return pool
}

func openNetwork(t testing.TB, pool *Pool, entries ...string) *Network {
	allowlist, err := ParseAllowlist(entries)
	require.NoError(t, err)
	private := pool.NewNetwork(allowlist, func(conn net.Conn) {
		_, _ = conn.Write([]byte("runtime API"))
		conn.Close()
	})
	t.Cleanup(private.Close)
	return private
}

// startServer listens on the host's loopback.
func startServer(t testing.TB, serve func(*net.TCPConn)) netip.AddrPort {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: localhost.AsSlice()})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.AcceptTCP(); err == nil; conn, err = listener.AcceptTCP() {
			serve(conn)
			conn.Close()
		}
	}()
	return netip.MustParseAddrPort(listener.Addr().String())
}

func echoAfterEOF(conn *net.TCPConn) {
	request, _ := io.ReadAll(conn)
	_, _ = conn.Write(request)
}

// exchange connects as the sandbox would, sends request and reads to the end.
func exchange(t testing.TB, private *Network, address netip.AddrPort, request string) (string, error) {
	fd, err := private.OpenSocket(unix.AF_INET, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	socket := os.NewFile(uintptr(fd), "socket")
	defer socket.Close()
	for err = unix.EINTR; err == unix.EINTR; { //nolint:errorlint // a bare errno
		err = unix.Connect(fd, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	}
	if err == nil && request != "" {
		_, err = socket.WriteString(request)
		_ = unix.Shutdown(fd, unix.SHUT_WR)
	}
	if err != nil {
		return "", err
	}
	reply, err := io.ReadAll(socket)
	return string(reply), err
}

func TestOnlyRuntimeAPIAndAllowedAddressesAreReachable(t *testing.T) {
	allowed, other := startServer(t, echoAfterEOF), startServer(t, echoAfterEOF)
	private := openNetwork(t, openPool(t), "localhost:"+strconv.Itoa(int(allowed.Port())))

	reply, err := exchange(t, private, runtimeAPIAddress, "")
	require.NoError(t, err)
	assert.Equal(t, "runtime API", reply)
	reply, err = exchange(t, private, allowed, "half-closed request")
	require.NoError(t, err)
	assert.Equal(t, "half-closed request", reply)
	_, err = exchange(t, private, other, "")
	assert.ErrorIs(t, err, unix.ECONNREFUSED)
}

func TestUpstreamResetReachesTheSandbox(t *testing.T) {
	server := startServer(t, func(conn *net.TCPConn) { _ = conn.SetLinger(0) })
	_, err := exchange(t, openNetwork(t, openPool(t), server.String()), server, "")
	assert.ErrorIs(t, err, unix.ECONNRESET)
}

func TestEgressWaitsForTheLeaseAndEndsWithItsEpoch(t *testing.T) {
	// The lease is read at the accept, before the dial and before the request is
	// forwarded. It is invalid for three reads from firstInvalidRead on.
	for _, firstInvalidRead := range []int64{2, 3} {
		for _, laterEpoch := range []uint64{1, 2} {
			var readCount, receivedBytes atomic.Int64
			pool := openPool(t)
			pool.getLease = func() (uint64, bool) {
				count := readCount.Add(1)
				if count < firstInvalidRead+3 {
					assert.Zero(t, receivedBytes.Load())
					return 1, count < firstInvalidRead
				}
				return laterEpoch, true
			}
			server := startServer(t, func(conn *net.TCPConn) {
				byteCount, _ := conn.Read(make([]byte, 1))
				receivedBytes.Add(int64(byteCount))
			})

			_, err := exchange(t, openNetwork(t, pool, server.String()), server, "x")
			if laterEpoch == 1 {
				assert.NoError(t, err)
				assert.EqualValues(t, 1, receivedBytes.Load())
			} else {
				assert.ErrorIs(t, err, unix.ECONNRESET)
				assert.Zero(t, receivedBytes.Load())
			}
		}
	}
}

func TestReusedNamespaceKeepsNoRule(t *testing.T) {
	server := startServer(t, echoAfterEOF)
	// The documentation address exists only inside the namespace; its rule is
	// redirected to the test's server.
	remote := netip.MustParseAddrPort("192.0.2.7:5432")
	pool := openPool(t)
	first := openNetwork(t, pool, remote.String(), "[2001:db8::7]:5432", server.String())
	for index := range first.allowlist.rules {
		first.allowlist.rules[index].destination = server.String()
	}
	reply, err := exchange(t, first, remote, "query")
	require.NoError(t, err)
	assert.Equal(t, "query", reply)
	used := first.namespace
	first.Close()
	_, err = first.OpenSocket(unix.AF_INET, unix.SOCK_STREAM, 0)
	assert.ErrorIs(t, err, unix.ENETDOWN)

	second := openNetwork(t, pool)
	_, err = exchange(t, second, server, "")
	require.ErrorIs(t, err, unix.ECONNREFUSED)
	require.Same(t, used, second.namespace)
	_, err = exchange(t, second, remote, "")
	assert.ErrorIs(t, err, unix.ENETUNREACH)
}

func TestSandboxesDoNotShareAddresses(t *testing.T) {
	pool := openPool(t)
	for range 2 {
		private := openNetwork(t, pool)
		for domain, address := range map[int]unix.Sockaddr{
			unix.AF_INET: &unix.SockaddrInet4{Addr: localhost.As4(), Port: 8080},
			unix.AF_UNIX: &unix.SockaddrUnix{Name: "@abstract"},
		} {
			fd, err := private.OpenSocket(domain, unix.SOCK_STREAM, 0)
			require.NoError(t, err)
			t.Cleanup(func() { unix.Close(fd) })
			assert.NoError(t, unix.Bind(fd, address))
		}
	}
}

func TestPrivilegedSocketsAreRefusedWithoutANamespace(t *testing.T) {
	private := openNetwork(t, openPool(t))
	for expected, arguments := range map[unix.Errno][3]int{
		unix.EAFNOSUPPORT:    {unix.AF_NETLINK, unix.SOCK_DGRAM, 0},
		unix.EPERM:           {unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_TCP},
		unix.EPROTONOSUPPORT: {unix.AF_INET, unix.SOCK_STREAM, unix.IPPROTO_SCTP},
	} {
		_, err := private.OpenSocket(arguments[0], arguments[1], arguments[2])
		assert.ErrorIs(t, err, expected)
	}
	assert.Nil(t, private.namespace)
}

func TestNamesGetStableAddresses(t *testing.T) {
	const expected = "127.0.0.1 localhost\n127.77.0.2 api.example api.example.\n127.77.0.3 db.example db.example.\n"
	for _, entries := range [][]string{
		{"db.example:5432", "api.example:443", "api.example:80", "localhost:1"},
		{"api.example.:80", "db.example:5432", "db.example:5432", " API.example:443"},
	} {
		allowlist, err := ParseAllowlist(entries)
		require.NoError(t, err)
		root := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(root, "etc"), 0o755))
		require.NoError(t, allowlist.WriteHostsFile(root))
		actual, err := os.ReadFile(filepath.Join(root, "etc/hosts"))
		require.NoError(t, err)
		assert.Equal(t, expected, string(actual))
	}
}

func TestHostsFileIsNotWrittenThroughALink(t *testing.T) {
	root, outside := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(outside, filepath.Join(root, "etc")))
	assert.Error(t, Allowlist{}.WriteHostsFile(root))
	assert.NoFileExists(t, filepath.Join(outside, "hosts"))
}

func TestInvalidEntriesAreNamed(t *testing.T) {
	for _, entry := range []string{
		"db.example", "db.example:0", "db.example:65536", ":80", "a*.example:443", "*.*.example:443", "db.example:9-8", "192.0.2.1/24:80", "127.0.0.0/8:80", "[2001:db8::/64]:80", "[fe80::1]:80-81",
		"localhost:1-65", "240.0.0.1:80", "https://db.example:443",
		"a b:80", "192.0.2.256:80", "0.0.0.0:80", "[fe80::1]:80", "127.77.0.1:9001",
	} {
		_, err := ParseAllowlist([]string{entry})
		assert.ErrorContains(t, err, strconv.Quote(entry))
	}
}

// BenchmarkConnect measures a connection to an allowed address, until the server's close arrives.
func BenchmarkConnect(b *testing.B) {
	server := startServer(b, func(*net.TCPConn) {})
	pool := openPool(b)
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			private := openNetwork(b, pool, server.String())
			_, err := exchange(b, private, server, "")
			require.NoError(b, err)
			private.Close()
		}
	})
	b.Run("later", func(b *testing.B) {
		private := openNetwork(b, pool, server.String())
		for b.Loop() {
			_, err := exchange(b, private, server, "")
			require.NoError(b, err)
		}
	})
}

// BenchmarkFirstSocket measures a sandbox's first socket call and its Close.
func BenchmarkFirstSocket(b *testing.B) {
	for _, name := range []string{"reused", "new"} {
		b.Run(name, func(b *testing.B) {
			pool := openPool(b)
			if name == "new" {
				pool.Close() // a closed pool keeps no namespace
			}
			for b.Loop() {
				private := pool.NewNetwork(Allowlist{}, nil)
				fd, err := private.OpenSocket(unix.AF_INET, unix.SOCK_STREAM, 0)
				require.NoError(b, err)
				unix.Close(fd)
				private.Close()
			}
		})
	}
}

// A child between fork and exec holds a duplicate of every descriptor of the host.
func TestNamespaceIsReusableWhileItsListenersHaveDuplicates(t *testing.T) {
	pool := openPool(t)
	for range 2 {
		private := openNetwork(t, pool, "192.0.2.7:8125")
		fd, err := private.OpenSocket(unix.AF_INET, unix.SOCK_DGRAM, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Close(fd))
		for _, listener := range append([]io.Closer{private.datagrams.listeners[0]}, private.listeners...) {
			duplicate, err := listener.(interface{ File() (*os.File, error) }).File()
			require.NoError(t, err)
			t.Cleanup(func() { duplicate.Close() })
		}
		private.Close()
	}
}
