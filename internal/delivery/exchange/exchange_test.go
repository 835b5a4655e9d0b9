package exchange

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const waitTimeout = 60 * time.Second

// startServer serves the stored bytes of chunks under their hashes, and leaves other requests open.
func startServer(t *testing.T, chunks chunktest.Set) *transport.Endpoint {
	return startService(t, serveChunks(chunks))
}

func serveChunks(chunks chunktest.Set) func([]Request) {
	storedByHash := map[chunk.Hash][]byte{}
	for index, hash := range chunks.Hashes {
		storedByHash[hash] = chunks.Stored[index]
	}
	return func(requests []Request) {
		for _, request := range requests {
			if stored, found := storedByHash[request.Hash]; found {
				enqueueChunk(request, stored)
			}
		}
	}
}

func enqueueChunk(request Request, stored []byte) {
	request.Enqueue(func(context.Context, []byte) *wire.ChunkReply {
		return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_OK, Stored: stored}
	})
}

func startService(t *testing.T, handle func([]Request)) *transport.Endpoint {
	endpoint := transporttest.NewEndpoint(t, "server")
	(&Server{Handle: handle}).Register(endpoint, HostService)
	transporttest.Start(t, endpoint.Serve)
	return endpoint
}

func TestMalformedRequestEndsTheConnection(t *testing.T) {
	server := startServer(t, chunktest.Set{})
	conn, err := transporttest.NewEndpoint(t, "reader").DialFrames(t.Context(), server.Address(), HostService.GetLaneName(false))
	require.NoError(t, err)
	require.NoError(t, conn.Send(&wire.ChunkRequests{CancelledHashes: []byte("short")}))
	_, err = conn.Receive(&wire.ChunkReplies{})
	require.Error(t, err)
}

// recorder is a Listener that queues the replies of each message.
type recorder chan []*wire.ChunkReply

func (r recorder) HandleReplies(_ *Peer, replies []*wire.ChunkReply) { r <- replies }
func (r recorder) HandleSilence(*Peer, []chunk.Hash)                 {}

func startClient(t *testing.T) (*Client, recorder, prometheus.Counter) {
	messages, hashFailures := make(recorder, 4096), RegisterHashFailures(nil)
	client := NewClient(ClientConfig{
		Endpoint: transporttest.NewEndpoint(t, "reader"), Service: HostService, Listener: messages,
		MinProbeTimeout: 10 * time.Millisecond, Congestion: new(Congestion), HashFailures: hashFailures,
	})
	t.Cleanup(client.Close)
	return client, messages, hashFailures
}

func TestCorruptReplyBecomesAMiss(t *testing.T) {
	chunks := chunktest.GenerateSet(1, 2, 100)
	server := startServer(t, chunktest.Set{Hashes: chunks.Hashes[:1], Stored: chunks.Stored[1:]})
	client, messages, hashFailures := startClient(t)
	require.True(t, client.GetPeer(server.Address()).Send(Query{Hash: chunks.Hashes[0]}))
	client.Flush()
	require.Equal(t, wire.ChunkStatus_CHUNK_STATUS_MISS, (<-messages)[0].Status)
	require.EqualValues(t, 1, testutil.ToFloat64(hashFailures))
}

func TestHealthFollowsTheServer(t *testing.T) {
	server := startServer(t, chunktest.Set{})
	client, messages, _ := startClient(t)
	peer := client.GetPeer(server.Address())
	waitForHealth := func(expected Health) {
		require.Eventually(t, func() bool {
			actual, _ := peer.GetHealth()
			return actual == expected
		}, waitTimeout, time.Millisecond)
	}
	require.True(t, peer.Send(Query{}))
	client.Flush()
	server.SetIsolated(true)
	waitForHealth(Silent)
	server.SetIsolated(false)
	waitForHealth(Healthy)
	require.Zero(t, client.RemoveUnusedPeers())

	server.Close()
	require.Equal(t, wire.ChunkStatus_CHUNK_STATUS_UNAVAILABLE, (<-messages)[0].Status)
	require.False(t, peer.Send(Query{}))
	require.Equal(t, 1, client.RemoveUnusedPeers())
}

func TestTimeoutFollowsCongestion(t *testing.T) {
	const minimum = 8 * time.Millisecond
	var congestion Congestion
	now := time.Now()
	congestion.observeSilence(now)
	require.Equal(t, minimum, congestion.getTimeout(now, minimum), "one silent server is no sign of congestion")
	congestion.observeRoundTrip(now, time.Minute)
	require.Equal(t, roundTripFactor*sampleAllowance, congestion.getTimeout(now, minimum), "one late answer has a bounded effect")
	for range 5 {
		congestion.observeRoundTrip(now, 200*time.Millisecond)
	}
	require.Equal(t, 600*time.Millisecond, congestion.getTimeout(now, minimum))
	require.Equal(t, minimum, congestion.getTimeout(now.Add(time.Minute), minimum))
}
