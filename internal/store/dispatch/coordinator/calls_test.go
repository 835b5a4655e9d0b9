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
	require.NotEqual(t, wire.WaitCause_WAIT_CAUSE_SETTINGS, request.getLastReply().WaitCause)
}

func TestWaitAtACapIsTheCallersOnlyWhileItsHoldersRun(t *testing.T) {
	const shardCount = 4
	pause := func(host *simHost, isOn bool) { host.isPaused = isOn }
	stall := func(host *simHost, isOn bool) {
		if host.stalledSince = 0; isOn {
			host.stalledSince = host.world.now
		}
	}
	for name, test := range map[string]struct {
		setFault      func(host *simHost, isOn bool)
		allowInvoke   []string
		expectedCause wire.WaitCause
	}{
		"paused host":                        {pause, nil, wire.WaitCause_WAIT_CAUSE_STALLED_CAP},
		"stalled call of the holder":         {stall, []string{"audit"}, wire.WaitCause_WAIT_CAUSE_STALLED_CAP},
		"paused host of a recursive holder":  {pause, []string{testFunction}, wire.WaitCause_WAIT_CAUSE_STALLED_CAP},
		"stalled call of a recursive holder": {stall, []string{testFunction}, wire.WaitCause_WAIT_CAUSE_SETTINGS},
	} {
		t.Run(name, func(t *testing.T) {
			w := newQuietWorld(t, worldConfig{shardCount: shardCount, hostCount: 2, slotCount: 1}, 2, time.Minute)
			version := buildVersion(testFunction, 2, 2)
			version.Config.AllowInvoke = test.allowInvoke
			w.deployVersion(version)
			w.advanceTime(decisionLimit)
			w.callDepth = 1
			for range 2 {
				require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
			}
			// The calls go to every shard. The first skippedCount may be refused before a change is known.
			requireCause := func(skippedCount int, expected wire.WaitCause) {
				for index := range skippedCount + 4*shardCount {
					request := w.submitEvents(1, smallEvent)[0]
					w.advanceTime(3 * decisionLimit)
					require.Equal(t, statusRefused, request.getLastReply().GetStatus())
					if index >= skippedCount {
						require.Equal(t, expected, request.getLastReply().WaitCause, "call %d", index)
					}
				}
			}
			requireCause(0, wire.WaitCause_WAIT_CAUSE_SETTINGS)
			test.setFault(w.hosts[1], true)
			requireCause(2, test.expectedCause)
			test.setFault(w.hosts[1], false)
			requireCause(2, wire.WaitCause_WAIT_CAUSE_SETTINGS)
		})
	}
}
