package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// sendLookups sends requests about testFunction at one time, and returns their answers.
func sendLookups(w *world, requests ...*wire.SubmitRequest) []*wire.InvocationState {
	replies := make([]*wire.InvocationState, len(requests))
	for index, request := range requests {
		request.Function, request.CallDepth, request.IsLookupOnly = testFunction, 1, true
		key := ledger.Key{Function: testFunction, InvocationID: request.InvocationId}
		w.findShard(key).getCurrentLeader().coordinator.Submit(request,
			&Caller{Key: key, EventHash: smallEvent, Reply: func(state *wire.InvocationState) { replies[index] = state }})
	}
	w.advanceTime(decisionLimit)
	return replies
}

// reserveTokens returns the calls, of 12, whose reruns may begin.
func reserveTokens(w *world, idPrefix string) (keys []ledger.Key) {
	var probes []*wire.SubmitRequest
	for index := range 12 {
		probes = append(probes, &wire.SubmitRequest{InvocationId: fmt.Sprint(idPrefix, index), ProbingFunction: "shop", ReservesToken: true})
	}
	for index, reply := range sendLookups(w, probes...) {
		if reply.WaitCause == wire.WaitCause_WAIT_CAUSE_NONE {
			keys = append(keys, ledger.Key{Function: testFunction, InvocationID: probes[index].InvocationId})
		}
	}
	return keys
}

func TestOneFreeTokenEndsTheWaitOfOneCaller(t *testing.T) {
	for _, shardCount := range []int{1, 4} {
		w := newQuietWorld(t, worldConfig{shardCount: shardCount, hostCount: 1, slotCount: 4}, 1, time.Minute)
		w.callDepth = 1
		keys := reserveTokens(w, "first-")
		require.Len(t, keys, 1)
		require.Empty(t, reserveTokens(w, "second-"))

		other := w.submitEvents(1, smallEvent)[0]
		w.advanceTime(decisionLimit)
		require.Equal(t, wire.WaitCause_WAIT_CAUSE_STALLED_CAP, other.getLastReply().WaitCause, "the wait for an idle token is the platform's")

		call := w.sendRequest(keys[0], smallEvent, true)
		w.advanceTime(2 * tokenReservationTimeout)
		require.Equal(t, statusAccepted, call.getLastReply().GetStatus())
		require.Equal(t, statusCounts{statusRefused: 1}, w.submitAndDecide(1, smallEvent))
		w.advanceTime(time.Minute)
		require.Len(t, reserveTokens(w, "third-"), 1)
	}
}

func TestUnusedTokenReservationExpires(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 1, slotCount: 4}, 1, time.Minute)
	require.Len(t, reserveTokens(w, "call-"), 1)
	w.advanceTime(tokenReservationTimeout)
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
}

func TestRepeatedCallGetsATokenBeforeReservations(t *testing.T) {
	for _, shardCount := range []int{1, 4} {
		w := newQuietWorld(t, worldConfig{shardCount: shardCount, hostCount: 1, slotCount: 4}, 1, time.Minute)
		w.callDepth = 1
		require.Len(t, reserveTokens(w, "first-"), 1)
		acceptedCount := 0
		for range tokenReservationTimeout / decisionLimit {
			acceptedCount += w.submitAndDecide(1, smallEvent)[statusAccepted]
			require.Empty(t, reserveTokens(w, "second-"))
		}
		require.Equal(t, 1, acceptedCount)
	}
}

func TestDelayedRerunsCauseTheRefusalOfArrivals(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4 * maxDelayCount}, 0, time.Minute)
	requests := w.submitEvents(maxDelayCount, smallEvent)
	w.advanceTime(decisionLimit)
	reportDelays := func(count int, assignment uint32) {
		for _, request := range requests[:count] {
			sendLookups(w, &wire.SubmitRequest{InvocationId: request.key.InvocationID, RerunDelay: &wire.RerunDelay{Assignment: assignment}})
		}
	}
	reportDelays(maxDelayCount, 2)
	reportDelays(maxDelayCount-1, 1)
	reportDelays(maxDelayCount-1, 1)
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
	reportDelays(maxDelayCount, 1)
	require.Equal(t, statusCounts{statusRefused: 1}, w.submitAndDecide(1, smallEvent))
	w.callDepth = 1
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
	w.callDepth = 0
	w.advanceTime(time.Minute)
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
}

func TestCallbackWaitsAtAStalledCapUnlessItsSenderHoldsAToken(t *testing.T) {
	for paymentCap, expected := range []wire.WaitCause{wire.WaitCause_WAIT_CAUSE_STALLED_CAP, wire.WaitCause_WAIT_CAUSE_NONE} {
		w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 1, slotCount: 2}, 1, time.Minute)
		deployCaller(w, "payment", uint32(paymentCap), testFunction)
		deployCaller(w, testFunction, 1, "payment")
		require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
		require.Equal(t, wire.WaitCause_WAIT_CAUSE_NONE, sendProbes(t, w, "payment"), "a running holder may wait for the sender")
		w.hosts[0].isPaused = true
		require.Equal(t, expected, sendProbes(t, w, "payment"))
	}
}

// The callees of a fan-out must leave their slots to those that have not started.
func TestCallbackWaitsForASlot(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 2, time.Minute)
	deployCaller(w, "payment", 0, testFunction)
	deployCaller(w, testFunction, 2, "payment")
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
	require.Equal(t, wire.WaitCause_WAIT_CAUSE_SLOT, sendProbes(t, w, "payment"))
}

func TestStateNamesOnlyACyclicDelay(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Minute)
	deployCaller(w, "payment", 0, testFunction)
	key := w.submitEvents(1, smallEvent)[0].key
	w.advanceTime(decisionLimit)
	for callee, expected := range map[string]string{"payment": "payment", "export": "", "": ""} {
		sendLookups(w, &wire.SubmitRequest{InvocationId: key.InvocationID, RerunDelay: &wire.RerunDelay{Assignment: 1, Function: callee}})
		read := w.sendRequest(key, nil, false)
		w.advanceTime(decisionLimit)
		require.Equal(t, expected, read.getLastReply().CyclicDelay.GetFunction())
	}
}

func TestDelayedRerunsCauseTheRefusalOfEventCalls(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4 * maxDelayCount}, 0, time.Minute)
	w.callDepth, w.asyncShare = 1, 1
	var reply *wire.InvocationState
	for index := range 2 * maxDelayCount {
		request := w.submitEvents(1, smallEvent)[0]
		w.advanceTime(decisionLimit)
		reply = request.getLastReply()
		require.True(t, index >= maxDelayCount || reply.GetStatus() == statusAccepted)
		sendLookups(w, &wire.SubmitRequest{InvocationId: request.key.InvocationID, RerunDelay: &wire.RerunDelay{Assignment: 1}})
	}
	knownfailure.Expect(t, "Event calls add delayed reruns without a limit", func(t require.TestingT) {
		require.Equal(t, statusRefused, reply.GetStatus())
	})
}

func TestRerunThatCallsLateGetsItsReservedToken(t *testing.T) {
	const callDelay = 2 * time.Second
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4}, 1, time.Minute)
	w.callDepth = 1
	keys := reserveTokens(w, "first-")
	require.Len(t, keys, 1)
	w.advanceTime(callDelay)
	for _, key := range reserveTokens(w, "second-") {
		w.sendRequest(key, smallEvent, true)
	}
	call := w.sendRequest(keys[0], smallEvent, true)
	w.advanceTime(decisionLimit)
	require.NotNil(t, call.getLastReply())
	knownfailure.Expect(t, "a delayed rerun that calls late loses its token to another one", func(t require.TestingT) {
		require.Equal(t, statusAccepted, call.getLastReply().GetStatus())
	})
}
