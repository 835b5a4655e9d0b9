package exchange

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/wire"
)

// fetchInBulk returns the number of messages in which the chunks arrived.
func fetchInBulk(t *testing.T, address string, chunks chunktest.Set) (messageCount int) {
	client, messages, _ := startClient(t)
	for _, hash := range chunks.Hashes {
		require.True(t, client.GetPeer(address).Send(Query{Hash: hash, IsBulk: true}))
	}
	client.Flush()
	received := map[chunk.Hash][]byte{}
	for ; len(received) < len(chunks.Hashes); messageCount++ {
		for _, reply := range <-messages {
			received[chunk.Hash(reply.Hash)] = reply.Stored
		}
	}
	for index, hash := range chunks.Hashes {
		require.Equal(t, chunks.Stored[index], received[hash])
	}
	return messageCount
}

func TestBulkMessagesCarryManyChunks(t *testing.T) {
	chunks := chunktest.GenerateSet(1, 1000, 1000)
	require.Less(t, fetchInBulk(t, startServer(t, chunks).Address(), chunks), len(chunks.Hashes)/2)
}

func TestRepliesThatTrickleInShareAMessage(t *testing.T) {
	chunks := chunktest.GenerateSet(1, 2*minBatchCount, 100)
	synctest.Test(t, func(t *testing.T) {
		var requests []Request
		current := (&Server{Handle: func(handled []Request) { requests = handled }}).newServerConn(true)
		counts := make(chan int, len(chunks.Hashes))
		current.sendNext = func() { counts <- len(current.loadReplies(nil, maxBatchBytes)) }
		require.NoError(t, current.handleMessage(&wire.ChunkRequests{
			Requests: []*wire.ChunkRequest{{Version: make([]byte, chunk.HashSize), Hashes: chunk.JoinHashes(chunks.Hashes)}},
		}))
		for index := range minBatchCount + 2 {
			enqueueChunk(requests[index], chunks.Stored[index])
			time.Sleep(lingerDelay / (2 * minBatchCount))
		}
		require.Equal(t, minBatchCount, <-counts)
		require.Equal(t, 2, <-counts, "a reply waits for others at most for lingerDelay")
	})
}

func TestFillRepliesGoLastAndInTheirOwnMessage(t *testing.T) {
	chunks, version := chunktest.GenerateSet(1, 3, 100), make([]byte, chunk.HashSize)
	current, messages := (&Server{Handle: serveChunks(chunks)}).newServerConn(true), make(recorder, 2)
	current.sendNext = func() { messages <- current.loadReplies(nil, maxBatchBytes) }
	require.NoError(t, current.handleMessage(&wire.ChunkRequests{Requests: []*wire.ChunkRequest{
		{Version: version, Hashes: chunk.JoinHashes(chunks.Hashes[:2]), Fill: true}, {Version: version, Hashes: chunks.Hashes[2][:]},
	}}))
	require.Equal(t, chunks.Stored[2], (<-messages)[0].Stored)
	require.Len(t, <-messages, 2)
}

func TestFaultOvertakesItsBulkRequest(t *testing.T) {
	chunks := chunktest.GenerateSet(1, 1, 100)
	requests := make(chan Request, 2)
	server := startService(t, func(handled []Request) { requests <- handled[0] })
	client, messages, _ := startClient(t)
	peer := client.GetPeer(server.Address())
	peer.Send(Query{Hash: chunks.Hashes[0], IsBulk: true})
	client.Flush()
	bulk := <-requests

	peer.RepeatAsFault(chunks.Hashes[0])
	client.Flush()
	fault := <-requests
	require.Equal(t, []bool{true, false}, []bool{bulk.IsBulk, fault.IsBulk})
	enqueueChunk(fault, chunks.Stored[0])
	require.Equal(t, chunks.Stored[0], (<-messages)[0].Stored)
	require.Eventually(t, func() bool { return !bulk.IsPending() }, waitTimeout, time.Millisecond)
}
