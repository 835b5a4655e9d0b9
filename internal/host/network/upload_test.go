package network

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// readThrottled reads 300 kB/s for throttleDuration, and then at full speed until the first error or the end of the stream.
func readThrottled(source io.Reader, throttleDuration time.Duration) (byteCount int64) {
	for deadline := time.Now().Add(throttleDuration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		chunkBytes, err := io.CopyN(io.Discard, source, 3000)
		byteCount += chunkBytes
		if err != nil {
			return byteCount
		}
	}
	remainingBytes, _ := io.Copy(io.Discard, source)
	return byteCount + remainingBytes
}

func TestUserTimeoutDoesNotEndAnUploadToAReadingServer(t *testing.T) {
	t.Parallel()
	const uploadBytes = 16 << 20
	c := openRelayedConnection(t)
	c.setUserTimeout(t, 2*time.Second)
	deadline := time.Now().Add(20 * time.Second)
	require.NoError(t, c.socket.SetWriteDeadline(deadline))
	require.NoError(t, c.server.SetReadDeadline(deadline))
	received := make(chan int64, 1)
	go func() { received <- readThrottled(c.server, 6*time.Second) }()
	_, writeErr := c.socket.Write(make([]byte, uploadBytes))
	require.NoError(t, c.socket.Close())
	if writeErr != nil {
		reset(c.server)
	}
	receivedBytes := <-received
	require.NoError(t, writeErr)
	require.EqualValues(t, uploadBytes, receivedBytes)
}
