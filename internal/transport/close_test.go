package transport_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

func TestCloseDoesNotWaitForAnUnfinishedHandshake(t *testing.T) {
	server, stop := startServer(t, "server")
	silent, err := net.Dial("tcp", server.Address())
	require.NoError(t, err)
	defer silent.Close()
	// Connections are accepted in order.
	_, err = getName(t.Context(), transporttest.NewEndpoint(t, "caller"), server.Address())
	require.NoError(t, err)

	stopped := make(chan struct{})
	go func() { stop(); close(stopped) }()
	select {
	case <-stopped:
	case <-time.After(time.Minute): // gRPC gives up a handshake after 2 minutes.
		require.Fail(t, "Serve waits for the silent connection")
	}
}
