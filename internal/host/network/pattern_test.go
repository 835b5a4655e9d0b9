package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openPatternPool returns a pool that connects every allowed address to server, and a function that returns the last such address.
func openPatternPool(t *testing.T, server netip.AddrPort) (*Pool, func() string) {
	var mu sync.Mutex
	var lastAddress string
	pool := openPool(t)
	pool.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		mu.Lock()
		defer mu.Unlock()
		lastAddress = address
		return dialAddress(ctx, network, server.String())
	}
	pool.patternDialer.dialAllowed = pool.dial
	return pool, func() string {
		mu.Lock()
		defer mu.Unlock()
		return lastAddress
	}
}

func countPatternGates(private *Network) int {
	p := &private.denials.Load().patternGates
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.gates)
}

func TestNetworkAndPortRangeAllowExactlyTheirAddresses(t *testing.T) {
	pool, getLastAddress := openPatternPool(t, startServer(t, echoAfterEOF))
	for range 2 { // The second sandbox reuses the namespace.
		private := openNetwork(t, pool, "192.0.2.0/25:6379-6390", "192.0.2.7:80", "198.51.100.1:1000-60000", "127.0.1.0/31:5000-5001")
		for address, isAllowed := range map[string]bool{
			"192.0.2.1:6379": true, "192.0.2.127:6390": true, "192.0.2.7:6380": true, "192.0.2.7:80": true, "198.51.100.1:60000": true, "127.0.1.1:5001": true,
			"192.0.2.128:6379": false, "192.0.2.1:6378": false, "192.0.2.1:6391": false, "192.0.2.1:80": false, "192.0.2.7:81": false,
			"198.51.100.2:1000": false, "127.0.1.2:5000": false, "127.0.1.1:5002": false,
		} {
			reply, err := exchange(t, private, netip.MustParseAddrPort(address), "query")
			if isAllowed {
				require.NoError(t, err, address)
				assert.Equal(t, []string{"query", address, ""}, []string{reply, getLastAddress(), string(private.TakeNotices())})
			} else {
				require.Error(t, err, address)
				assert.Equal(t, "burst: "+describeDenial(address)+"\n", string(private.TakeNotices()))
			}
		}
		private.Close()
	}
}

func TestPatternReachesMoreAddressesThanItKeepsListeners(t *testing.T) {
	pool, _ := openPatternPool(t, startServer(t, echoAfterEOF))
	private := openNetwork(t, pool, "192.0.2.1:1-65535")
	for index := range uint16(2 * (maxIdlePatternGates + 10)) {
		reply, err := exchange(t, private, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), 1+index%(maxIdlePatternGates+10)), "query")
		require.NoError(t, err)
		require.Equal(t, "query", reply)
	}
	assert.Equal(t, maxIdlePatternGates, countPatternGates(private))
}

func TestRepeatedConnectionsOfAPatternReachTheirOwnAddresses(t *testing.T) {
	pool, getLastAddress := openPatternPool(t, startServer(t, echoAfterEOF))
	private := openNetwork(t, pool, "192.0.2.0/24:80")
	// Gates are used again from the start, the middle and the end of the list.
	for _, lastOctet := range []byte{1, 2, 3, 1, 3, 3, 2, 2, 1} {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, lastOctet}), 80)
		reply, err := exchange(t, private, address, "query")
		require.NoError(t, err, address)
		require.Equal(t, []string{"query", address.String()}, []string{reply, getLastAddress()})
	}
	assert.Equal(t, 3, countPatternGates(private))
}

func TestWriteAfterTheCloseOfAPatternsServerFails(t *testing.T) {
	pool, _ := openPatternPool(t, startServer(t, func(*net.TCPConn) {}))
	socket := connectSocket(t, openNetwork(t, pool, "192.0.2.0/24:80"), netip.MustParseAddrPort("192.0.2.1:80"))
	require.Eventually(t, func() bool {
		_, err := socket.WriteString("query")
		return err != nil
	}, time.Minute, time.Millisecond)
}

func TestWildcardAllowsOnlyNamesBelowIt(t *testing.T) {
	private := openNetwork(t, openPool(t), "*.Example.com:443", "api.example.com:8443", "db.example:5432-5440")
	for name, expectedPorts := range map[string][]uint16{
		"a.example.com": {443}, "a.b.example.com": {443}, "api.example.com": {443, 8443}, "db.example": {5432, 5440},
		"example.com": nil, "badexample.com": nil, "a.example.com.example": nil, "a b.example.com": nil,
	} {
		address, isAllowed, err := private.resolveName(name)
		require.NoError(t, err)
		require.Equal(t, expectedPorts != nil, isAllowed, name)
		if !isAllowed {
			continue
		}
		// A copy has the list of its snapshot.
		list, actualPorts := private.allowlist.WithNames(private.ListResolvedNames()), []uint16(nil)
		for _, port := range []uint16{80, 443, 5431, 5432, 5440, 5441, 8443} {
			target := netip.AddrPortFrom(address, port)
			if allowed, isMatch := list.findPatternRule(target); isMatch || list.findRule(target) >= 0 {
				actualPorts = append(actualPorts, port)
				assert.Equal(t, list.describeAddress(target), allowed.destination)
				assert.Contains(t, allowed.destination, name+":")
			}
		}
		assert.Equal(t, expectedPorts, actualPorts, name)
	}
}

// The dialer is a mock, so no packet goes to these addresses.
func TestPatternNeverAllowsANodesPortOrALinkLocalAddress(t *testing.T) {
	pool := openPool(t)
	pool.patternDialer.dialAllowed = func(context.Context, string, string) (net.Conn, error) { return nil, unix.ECONNREFUSED }
	pool.SetNodeLister(func(_ context.Context, port uint16) []string {
		return map[uint16][]string{7400: {"192.0.2.1", "127.0.0.5"}}[port]
	})
	for address, expected := range map[string]error{
		"192.0.2.1:7400": errForbiddenTarget, "127.0.0.1:7400": errForbiddenTarget, "[::1]:7400": errForbiddenTarget,
		"169.254.0.1:80": errForbiddenTarget, "[fe80::1]:80": errForbiddenTarget, "0.0.0.0:80": errForbiddenTarget,
		"192.0.2.1:7401": unix.ECONNREFUSED, "198.51.100.2:7400": unix.ECONNREFUSED, "127.0.0.1:7401": unix.ECONNREFUSED,
	} {
		_, err := pool.patternDialer.dial(t.Context(), "tcp", address)
		assert.ErrorIs(t, err, expected, address)
	}
}

func TestDatagramsOfAnExactEntryInsideANetwork(t *testing.T) {
	server, pool := startDatagramServer(t)
	fd, address := openSocket(t, openNetwork(t, pool, "192.0.2.0/24:80", "192.0.2.7:8125"), unix.SOCK_DGRAM, netip.MustParseAddrPort("192.0.2.7:8125"))
	require.NoError(t, unix.Connect(fd, address))
	require.NoError(t, unix.Send(fd, []byte("query"), 0))
	buffer := make([]byte, 16)
	_, client, err := server.ReadFrom(buffer)
	require.NoError(t, err)
	_, err = server.WriteTo([]byte("reply"), client)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		byteCount, _, _ := unix.Recvfrom(fd, buffer, unix.MSG_DONTWAIT)
		return byteCount > 0 && string(buffer[:byteCount]) == "reply"
	}, time.Minute, time.Millisecond)
}

func TestClosedUDPPortFailsAConnectedSocket(t *testing.T) {
	server, pool := startDatagramServer(t)
	// A connected socket keeps its port from other tests, and takes no datagram of the relay.
	require.NoError(t, getRawConn(server).Control(func(fd uintptr) {
		assert.NoError(t, unix.Connect(int(fd), &unix.SockaddrInet4{Addr: localhost.As4(), Port: server.LocalAddr().(*net.UDPAddr).Port}))
	}))
	for _, target := range innerAddresses {
		fd, address := openSocket(t, openNetwork(t, pool, target.String()), unix.SOCK_DGRAM, target)
		require.NoError(t, unix.Connect(fd, address))
		require.NoError(t, unix.Send(fd, []byte("query"), 0))
		require.Eventually(t, func() bool {
			_, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_DONTWAIT)
			return errors.Is(err, unix.ECONNREFUSED)
		}, time.Minute, time.Millisecond, target)
	}
}
