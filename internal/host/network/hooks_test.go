package network

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBeforeWriteDecidesWhetherBytesLeaveTheHost(t *testing.T) {
	received := make(chan string, 1)
	server := startServer(t, func(conn *net.TCPConn) {
		request, _ := io.ReadAll(conn)
		received <- string(request)
		_, _ = conn.Write(request)
	})
	private := openNetwork(t, openPool(t), server.String())

	private.SetBeforeWrite(func(string, int, time.Duration) error { return errors.New("not committed") })
	_, err := exchange(t, private, server, "dropped")
	require.ErrorIs(t, err, unix.ECONNRESET)
	assert.Empty(t, <-received)

	hookCalls := make(chan int, 3)
	private.SetBeforeWrite(func(destination string, byteCount int, _ time.Duration) error {
		assert.Equal(t, server.String(), destination)
		hookCalls <- byteCount
		return nil
	})
	reply, err := exchange(t, private, server, "forwarded")
	require.NoError(t, err)
	assert.Equal(t, "forwarded", reply)
	assert.Len(t, hookCalls, 2, "the connection and the request count, and neither the reply nor the end of the stream is a write")
	assert.Equal(t, []int{0, len("forwarded")}, []int{<-hookCalls, <-hookCalls})
}
