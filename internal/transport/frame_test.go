package transport_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

// dialEcho connects to a server that waits for delay before it reads each frame and before it returns it.
func dialEcho(t *testing.T, delay time.Duration, options ...transporttest.Option) (*transport.FrameConn, *transport.Endpoint) {
	server := transporttest.NewEndpoint(t, "server")
	server.RegisterFrames("echo", func(conn *transport.FrameConn) {
		for {
			var message wrapperspb.BytesValue
			time.Sleep(delay)
			if _, err := conn.Receive(&message); err != nil {
				return
			}
			time.Sleep(delay)
			_ = conn.Send(&message) // The next Receive fails too.
		}
	})
	transporttest.Start(t, server.Serve)
	conn, err := transporttest.NewEndpoint(t, "client", options...).DialFrames(t.Context(), server.Address(), "echo")
	require.NoError(t, err)
	return conn, server
}

func exchangeFrame(t *testing.T, conn *transport.FrameConn, byteCount int, readDelay time.Duration) transport.RoundTrip {
	sent, received := wrapperspb.Bytes(bytes.Repeat([]byte{byte(byteCount)}, byteCount)), &wrapperspb.BytesValue{}
	require.NoError(t, conn.Send(sent))
	time.Sleep(readDelay)
	roundTrip, err := conn.Receive(received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent.Value, received.Value))
	return roundTrip
}

func TestFramesOfAnySizeArriveUntilTheEndpointCloses(t *testing.T) {
	conn, server := dialEcho(t, 0)
	for _, byteCount := range []int{0, 1, 16 << 10, 1<<20 + 1, 2} {
		exchangeFrame(t, conn, byteCount, 0)
	}
	server.Close()
	_, err := conn.Receive(&wrapperspb.BytesValue{})
	require.Error(t, err)
}

func TestOversizedFrameEndsTheConnection(t *testing.T) {
	conn, _ := dialEcho(t, 0)
	_ = conn.Send(wrapperspb.Bytes(make([]byte, 9<<20))) // fails if the server closes first
	_, err := conn.Receive(&wrapperspb.BytesValue{})
	require.Error(t, err)
}

func TestRoundTripExcludesLateReadsAndAnswers(t *testing.T) {
	const delay = 50 * time.Millisecond
	conn, _ := dialEcho(t, delay)
	var roundTrip transport.RoundTrip
	for range 5 {
		roundTrip = exchangeFrame(t, conn, 1, 3*delay)
	}
	require.False(t, roundTrip.SendTime.IsZero())
	require.Less(t, roundTrip.Base, delay/2)
}

func TestRoundTripIncludesTheQueueOfALink(t *testing.T) {
	conn, _ := dialEcho(t, 0, transporttest.WithLinkRate(4e6))
	exchangeFrame(t, conn, 1, 0)
	// The link passes 64 kB at once, and the rest in 270 ms.
	require.Greater(t, exchangeFrame(t, conn, 200e3, 0).QueueDelay+exchangeFrame(t, conn, 60e3, 0).QueueDelay, 20*time.Millisecond)
}
