package exchange

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestRepliesGoByPriorityAndARepeatedRequestReplacesTheFirst(t *testing.T) {
	chunks, version := chunktest.GenerateSet(1, 3, 100), make([]byte, chunk.HashSize)
	current, messages := (&Server{Handle: serveChunks(chunks)}).newServerConn(true), make(recorder, 4)
	current.sendNext = func() { messages <- current.loadReplies(nil, maxBatchBytes) }
	require.NoError(t, current.handleMessage(&wire.ChunkRequests{Requests: []*wire.ChunkRequest{
		{Version: version, Hashes: chunk.JoinHashes([]chunk.Hash{chunks.Hashes[0], chunks.Hashes[2]}), Fill: true, Background: true},
		{Version: version, Hashes: chunks.Hashes[1][:], Fill: true},
		{Version: version, Hashes: chunks.Hashes[0][:]},
	}}))
	for _, expected := range chunks.Stored {
		replies := <-messages
		require.Len(t, replies, 1)
		require.Equal(t, expected, replies[0].Stored)
	}
}

func TestMessageWaitsForNoReaderOfALaterPriority(t *testing.T) {
	w := sendWindow{window: window{limitBytes: minWindowBytes, roundTrip: time.Hour}} // No reservation expires.
	var priorities [priorityCount]atomicPriority
	for priority := range priorityCount {
		priorities[priority].store(priority)
	}
	background := w.acquire(&priorities[PriorityBackground])
	w.commit(background, minWindowBytes, false)
	queued := make(chan *sendReservation, 1)
	w.waiters = append(w.waiters, sendWaiter{&priorities[PriorityBackground], queued})
	defer func() { w.timer.Stop() }()
	for _, priority := range []Priority{PriorityFill, PriorityAwaited} {
		w.commit(w.acquire(&priorities[priority]), minWindowBytes, false)
	}
	require.Empty(t, queued)
}

func TestPromotedRequestLeavesTheQueueOfItsFirstPriority(t *testing.T) {
	client := NewClient(ClientConfig{Congestion: new(Congestion), Listener: make(recorder)})
	peer, last := queueFlow(client, Query{Flow: 1, Priority: PriorityBackground}, 256), chunk.Hash{255}
	isReleased := func() bool {
		client.mu.Lock()
		defer client.mu.Unlock()
		client.window.roundTrip = time.Hour
		client.window.releaseBatches(time.Now())
		return peer.bulk.queries[last].isReleased
	}
	require.False(t, isReleased())
	peer.Promote(last, PriorityFill, 2)
	require.True(t, isReleased())
}
