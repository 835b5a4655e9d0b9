package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

const floodInterval = time.Millisecond

// floodUntil submits arrivals, and returns how many were accepted before isDone.
func (w *world) floodUntil(isDone func() bool) (acceptedCount int) {
	var requests []*simRequest
	for deadline := w.now + 10*time.Second; !isDone(); w.advanceTime(floodInterval) {
		require.Less(w.t, w.now, deadline)
		requests = append(requests, w.submitEvents(2, smallEvent)...)
	}
	for _, request := range requests {
		if w.checker.histories[request.key].record != nil {
			acceptedCount++
		}
	}
	return acceptedCount
}

// startFailingEvent returns the history of an asynchronous invocation whose first retry is not yet due.
func (w *world) startFailingEvent() *history {
	for {
		w.asyncShare = 1
		past := w.checker.histories[w.submitEvents(1, smallEvent)[0].key]
		w.advanceTime(simRetryDelay / 2)
		if w.asyncShare = 0; past.isWaiting {
			return past
		}
	}
}

func TestDueRetryGetsTheNextPermitOfAnyShard(t *testing.T) {
	for seed := range uint64(10) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 4, hostCount: 1, slotCount: 10}, 1, 100*time.Millisecond)
		past := w.startFailingEvent()
		w.floodUntil(func() bool { return w.now > past.earliestStart+decisionLimit })
		require.Zero(t, w.floodUntil(func() bool { return !past.isWaiting }), "seed %d", seed)
	}
}

func TestRepeatedCallGetsTheNextPermitOfAnyShard(t *testing.T) {
	for seed := range uint64(10) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 4, hostCount: 1, slotCount: 10}, 1, time.Second)
		w.floodUntil(func() bool { return w.now > 4*decisionLimit })
		key, nextTry := ledger.Key{Function: testFunction, InvocationID: fmt.Sprint("call-", seed)}, w.now
		require.Zero(t, w.floodUntil(func() bool {
			if w.now >= nextTry {
				w.callDepth, nextTry = 1, w.now+2*baseRetryAfterMs*time.Millisecond
				w.sendRequest(key, smallEvent, true)
				w.advanceTime(floodInterval)
				w.callDepth = 0
			}
			return len(w.checker.histories[key].runs) > 0
		}), "seed %d", seed)
	}
}

func TestWaitingRetryFollowsTheRemovalOfItsCap(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 10}, 1, time.Millisecond)
	past := w.startFailingEvent()
	w.drawRunTime = func() time.Duration { return time.Minute }
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
	w.advanceTime(time.Second)
	require.True(t, past.isWaiting)
	w.checker.unfinishedCounts[getCappedFunction(past.record)]-- // the checker counts a retry against the cap of its acceptance
	w.deployVersion(buildVersion(testFunction, 2, 0))
	w.advanceTime(decisionLimit)
	require.False(t, past.isWaiting)
	w.checker.unfinishedCounts[getCappedFunction(past.record)]++
}

func TestNewLeaderDeclaresInvocationsFromBeforeTheCap(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 100}, 0, time.Second)
	w.submitAndDecide(20, smallEvent)
	countUncapped := func() *wire.PermitHolding {
		return w.shards[0].getCurrentLeader().coordinator.CountUncappedInvocations(testFunction)
	}
	require.Nil(t, countUncapped())
	w.deployVersion(buildVersion(testFunction, 2, 5))
	w.advanceTime(decisionLimit)
	for range 2 {
		require.EqualValues(t, 20, countUncapped().GetCount())
		require.Equal(t, statusCounts{statusRefused: 5}, w.submitAndDecide(5, smallEvent))
		w.shards[0].replaceLeader(0)
	}
	w.advanceTime(time.Second)
	require.Equal(t, statusCounts{statusAccepted: 5, statusRefused: 5}, w.submitAndDecide(10, smallEvent))
	require.Nil(t, countUncapped())
}

func TestArrivalIsRefusedOnlyIfTheCapIsReached(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 1, slotCount: 100}, 10, time.Minute)
	w.commitDelay = decisionLimit
	requests := w.submitEvents(8, smallEvent)
	w.advanceTime(4 * decisionLimit)
	for _, request := range requests {
		require.Equal(t, statusAccepted, request.getLastReply().GetStatus())
	}
	w.commitDelay = 0
	require.Equal(t, statusCounts{statusAccepted: 2}, w.submitAndDecide(2, smallEvent))
	w.advanceTime(2 * capVerdictLifetime)
	w.commitDelay = decisionLimit
	requests = w.submitEvents(8, smallEvent)
	w.advanceTime(4 * decisionLimit)
	for _, request := range requests {
		require.Equal(t, causeConcurrency.reason, request.getLastReply().GetRefusalReason())
	}
}

// findRefusalWithinCap returns the first refusal that maxConcurrency sequential clients get, or nil. Nearly every call moves a permit.
func findRefusalWithinCap(t *testing.T, maxConcurrency int, commitDelay time.Duration) *wire.InvocationState {
	w := newQuietWorld(t, worldConfig{shardCount: 12, hostCount: 4, slotCount: 100}, uint32(maxConcurrency), 0)
	w.drawRunTime, w.commitDelay = func() time.Duration { return w.drawDelay(20 * time.Millisecond) }, commitDelay
	for requests := w.submitEvents(maxConcurrency, smallEvent); len(w.checker.requests) < 400; w.advanceTime(100 * time.Microsecond) {
		for index, request := range requests {
			if reply := request.getLastReply(); reply.GetStatus() == statusRefused {
				return reply
			} else if reply.GetStatus() == statusCompleted {
				requests[index] = w.submitEvents(1, smallEvent)[0]
			}
		}
	}
	return nil
}

func TestClientsWithinCapAreNotRefusedWhileCommitsAreSlow(t *testing.T) {
	for _, maxConcurrency := range []int{1, 4, 20} {
		for _, commitDelay := range []time.Duration{5 * time.Millisecond, decisionLimit / 3, 2 * decisionLimit} {
			require.Nil(t, findRefusalWithinCap(t, maxConcurrency, commitDelay), "cap %d, commits of %v", maxConcurrency, commitDelay)
		}
	}
}

func TestNewLeaderCountsARetryFromBeforeTheCap(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 10}, 0, time.Millisecond)
	past := w.startFailingEvent()
	w.drawRunTime = func() time.Duration { return time.Minute }
	w.deployVersion(buildVersion(testFunction, 2, 1))
	w.advanceTime(time.Second)
	require.False(t, past.isWaiting)
	w.shards[0].replaceLeader(0)
	require.Equal(t, statusCounts{statusRefused: 1}, w.submitAndDecide(1, smallEvent))
}

func TestArrivalsBeyondTheWaitersOfALargeCapAreRefusedAsOverload(t *testing.T) {
	const excessCount = 10
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1000}, 1000, time.Second)
	w.commitDelay = decisionLimit
	requests := w.submitEvents(maxPermitWaiterCount+excessCount, smallEvent)
	w.advanceTime(5 * decisionLimit)
	countsByReason := map[string]int{}
	for _, request := range requests {
		countsByReason[request.getLastReply().RefusalReason]++
	}
	require.Equal(t, map[string]int{"": maxPermitWaiterCount, causePermitQueue.reason: excessCount}, countsByReason)
}
