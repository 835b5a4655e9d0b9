package receipt

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnswerIsUnreadIfItsClientClosesWhileAPausedHostHoldsTheRest(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	r := New(conn, func(syscall.Conn) (int, error) {
		_, err := io.ReadFull(client, make([]byte, bufferBytes))
		assert.NoError(t, err)
		time.Sleep(2 * maxCheckGap) // the pause
		client.Close()
		assert.Eventually(t, func() bool { return IsClosed(conn) }, time.Minute, time.Millisecond)
		return 0, nil
	})
	r.SetClient("Botocore/1.40.0", true)
	_, _ = r.Write(make([]byte, 20_000))
	require.True(t, r.IsUnread())
}
