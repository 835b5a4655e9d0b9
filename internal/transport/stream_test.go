package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// streamPair is a client whose streams to a server arrive in streams, and the batches that the server receives.
type streamPair struct {
	client  *transport.Endpoint
	streams chan *transport.Stream
	batches chan *wire.FaultSample
}

func startStreamPair(t *testing.T, options transport.StreamOptions) *streamPair {
	server := transporttest.NewEndpoint(t, "server")
	p := &streamPair{client: transporttest.NewEndpoint(t, "client"), streams: make(chan *transport.Stream, 8), batches: make(chan *wire.FaultSample, 1<<16)}
	server.RegisterStream("test", options, func(stream *transport.Stream) {
		_ = transport.ReceiveBatches(stream, func(batch *wire.FaultSample) { p.batches <- batch })
	})
	transporttest.Start(t, server.Serve)
	transporttest.Start(t, func(ctx context.Context) error {
		p.client.KeepStream(ctx, server.Address(), "test", options, func(stream *transport.Stream) {
			p.streams <- stream
			_ = transport.ReceiveBatches(stream, func(*wire.Empty) {})
		})
		return nil
	})
	return p
}

func buildItem(value uint32) *wire.FaultSample { return &wire.FaultSample{Nodes: []uint32{value}} }

func TestStreamMergesWhatWaitsAndRefusesBeyondItsBound(t *testing.T) {
	p := startStreamPair(t, transport.StreamOptions{MaxPendingBytes: 1000})
	stream := <-p.streams
	p.client.SetIsolated(true)
	var expected, actual []uint32
	for value := uint32(0); stream.Send(buildItem(value)); value++ {
		expected = append(expected, value)
	}
	require.Less(t, len(expected), 1000)

	p.client.SetIsolated(false)
	batchCount := 0
	for ; len(actual) < len(expected); batchCount++ {
		actual = append(actual, (<-p.batches).Nodes...)
	}
	require.Equal(t, expected, actual)
	require.LessOrEqual(t, batchCount, 2)
}

func TestLosslessStreamEndsAtItsBound(t *testing.T) {
	p := startStreamPair(t, transport.StreamOptions{MaxPendingBytes: 1000, IsLossless: true})
	stream := <-p.streams
	p.client.SetIsolated(true)
	defer p.client.SetIsolated(false)
	for stream.Send(buildItem(1)) {
	}
	require.Error(t, stream.Context().Err())
}

func TestDeferredMessageWaitsForTheNextOneOrItsLimit(t *testing.T) {
	p := startStreamPair(t, transport.StreamOptions{MaxDeferral: time.Hour})
	stream := <-p.streams
	stream.SendDeferred(buildItem(1))
	stream.Send(buildItem(2))
	require.Equal(t, []uint32{1, 2}, (<-p.batches).Nodes)

	p = startStreamPair(t, transport.StreamOptions{MaxDeferral: time.Millisecond})
	(<-p.streams).SendDeferred(buildItem(3))
	require.Equal(t, []uint32{3}, (<-p.batches).Nodes)
}

func TestEndedStreamRefusesAndIsReplaced(t *testing.T) {
	p := startStreamPair(t, transport.StreamOptions{})
	first := <-p.streams
	require.False(t, first.Send(&wire.RunID{Function: "\xff"}))
	first.Close()
	require.False(t, first.Send(buildItem(1)))

	second, isCollected := <-p.streams, false
	second.SetCollector(func() {
		if !isCollected {
			isCollected = second.Send(buildItem(2))
		}
	})
	second.Flush()
	require.Equal(t, []uint32{2}, (<-p.batches).Nodes)
}

func TestStreamSplitsWhatExceedsAFrame(t *testing.T) {
	const messageCount, itemCount = 5, 3 << 20
	p := startStreamPair(t, transport.StreamOptions{MaxPendingBytes: 64 << 20, MaxDeferral: time.Hour})
	stream := <-p.streams
	for index := range uint32(messageCount) {
		require.True(t, stream.SendDeferred(&wire.FaultSample{Nodes: []uint32{index}, PageIndexes: make([]uint32, itemCount)}))
	}
	stream.Flush()
	var actual []uint32
	for len(actual) < messageCount {
		actual = append(actual, (<-p.batches).Nodes...)
	}
	require.Equal(t, []uint32{0, 1, 2, 3, 4}, actual)
}
