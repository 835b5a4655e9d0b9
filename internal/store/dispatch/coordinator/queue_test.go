package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

func (w *world) submitRoot(function string) *simRequest {
	request := w.sendRequest(ledger.Key{Function: function, InvocationID: fmt.Sprint(len(w.checker.requests))}, smallEvent, true)
	w.advanceTime(decisionLimit)
	return request
}

// submitCall sends a named call of testFunction, which must be accepted.
func (w *world) submitCall(callDepth uint32, isAsync bool) *history {
	request := w.newRequest(ledger.Key{Function: testFunction, InvocationID: fmt.Sprint(len(w.checker.requests))}, smallEvent)
	request.call = &wire.SubmitRequest{CallDepth: callDepth, IsAsync: isAsync}
	w.deliverRequest(request, false, false)
	w.advanceTime(decisionLimit)
	require.Equal(w.t, statusAccepted, request.getLastReply().GetStatus())
	return w.checker.histories[request.key]
}

func (w *world) countRecords(state wire.RecordState) (count int) {
	for _, shard := range w.shards {
		for _, record := range shard.committed.ledger.ListRecords() {
			if record.State == state {
				count++
			}
		}
	}
	return count
}

// fillCap starts an invocation of testFunction that runs for duration.
func (w *world) fillCap(duration time.Duration) {
	drawRunTime := w.drawRunTime
	w.drawRunTime = func() time.Duration { return duration }
	w.submitCall(15, false)
	w.drawRunTime = drawRunTime
}

func TestQueuedCallsStartInOrderAcrossShardsAndLeaders(t *testing.T) {
	for seed := range uint64(5) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 6, hostCount: 1, slotCount: 4}, 1, 100*time.Millisecond)
		w.fillCap(5 * time.Second)
		var events, calls []*history
		for range 20 {
			events, calls = append(events, w.submitCall(1, true)), append(calls, w.submitCall(uint32(1+w.random.IntN(3)), false))
		}
		for _, shard := range w.shards {
			shard.replaceLeader(0)
		}
		expected := append(calls, events...)
		for index, past := range expected {
			require.Zero(t, w.floodUntil(func() bool { return len(past.runs) > 0 }), "seed %d: an arrival precedes call %d", seed, index)
			for _, later := range expected[index+1:] {
				require.Zero(t, len(later.runs), "seed %d: call %d was overtaken", seed, index)
			}
		}
	}
}

func TestUncontendedCallNeedsTwoCommits(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 2, time.Millisecond)
	for range 10 {
		require.Equal(t, "assignment 1", string(w.submitCall(1, false).result.State.Result.Body))
	}
}

func TestArrivalIsAcceptedAsSoonAsTheQueueIsEmpty(t *testing.T) {
	for seed := range uint64(20) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 2, hostCount: 1, slotCount: 4}, 1, 20*time.Millisecond)
		for range 4 {
			w.fillCap(4 * decisionLimit)
			for past := w.submitCall(1, false); past.result == nil; {
				w.advanceTime(5 * time.Millisecond)
			}
			require.Equal(t, statusCounts{statusCompleted: 1}, w.submitAndDecide(1, smallEvent), "seed %d", seed)
		}
	}
}

// The scheduler keeps the last slots for deeper calls.
func TestCappedCallersWithoutSlotsLeaveTheirPermitsToADeeperCall(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
	w.deployHandlers(map[string]*simHandler{testFunction: buildCaller(2, listCalls("audit", 1)).limitDepth(0)})
	w.minPlacedDepth = 2
	for range 12 {
		w.submitCall(1, false)
	}
	deeper := w.submitCall(2, false)
	w.advanceTime(time.Second)
	require.NotNil(t, deeper.result)
	w.minPlacedDepth = 0
}

// The callers give up after 0.3 s, and reach their call only after 2 s. Every function can call the other.
func TestCallersAtAStalledCapRunTwiceWhateverTheCallGraph(t *testing.T) {
	for _, callerCap := range []uint32{0, 8} {
		w := newQuietWorld(t, worldConfig{shardCount: 2, hostCount: 1, slotCount: 10, maxAttempts: 1}, 1, 2*time.Second)
		w.deployHandlers(map[string]*simHandler{
			"shop":       buildCaller(callerCap, listCalls(testFunction, 1)).setTimer(false),
			testFunction: buildCaller(1, listCalls("shop", 1), listCalls(testFunction, 1)).limitDepth(0),
		})
		w.fillCap(2 * time.Minute)
		var orders []*simRequest
		for range 8 {
			orders = append(orders, w.submitRoot("shop"))
		}
		w.advanceTime(time.Minute)
		require.Equal(t, len(orders), w.countRecords(wire.RecordState_RECORD_STATE_SUSPENDED))
		require.Equal(t, 1, w.hosts[0].runningCount)
		w.shards[0].replaceLeader(0)
		w.drainCalls()
		for _, order := range orders {
			past := w.checker.histories[order.key]
			require.Empty(t, past.result.State.Result.FunctionError)
			require.Len(t, past.runs, 2)
		}
	}
}

// The only permit of a recursive function is on a host that has stalled, while the leaders keep changing.
func TestOutageUsesNoAttemptOfARecursiveFunctionAtItsOwnCap(t *testing.T) {
	for _, shardCount := range []int{1, 3} {
		w := newQuietWorld(t, worldConfig{shardCount: shardCount, hostCount: 1, slotCount: 4, maxAttempts: 1}, 0, time.Millisecond)
		steps := slices.Repeat([][]simCall{listCalls(testFunction, 1)}, 3)
		w.deployHandlers(map[string]*simHandler{testFunction: buildCaller(2, steps...).limitDepth(1).setTimer(false)})
		w.fillCap(time.Hour)
		w.drawRunTime = func() time.Duration { return time.Second }
		order := w.checker.histories[w.submitRoot(testFunction).key]
		for range 100 {
			w.advanceTime(400 * time.Millisecond)
			w.shards[w.random.IntN(shardCount)].replaceLeader(0)
		}
		require.NotNil(t, order.result)
		require.Empty(t, order.result.State.Result.FunctionError)
		require.Len(t, order.runs, len(steps)+1)
	}
}

func TestSuspendedEventCallersCauseTheRefusalOfTheirRoots(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 100}, 1, time.Millisecond)
	w.deployHandlers(map[string]*simHandler{
		"shop": buildCaller(0, listEvents("mail", 1)), "mail": buildCaller(0, listCalls(testFunction, 1)).setTimer(false),
		testFunction: buildCaller(1), "search": buildCaller(0),
	})
	w.fillCap(time.Minute)
	var reply *wire.InvocationState
	for range 3 * longQueueLength {
		reply = w.submitRoot("shop").getLastReply()
	}
	require.Equal(t, longQueueLength, w.countRecords(wire.RecordState_RECORD_STATE_SUSPENDED))
	require.Contains(t, reply.RefusalReason, "function mail are queued")
	require.Equal(t, statusCompleted, w.submitRoot("search").getLastReply().GetStatus())
	w.drainCalls()
	require.Equal(t, statusCompleted, w.submitRoot("shop").getLastReply().GetStatus())
}

func TestCallerStaysSuspendedWhileItsCallLacksSpace(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
	w.deployHandlers(map[string]*simHandler{"shop": buildCaller(0, listEvents(testFunction, 1)).setTimer(false)})
	w.spaceShortages = map[string]string{testFunction: "the disk is full"}
	order := w.checker.histories[w.submitRoot("shop").key]
	w.advanceTime(time.Hour)
	require.Len(t, order.runs, 1)
	w.spaceShortages = nil
	w.drainCalls()
	require.Empty(t, order.result.State.Result.FunctionError)
}

func TestDeadlockSavesOneTimeout(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
	w.deployHandlers(listCallScenarios()["mutual joins"].handlers)
	id := w.submitRoot("d").key.InvocationID
	require.Less(t, w.drainCalls(), 2*simBlockLimit)
	for function, expected := range map[string]string{"a": "", "b": "", "c": timeoutError, "d": ""} {
		require.Equal(t, expected, w.checker.histories[ledger.Key{Function: function, InvocationID: id}].result.State.Result.FunctionError, function)
	}
}

func TestResultCancelsOnlyItsUnnamedSynchronousCalls(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 1, time.Millisecond)
	calls := []simCall{{function: testFunction}, {function: testFunction, isAsync: true}, {function: testFunction, name: "named"}}
	w.deployHandlers(map[string]*simHandler{"shop": buildCaller(0, calls).setTimer(true)})
	w.fillCap(2 * time.Second)
	id := w.submitRoot("shop").key.InvocationID
	w.advanceTime(time.Second)
	for _, shard := range w.shards {
		shard.replaceLeader(0)
	}
	w.drainCalls()
	for callID, expected := range map[string]string{id + "/shop.0.0": CancelledError, id + "/shop.0.1": "", "named": ""} {
		require.Equal(t, expected, w.checker.histories[ledger.Key{Function: testFunction, InvocationID: callID}].result.State.Result.FunctionError, callID)
	}
}
