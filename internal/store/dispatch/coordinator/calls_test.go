package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestNestedCallsQueueForTheSlotsOfAFullFleet(t *testing.T) {
	for _, offerShare := range []float64{0, 1} {
		w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Second)
		w.submitAndDecide(1, smallEvent)
		w.callDepth, w.offerShare = 1, offerShare
		require.Equal(t, statusCounts{statusAccepted: maxUnplacedCallCount}, w.submitAndDecide(maxUnplacedCallCount, smallEvent))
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

func TestCallOfACappedCallerHoldsNoTokenWithoutASlot(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Second)
	version := buildVersion(testFunction, 2, 4)
	version.Config.AllowInvoke = []string{"audit"}
	w.deployVersion(version)
	w.advanceTime(decisionLimit)
	w.callDepth = 1
	require.Equal(t, statusCounts{statusAccepted: 1, statusRefused: 2}, w.submitAndDecide(3, smallEvent))
}

func TestWaitAtACapThatAFaultKeepsFullIsThePlatforms(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 1, time.Second)
	w.callDepth = 1
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
	w.crashHost(0, time.Second, time.Minute)
	w.advanceTime(10 * time.Second)
	request := w.submitEvents(1, smallEvent)[0]
	w.advanceTime(decisionLimit)
	require.Equal(t, statusRefused, request.getLastReply().GetStatus())
	knownfailure.Expect(t, "A failed host can make callers of a capped function time out", func(t require.TestingT) {
		require.NotEqual(t, wire.WaitCause_WAIT_CAUSE_SETTINGS, request.getLastReply().WaitCause)
	})
}
