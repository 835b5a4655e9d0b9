package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// sendProbes returns the cause in the last of four refusals, by which a shard must have noticed a stall.
func sendProbes(t *testing.T, w *world, probingFunction string) wire.WaitCause {
	key := ledger.Key{Function: testFunction, InvocationID: "call-of-" + probingFunction}
	var reply *wire.InvocationState
	for range 4 {
		reply = nil
		w.findShard(key).getCurrentLeader().coordinator.Submit(
			&wire.SubmitRequest{Function: key.Function, InvocationId: key.InvocationID, CallDepth: 1, IsLookupOnly: true, ProbingFunction: probingFunction},
			&Caller{Key: key, EventHash: smallEvent, Reply: func(state *wire.InvocationState) { reply = state }})
		w.advanceTime(3 * decisionLimit)
		require.Equal(t, statusRefused, reply.GetStatus())
	}
	return reply.WaitCause
}

func TestProbeNamesTheWaitAtACapAndKeepsNoToken(t *testing.T) {
	for _, shardCount := range []int{1, 4} {
		w := newQuietWorld(t, worldConfig{shardCount: shardCount, hostCount: 1, slotCount: 1}, 1, time.Minute)
		for range 2 * shardCount {
			require.Equal(t, wire.WaitCause_WAIT_CAUSE_NONE, sendProbes(t, w, "shop"))
			require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
			require.Equal(t, wire.WaitCause_WAIT_CAUSE_SETTINGS, sendProbes(t, w, "shop"))
			w.hosts[0].isPaused = true
			require.Equal(t, wire.WaitCause_WAIT_CAUSE_STALLED_CAP, sendProbes(t, w, "shop"))
			w.hosts[0].isPaused = false
			w.advanceTime(time.Minute)
		}
	}
}

// No shard can tell whether the stalled holder waits for the sender of the probe, so the sender's rerun is not delayed.
func TestProbeOfARecursiveFunctionNamesTheStallAtItsOwnCap(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 1, time.Minute)
	version := buildVersion(testFunction, 2, 1)
	version.Config.AllowInvoke = []string{testFunction}
	w.deployVersion(version)
	w.advanceTime(decisionLimit)
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
	w.hosts[0].isPaused = true
	require.Equal(t, wire.WaitCause_WAIT_CAUSE_STALLED_CAP, sendProbes(t, w, "shop"))
	cause := sendProbes(t, w, testFunction)
	knownfailure.Expect(t, "an outage can use all attempts of a recursive function that waits at its own cap", func(t require.TestingT) {
		require.Equal(t, wire.WaitCause_WAIT_CAUSE_STALLED_CAP, cause)
	})
}

func deployCaller(w *world, function string, maxConcurrency uint32, callees ...string) {
	version := buildVersion(function, 2, maxConcurrency)
	version.Config.AllowInvoke = callees
	w.deployVersion(version)
	w.advanceTime(decisionLimit)
}

func TestProbeOfAnAcceptedCallEndsAWaitThatCanDeadlockAtACap(t *testing.T) {
	for _, test := range []struct {
		callback               string
		shopCap, storefrontCap uint32
		mayDeadlock            bool
	}{{"shop", 1, 0, true}, {"storefront", 0, 1, true}, {"storefront", 1, 0, true}, {"shop", 0, 1, false}, {"mail", 1, 1, false}} {
		w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Minute)
		deployCaller(w, "mail", 1)
		deployCaller(w, "storefront", test.storefrontCap, "shop")
		deployCaller(w, "shop", test.shopCap, testFunction)
		deployCaller(w, testFunction, 0, test.callback)
		key := ledger.Key{Function: testFunction, InvocationID: "accepted"}
		request := w.sendRequest(key, smallEvent, true)
		w.advanceTime(decisionLimit)
		var reply *wire.InvocationState
		w.findShard(key).getCurrentLeader().coordinator.Submit(
			&wire.SubmitRequest{Function: key.Function, InvocationId: key.InvocationID, CallDepth: 1, IsLookupOnly: true, ProbingFunction: "shop"},
			&Caller{Key: key, Reply: func(state *wire.InvocationState) { reply = state }})
		w.advanceTime(decisionLimit)
		require.Equal(t, test.mayDeadlock, reply.WaitCause == wire.WaitCause_WAIT_CAUSE_NONE, "%+v", test)
		require.Equal(t, statusAccepted, request.getLastReply().GetStatus())
	}
}

func TestProbeNamesTheWaitForASlotAndKeepsNoSlot(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 50, time.Minute)
	deployCaller(w, testFunction, 50, "mail")
	for range 2 {
		require.Equal(t, wire.WaitCause_WAIT_CAUSE_NONE, sendProbes(t, w, "shop"))
		require.Empty(t, w.hosts[0].reservations)
		require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
		require.Equal(t, wire.WaitCause_WAIT_CAUSE_SLOT, sendProbes(t, w, "shop"))
		w.advanceTime(time.Minute)
	}
	w.schedulerDelay = 2 * decisionLimit
	require.Equal(t, wire.WaitCause_WAIT_CAUSE_UNSPECIFIED, sendProbes(t, w, "shop"))
}
