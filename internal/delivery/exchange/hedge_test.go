package exchange

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

func TestOnlyArrivingChunksPermitFurtherHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lateHashes := make(chan chunk.Hash, 4*maxHedgeCount)
		client := NewClient(ClientConfig{Congestion: new(Congestion), Listener: make(recorder), HandleLateness: func(_ *Peer, hashes []chunk.Hash) {
			for _, hash := range hashes {
				lateHashes <- hash
			}
		}})
		peer := queueFlow(client, Query{}, 0)
		for index := range 2 * maxHedgeCount {
			peer.Send(Query{Hash: chunk.Hash{byte(index), byte(index >> 8)}})
		}
		time.Sleep(100 * minHedgeDelays[faultClass])
		require.Len(t, lateHashes, maxHedgeCount)

		client.mu.Lock()
		client.observeChunksLocked(time.Now(), &openQuery{lane: &peer.fault, releaseTime: time.Now()}, 80)
		client.mu.Unlock()
		time.Sleep(100 * minHedgeDelays[faultClass])
		require.Len(t, lateHashes, maxHedgeCount+80*hedgeShare)
	})
}

func TestServerIsAvoidedOnlyAfterRepeatedLossesAndForLongerEachTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(ClientConfig{Congestion: new(Congestion), Listener: make(recorder)})
		peer := queueFlow(client, Query{}, 0)
		loseRace := func() bool {
			client.mu.Lock()
			query := peer.bulk.addLocked(Query{Priority: PriorityFill})
			query.releaseTime, query.wasConnected = time.Now(), true
			client.mu.Unlock()
			time.Sleep(time.Millisecond)
			return peer.RecordLostRace(chunk.Hash{})
		}
		for range toleratedStrikeCount {
			require.False(t, loseRace())
		}
		for _, duration := range []time.Duration{minAvoidDuration, avoidFactor * minAvoidDuration, maxAvoidDuration, maxAvoidDuration} {
			require.True(t, loseRace())
			lastTime := time.Now().Add(duration - 1)
			require.True(t, peer.IsAvoided(lastTime, true, PriorityBackground))
			require.False(t, peer.IsAvoided(lastTime, true, PriorityAwaited), "a server may be late only because it serves other requests first")
			time.Sleep(duration)
			require.False(t, peer.IsAvoided(time.Now(), true, PriorityFill))
		}
	})
}
