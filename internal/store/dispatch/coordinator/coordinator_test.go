package coordinator

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	testFunction = "seat-hold"
	// decisionLimit is the promised time to accept or refuse.
	decisionLimit = 50 * time.Millisecond
)

// newQuietWorld returns a world without faults in which testFunction is deployed and runs for runTime.
func newQuietWorld(t *testing.T, config worldConfig, maxConcurrency uint32, runTime time.Duration) *world {
	config.maxAttempts = cmp.Or(config.maxAttempts, 3)
	w := newWorld(t, config, NewMetrics(nil))
	w.drawRunTime = func() time.Duration { return runTime }
	w.deployVersion(buildVersion(testFunction, 1, maxConcurrency))
	w.advanceTime(decisionLimit)
	t.Cleanup(func() {
		w.advanceTime(time.Hour)
		w.checker.checkQuiescence()
	})
	return w
}

func (w *world) submitEvents(count int, event []byte) (requests []*simRequest) {
	for range count {
		key := ledger.Key{Function: testFunction, InvocationID: fmt.Sprint(len(w.checker.requests))}
		requests = append(requests, w.sendRequest(key, event, true))
	}
	return requests
}

// submitAndDecide returns the number of requests with each status after decisionLimit.
func (w *world) submitAndDecide(count int, event []byte) map[wire.InvocationStatus]int {
	requests := w.submitEvents(count, event)
	w.advanceTime(decisionLimit)
	counts := map[wire.InvocationStatus]int{}
	for _, request := range requests {
		counts[request.getLastReply().GetStatus()]++
	}
	return counts
}

type statusCounts = map[wire.InvocationStatus]int

var smallEvent = []byte("{}")

func TestFullFleetRefusesNewIDsAndAnswersKnownOnes(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 1}, 0, time.Second)
	first := w.submitEvents(1, smallEvent)[0]
	w.advanceTime(decisionLimit)
	require.Equal(t, statusCounts{statusRefused: 10}, w.submitAndDecide(10, smallEvent))

	placeCount := w.placeCount
	retry, conflict := w.sendRequest(first.key, smallEvent, true), w.sendRequest(first.key, []byte("[]"), true)
	w.advanceTime(2 * time.Second)
	require.Equal(t, statusCompleted, retry.getLastReply().Status)
	require.Equal(t, statusEventMismatch, conflict.getLastReply().Status)
	require.Equal(t, placeCount, w.placeCount)
}

func TestSlowSchedulerDelaysStartsButNotDecisions(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 4, slotCount: 100}, 0, time.Second)
	w.schedulerDelay = 100 * time.Millisecond
	require.Equal(t, statusCounts{statusAccepted: maxUnplacedCount, statusRefused: 10}, w.submitAndDecide(maxUnplacedCount+10, smallEvent))
	w.advanceTime(200 * time.Millisecond)
	require.Equal(t, maxUnplacedCount+10, w.placeCount, "a late placement is used, not repeated")
}

// At its cap, a function's next invocation waits at the scheduler until a host has reported an idle sandbox.
func TestRefusalOfAnotherFunctionCausesNoRefusalWithinACap(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 1, 2*decisionLimit)
	w.deployVersion(buildVersion("other", 1, 0))
	w.advanceTime(decisionLimit)
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
	other := w.sendRequest(ledger.Key{Function: "other", InvocationID: "refused"}, smallEvent, true)
	w.advanceTime(4 * decisionLimit)
	require.Equal(t, statusRefused, other.getLastReply().GetStatus())
	w.schedulerDelay = decisionLimit
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
}

func TestLargeEventsAreBoundedAndLeaveRoomForSmallOnes(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 4, slotCount: 100}, 0, time.Second)
	w.schedulerDelay = 100 * time.Millisecond
	w.linkBitsPerSecond, w.commitDelay = 1e9, 10*time.Millisecond
	require.Equal(t, statusCounts{statusAccepted: 3, statusRefused: 97}, w.submitAndDecide(100, make([]byte, 1<<20)))
	require.Equal(t, statusCounts{statusAccepted: 200}, w.submitAndDecide(200, smallEvent))
}

func TestRerunsOutrankNewArrivalsAndDoNotPollEach(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 200}, 0, time.Minute)
	require.Equal(t, statusCounts{statusAccepted: 200}, w.submitAndDecide(200, smallEvent))
	w.crashHost(0, 0, 10*time.Second)
	w.advanceTime(time.Second)

	placeCount := w.placeCount
	require.Equal(t, statusCounts{statusRefused: 100}, w.submitAndDecide(100, smallEvent))
	w.advanceTime(8 * time.Second)
	require.Less(t, w.placeCount-placeCount, 120)
	w.advanceTime(1200 * time.Millisecond)
	require.Equal(t, 200, w.hosts[0].runningCount)
}

func TestNestedCallAsksForASlotWhileRerunsWait(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Minute)
	w.submitAndDecide(1, smallEvent)
	w.crashHost(0, 0, 10*time.Second)
	w.advanceTime(time.Second)

	placeCount := w.placeCount
	w.callDepth = 1
	w.submitAndDecide(20, smallEvent)
	require.GreaterOrEqual(t, w.placeCount-placeCount, 20)
}

func TestRerunReportsFirstStartAndSecondAttempt(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Second)
	request := w.submitEvents(1, smallEvent)[0]
	w.advanceTime(500 * time.Millisecond)
	w.crashHost(0, 0, 0)
	w.advanceTime(2 * time.Second)
	require.EqualValues(t, 2, request.getLastReply().GetResult().GetAttempt())
	require.Less(t, time.Duration(request.getLastReply().StartLatencyNs), decisionLimit)
}

func TestLastFailedAttemptIsSavedAsPlatformError(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Millisecond)
	w.faults.platformError = 1
	request := w.submitEvents(1, smallEvent)[0]
	w.advanceTime(time.Second)
	result := request.getLastReply().GetResult()
	require.Equal(t, api.ErrorAttemptsExhausted, result.GetFunctionError())
	require.Contains(t, string(result.Body), "chunk unavailable")
	require.Len(t, w.checker.histories[request.key].runs, 3)
}

func TestCrashingHostCannotTakeEveryAttemptWhileAnotherIsFull(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 2, slotCount: 1}, 0, time.Minute)
	requests := w.submitEvents(2, smallEvent)
	for range 10 {
		w.advanceTime(time.Second)
		w.crashHost(0, 0, 0)
	}
	w.advanceTime(3 * time.Minute)
	for _, request := range requests {
		require.Equal(t, statusCompleted, request.getLastReply().GetStatus())
		require.Empty(t, request.getLastReply().Result.FunctionError)
	}
}

// Each client sends its next invocation, usually to another shard, as soon as it has a result.
func TestClientsWithinCapAreNeverRefused(t *testing.T) {
	for _, maxConcurrency := range []int{1, 4, 100} {
		t.Run(fmt.Sprint(maxConcurrency), func(t *testing.T) {
			w := newQuietWorld(t, worldConfig{shardCount: 12, hostCount: 4, slotCount: 100}, uint32(maxConcurrency), 0)
			w.drawRunTime = func() time.Duration { return w.drawDelay(200 * time.Millisecond) }
			requests := w.submitEvents(maxConcurrency, smallEvent)
			for len(w.checker.requests) < 2000 {
				w.advanceTime(100 * time.Microsecond)
				for index, request := range requests {
					status := request.getLastReply().GetStatus()
					require.NotEqual(t, statusRefused, status, request.name)
					if status == statusCompleted {
						requests[index] = w.submitEvents(1, smallEvent)[0]
					}
				}
			}
		})
	}
}

func TestCapHoldsAcrossFailoverOfEveryShard(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 4, slotCount: 100}, 10, time.Second)
	require.Equal(t, statusCounts{statusAccepted: 10, statusRefused: 90}, w.submitAndDecide(100, smallEvent))
	for _, shard := range w.shards {
		shard.replaceLeader(0)
	}
	require.Equal(t, statusCounts{statusRefused: 100}, w.submitAndDecide(100, smallEvent))
	w.advanceTime(2 * time.Second)
	require.Equal(t, statusCounts{statusAccepted: 10, statusRefused: 90}, w.submitAndDecide(100, smallEvent))
}

func TestSlowCommitsAcceptNothingWithoutASlot(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 30}, 0, time.Second)
	w.schedulerDelay, w.commitDelay = 5*time.Millisecond, 32*time.Millisecond
	require.Equal(t, statusCounts{statusAccepted: 20}, w.submitAndDecide(20, smallEvent))
	require.Equal(t, statusCounts{statusAccepted: 10, statusRefused: 90}, w.submitAndDecide(100, smallEvent))
}

func TestNewLeaderFirstReleasesWhatItsPredecessorDidNot(t *testing.T) {
	const runningCount = 10 * adoptionBatchSize
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 2 * runningCount}, 0, time.Minute)
	require.Equal(t, statusCounts{statusAccepted: runningCount}, w.submitAndDecide(runningCount, smallEvent))
	last := w.submitEvents(1, smallEvent)[0]
	for w.checker.histories[last.key].record == nil {
		w.advanceTime(time.Microsecond)
	}
	w.shards[0].replaceLeader(0)
	w.advanceTime(adoptionInterval)
	require.Equal(t, runningCount+1, w.hosts[0].runningCount)
}

func TestOfferKeepsItsSlotForTheEvent(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 5}, 0, time.Second)
	w.offerShare = 1
	require.Equal(t, statusCounts{statusAccepted: 5, statusRefused: 15}, w.submitAndDecide(20, smallEvent))
	require.Equal(t, 20, w.placeCount)
}

// The first submit of a generated ID can arrive after its client has had a 503, and a result through another gateway.
func TestDelayedSubmitOfANewIDHidesNoResult(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Second)
	key := w.submitEvents(1, smallEvent)[0].key
	w.advanceTime(2 * time.Second)
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))

	w.schedulerDelay = 10 * time.Millisecond
	w.sendRequestWithNewID(key, smallEvent, false, true)
	w.advanceTime(w.schedulerDelay / 2)
	requests := []*simRequest{w.sendRequest(key, nil, false), w.sendRequest(key, smallEvent, false)}
	w.advanceTime(decisionLimit)
	for _, request := range requests {
		require.Equal(t, statusCompleted, request.getLastReply().GetStatus())
	}
}
