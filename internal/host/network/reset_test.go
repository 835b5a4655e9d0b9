package network

import (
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
