package transport_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

var chunkReply = &wire.ChunkReply{Stored: make([]byte, 5000)}

// BenchmarkExchange compares the ways to send a small request and receive a chunk.
func BenchmarkExchange(b *testing.B) {
	server, client := transporttest.NewEndpoint(b, "server"), transporttest.NewEndpoint(b, "client")
	server.RegisterFrames("reply", func(conn *transport.FrameConn) {
		for {
			if _, err := conn.Receive(&wire.ChunkRequests{}); err != nil || conn.Send(chunkReply) != nil {
				return
			}
		}
	})
	transporttest.Start(b, server.Serve)
	request := &wire.ChunkRequests{CancelledHashes: make([]byte, 64)}
	run := func(b *testing.B, send, receive func() error) {
		for b.Loop() {
			if send() != nil || receive() != nil {
				b.Fatal("the connection failed")
			}
		}
	}
	dial := func(b *testing.B) (send, receive func() error) {
		conn, err := client.DialFrames(b.Context(), server.Address(), "reply")
		require.NoError(b, err)
		context.AfterFunc(b.Context(), conn.Close)
		return func() error { return conn.Send(request) }, func() error { _, err := conn.Receive(&wire.ChunkReply{}); return err }
	}
	b.Run("frames read by the caller", func(b *testing.B) {
		send, receive := dial(b)
		run(b, send, receive)
	})
	b.Run("frames read by a goroutine", func(b *testing.B) {
		send, receive := dial(b)
		results := make(chan error, 1)
		go func() {
			for err := error(nil); err == nil; results <- err {
				err = receive()
			}
		}()
		run(b, send, func() error { return <-results })
	})
}
