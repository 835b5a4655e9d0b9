package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// slotlessEventEnvironment keeps each event's request waiting for 250 ms and then refuses it, as a scheduler without room for events does.
type slotlessEventEnvironment struct {
	Environment
	hasRoom *bool
}

func (e slotlessEventEnvironment) Place(request *wire.PlaceRequest, done func(*wire.PlaceResponse)) {
	if *e.hasRoom || request.BacklogPosition.GetClass() != backlogEvent {
		e.Environment.Place(request, done)
		return
	}
	e.StartTimer(250*time.Millisecond, func() { done(&wire.PlaceResponse{}) })
}

func TestArrivalTakesThePermitOfAnEventWithoutASlot(t *testing.T) {
	const eventCount = 40
	for _, shardCount := range []int{1, 3, 12} {
		for _, maxConcurrency := range []uint32{1, 4} {
			w, hasRoom := newQuietWorld(t, worldConfig{shardCount: shardCount, hostCount: 1, slotCount: 8}, maxConcurrency, time.Millisecond), false
			for _, shard := range w.shards {
				c := shard.getCurrentLeader().coordinator
				c.env = slotlessEventEnvironment{c.env, &hasRoom}
			}
			w.queueShare = 1
			w.submitEvents(eventCount, smallEvent)
			w.advanceTime(time.Second)
			w.queueShare = 0
			for range 50 {
				require.Equal(t, statusCounts{statusCompleted: 1}, w.submitAndDecide(1, smallEvent), "%d shards, cap %d", shardCount, maxConcurrency)
				w.advanceTime(w.drawDelay(200 * time.Millisecond))
			}
			hasRoom = true
			w.advanceTime(5 * time.Second)
			require.Len(t, w.checker.promotions, eventCount)
		}
	}
}

func TestArrivalsLeaveADueRetryItsPermitWhileTheSchedulerIsSlow(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 1, 20*time.Millisecond)
	past := w.startFailingEvent()
	w.schedulerDelay = 2 * minProbeDelay
	w.floodUntil(func() bool { return w.now >= past.earliestStart+time.Second })
	require.Greater(t, len(past.runs), 1)
}
