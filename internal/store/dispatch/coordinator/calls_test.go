package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestNestedCallsQueueForTheSlotsOfAFullFleet(t *testing.T) {
	for _, offerShare := range []float64{0, 1} {
		w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Second)
		w.submitAndDecide(1, smallEvent)
		w.callDepth, w.offerShare = 1, offerShare
		require.Equal(t, statusCounts{statusAccepted: maxQueueLength}, w.submitAndDecide(maxQueueLength, smallEvent))
		require.Equal(t, statusCounts{statusRefused: 1}, w.submitAndDecide(1, smallEvent))
		w.shards[0].replaceLeader(0)
		require.Equal(t, statusCounts{statusRefused: 1}, w.submitAndDecide(1, smallEvent))
		w.callDepth = 0
		require.Equal(t, statusCounts{statusRefused: 1}, w.submitAndDecide(1, smallEvent))
	}
}

// The report of an ID's expired use names the same assignment, and may name the same host.
func TestReportOfAnotherUseOfTheIDIsIgnored(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Second)
	request := w.submitEvents(1, smallEvent)[0]
	w.advanceTime(decisionLimit)
	record, coordinator := w.checker.histories[request.key].record, w.shards[0].getCurrentLeader().coordinator
	isAcknowledged := false
	coordinator.Complete(&wire.CompleteRequest{
		Run: coordinator.buildRunID(record), HostEpoch: record.Slot.HostEpoch, ReservationId: record.Slot.ReservationId - 1,
		Result: &wire.Result{Body: []byte("expired")},
	}, func() { isAcknowledged = true })
	w.advanceTime(2 * time.Second)
	require.True(t, isAcknowledged)
	require.Equal(t, "assignment 1", string(request.getLastReply().GetResult().GetBody()))
}
