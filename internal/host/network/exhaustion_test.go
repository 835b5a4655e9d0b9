package network

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func recordFailures(private *Network) <-chan error {
	failures := make(chan error, 1)
	private.SetFailureHandler(func(err error) {
		select {
		case failures <- err:
		default:
		}
	})
	return failures
}

func TestExhaustionOfTheHostFailsTheSandboxAndNotItsConnect(t *testing.T) {
	for _, cause := range exhaustionErrors {
		pool, address := openPool(t), innerAddresses[0]
		pool.dial = func(context.Context, string, string) (net.Conn, error) {
			return nil, &net.OpError{Op: "dial", Err: cause}
		}
		private := openNetwork(t, pool, address.String())
		failures := recordFailures(private)
		fd := startConnect(t, private, address)
		require.ErrorIs(t, <-failures, cause)
		assert.Equal(t, unix.EINPROGRESS, waitForConnect(t, fd, 20*time.Millisecond), cause)
		assert.Contains(t, string(private.TakeNotices()), "burst: egress to 127.0.0.1:5432 failed: dial: "+cause.Error())

		private = openNetwork(t, pool, address.String())
		failures = recordFailures(private)
		fd, converted := openSocket(t, private, unix.SOCK_DGRAM, address)
		require.NoError(t, unix.Sendto(fd, []byte("seats:1|c"), 0, converted))
		require.ErrorIs(t, <-failures, cause)
	}
}

func TestConnectionBeyondTheLimitFailsTheSandbox(t *testing.T) {
	pool, address := openPool(t), innerAddresses[0]
	var dialCount atomic.Int64
	pool.dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
		dialCount.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	private := openNetwork(t, pool, address.String())
	failures := recordFailures(private)
	for range maxEgressConnections {
		startConnect(t, private, address)
	}
	require.Eventually(t, func() bool { return dialCount.Load() == maxEgressConnections }, time.Minute, time.Millisecond)
	require.Empty(t, failures)
	fd := startConnect(t, private, address)
	require.ErrorIs(t, <-failures, errSandboxLimit)
	assert.Equal(t, unix.EINPROGRESS, waitForConnect(t, fd, 20*time.Millisecond))
	assert.EqualValues(t, maxEgressConnections, dialCount.Load())
}

func TestExhaustionEndsTheSandboxWithTheMostConnections(t *testing.T) {
	server, _ := startPassiveServer(t)
	pool := openPool(t)
	pool.maxConnectionCount = minEvictedConnections + 1
	var failures []<-chan error
	for _, connectionCount := range []int{minEvictedConnections, 1} {
		private := openNetwork(t, pool, server.String())
		failures = append(failures, recordFailures(private))
		for range connectionCount {
			connectSocket(t, private, server)
		}
	}
	startConnect(t, openNetwork(t, pool, server.String()), server)
	require.ErrorContains(t, <-failures[0], "it has 64 egress connections")
	assert.Empty(t, failures[1])
}

// The namespace stands for a host with two ephemeral ports.
func TestOnlyOpenConnectionsExhaustTheHostsPorts(t *testing.T) {
	host, err := createNamespace()
	require.NoError(t, err)
	t.Cleanup(host.close)
	if err := host.run(func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_max_tw_buckets", []byte("1000"), 0) }); err != nil {
		t.Skip("/proc/sys is read-only:", err)
	}
	var listener net.Listener
	require.NoError(t, host.run(func() error {
		listener, err = net.Listen("tcp4", "127.0.0.1:5432")
		return errors.Join(err, os.WriteFile(portRangePath, []byte("40000 40001"), 0), os.WriteFile("/proc/sys/net/ipv4/tcp_tw_reuse", []byte("0"), 0))
	}))
	defer listener.Close()
	dial := func() (conn net.Conn, err error) {
		err = host.run(func() (err error) {
			conn, err = dialAddress(t.Context(), "tcp", listener.Addr().String())
			return err
		})
		return conn, err
	}
	for range 20 {
		client, err := dial()
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, client.(*net.TCPConn).CloseWrite())
		for _, conn := range []net.Conn{accepted, client} {
			_, _ = io.ReadAll(conn)
			conn.Close()
		}
	}
	for range 2 {
		client, err := dial()
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
	}
	_, err = dial()
	assert.ErrorIs(t, err, errNoFreePort)
}

func TestEveryOpenUDPSocketKeepsItsFlowAndClosedOnesLoseIt(t *testing.T) {
	server, pool := startDatagramServer(t)
	address, buffer := innerAddresses[0], make([]byte, 16)
	private := openNetwork(t, pool, address.String())
	first, converted := openSocket(t, private, unix.SOCK_DGRAM, address)
	sendDatagram := func(fd int) net.Addr {
		require.NoError(t, unix.Sendto(fd, []byte("query"), 0, converted))
		_, client, err := server.ReadFrom(buffer)
		require.NoError(t, err)
		return client
	}
	firstClient := sendDatagram(first)
	for range 4 * minFlowSweepCount {
		fd, err := private.OpenSocket(unix.AF_INET, unix.SOCK_DGRAM, 0)
		require.NoError(t, err)
		sendDatagram(fd)
		unix.Close(fd)
	}
	assert.LessOrEqual(t, pool.connectionCount.Load(), int64(minFlowSweepCount))
	_, err := server.WriteTo([]byte("reply"), firstClient)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, _, err := unix.Recvfrom(first, buffer, unix.MSG_DONTWAIT)
		return err == nil
	}, time.Minute, time.Millisecond)
	private.Close()
	assert.Zero(t, pool.connectionCount.Load())
}
