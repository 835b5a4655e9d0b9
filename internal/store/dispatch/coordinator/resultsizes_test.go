package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestWaitingInvocationsTakeNoSpaceUntilTheyStart(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 20}, 0, 10*time.Millisecond)
	w.resultPadding = make([]byte, wire.SmallPayloadBytes)
	require.Equal(t, statusCounts{statusCompleted: 2}, w.submitAndDecide(2, smallEvent))
	c := w.shards[0].getCurrentLeader().coordinator

	w.queueShare, w.asyncShare, w.failingFunction = 1, 1, testFunction
	requests := w.submitEvents(10, smallEvent)
	w.advanceTime(simRetryDelay / 2)
	w.spaceShortages = map[string]string{testFunction: "the quota is used up"}
	w.advanceTime(10 * simRetryDelay)
	require.Equal(t, len(requests), c.getQueue(testFunction).delayedCount)
	require.Empty(t, c.EstimateResultBytes())
	for _, request := range requests {
		require.Len(t, w.checker.getHistory(request.key).runs, 1)
	}

	w.spaceShortages, w.asyncShare, w.failingFunction = nil, 0, ""
	w.drawRunTime = func() time.Duration { return time.Minute }
	w.advanceTime(5 * time.Second)
	require.InEpsilon(t, len(requests)*wire.SmallPayloadBytes, c.EstimateResultBytes()[testFunction], 0.01)
}
