package link

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTimedConnCountsSegmentsAndShortensItsRetransmissionTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	raw, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	conn, err := NewTimedConn(New(0, nil).WrapConn(raw))
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte("data"))
	require.NoError(t, err)
	sentCount, _ := conn.CountSegments()
	require.NotZero(t, sentCount)

	if err = conn.SetMinRetransmissionTimeout(20 * time.Millisecond); errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MIN_US needs Linux 6.15")
	}
	require.NoError(t, err)
	var timeoutUs int
	require.NoError(t, conn.socket.Control(func(descriptor uintptr) {
		timeoutUs, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
	}))
	require.NoError(t, err)
	require.InDelta(t, 20_000, timeoutUs, 4000, "the kernel rounds to its ticks")
}
