package network

import (
	"bytes"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// peerSocket is the sandbox's socket or the server's.
type peerSocket interface {
	io.ReadWriteCloser
	syscall.Conn
	SetDeadline(time.Time) error
}

func runInBothDirections(t *testing.T, test func(t *testing.T, resetting, surviving peerSocket)) {
	t.Run("server resets", func(t *testing.T) {
		c := openRelayedConnection(t)
		test(t, c.server, c.socket)
	})
	t.Run("sandbox resets", func(t *testing.T) {
		c := openRelayedConnection(t)
		test(t, c.socket, c.server)
	})
}

func fillSendBuffers(t *testing.T, socket peerSocket) {
	var err error
	for chunk := make([]byte, 64<<10); err == nil; _, err = socket.Write(chunk) {
		require.NoError(t, socket.SetDeadline(time.Now().Add(200*time.Millisecond)))
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
}

func resetPeer(t *testing.T, socket peerSocket) {
	require.NoError(t, getRawConn(socket).Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
	}))
	require.NoError(t, socket.Close())
}

func TestResetDuringABlockedWriteFollowsTheReply(t *testing.T) {
	t.Parallel()
	runInBothDirections(t, func(t *testing.T, resetting, surviving peerSocket) {
		fillSendBuffers(t, surviving)
		_, err := io.WriteString(resetting, "413")
		require.NoError(t, err)
		resetPeer(t, resetting)
		reply, err := io.ReadAll(surviving)
		require.ErrorIs(t, err, unix.ECONNRESET)
		require.Equal(t, "413", string(reply))
	})
}

func TestResetReachesASenderWithUnreadReplies(t *testing.T) {
	t.Parallel()
	runInBothDirections(t, func(t *testing.T, resetting, surviving peerSocket) {
		fillSendBuffers(t, resetting)
		fillSendBuffers(t, surviving)
		resetPeer(t, resetting)
		var err error
		for chunk := make([]byte, 64<<10); err == nil; {
			_, err = surviving.Write(chunk)
		}
		require.ErrorIs(t, err, unix.ECONNRESET)
	})
}

// resetAfterReply has the server send more than the sandbox's receive buffer holds, and reset once the relay has read it.
func (c relayedConnection) resetAfterReply(t *testing.T) (reply []byte) {
	relay := c.getRelay(t)
	require.NoError(t, setSocketOption(c.socket, unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10))
	require.NoError(t, setSocketOption(relay.inner, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 4<<20))
	require.NoError(t, c.socket.SetDeadline(time.Now().Add(time.Minute)))
	reply = bytes.Repeat([]byte("seat 12\n"), 128<<10)
	_, err := c.server.Write(reply)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		info := readTCPInfo(relay.inner)
		return info.Bytes_acked+uint64(info.Notsent_bytes) >= uint64(len(reply))
	}, time.Minute, time.Millisecond)
	resetPeer(t, c.server)
	time.Sleep(100 * time.Millisecond) // lets the relay see the reset first
	return reply
}

func TestResetFollowsTheReplyThatTheHostHasAcknowledged(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	expected := c.resetAfterReply(t)
	time.Sleep(2 * blockedWriteTimeout)
	reply, err := io.ReadAll(c.socket)
	require.ErrorIs(t, err, unix.ECONNRESET)
	require.True(t, bytes.Equal(expected, reply), "received %d of %d bytes", len(reply), len(expected))
}

func TestBufferedReplyDoesNotHideAResetFromASender(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	c.resetAfterReply(t)
	var err error
	require.Eventually(t, func() bool {
		_, err = c.socket.WriteString("a")
		return err != nil
	}, time.Minute, 10*time.Millisecond)
	require.ErrorIs(t, err, unix.ECONNRESET)
}

func TestFirstWriteAfterAResetFailsDespiteABufferedReply(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	expected := c.resetAfterReply(t)
	require.Eventually(t, func() bool {
		var state int // the first byte of struct tcp_info
		err := getRawConn(c.socket).Control(func(fd uintptr) { state, _ = unix.GetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_INFO) })
		return err == nil && uint8(state) == unix.BPF_TCP_CLOSE
	}, time.Minute, time.Millisecond, "the reset must arrive without a read or a write")
	_, err := c.socket.WriteString("a")
	require.ErrorIs(t, err, unix.ECONNRESET)
	reply, _ := io.ReadAll(c.socket)
	require.True(t, bytes.Equal(expected, reply), "received %d of %d bytes", len(reply), len(expected))
}

func TestBufferedReplyDoesNotKeepAClosedConnection(t *testing.T) {
	t.Parallel()
	c := openRelayedConnection(t)
	c.resetAfterReply(t)
	require.NoError(t, c.socket.Close())
	require.Eventually(t, func() bool { return len(c.network.openedForwarder.Load().slots) == 0 }, time.Minute, time.Millisecond)
}
