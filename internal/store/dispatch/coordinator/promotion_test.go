package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// updateFunction deploys testFunction with the settings that change sets, and waits until every shard has them.
func (w *world) updateFunction(change func(*wire.FunctionConfig)) {
	version := buildVersion(testFunction, w.checker.deployedGenerations[testFunction]+1, 0)
	change(version.Config)
	w.deployVersion(version)
	w.advanceTime(decisionLimit)
}

// countErrors returns the number of requests with each saved function error. It fails if one has no result.
func (w *world) countErrors(requests []*simRequest) map[string]int {
	counts := map[string]int{}
	for _, request := range requests {
		result := w.checker.histories[request.key].result
		require.NotNil(w.t, result, request.key)
		counts[result.State.Result.FunctionError]++
	}
	return counts
}

func TestWaitingRequestRunsOnlyIfItsURLStillAdmitsIt(t *testing.T) {
	t.Parallel()
	const requestCount = 40
	const anonymous, authenticated = wire.CallerKind_CALLER_KIND_ANONYMOUS_URL, wire.CallerKind_CALLER_KIND_AUTHENTICATED_URL
	for name, test := range map[string]struct {
		clusterVersion uint32
		kind           wire.CallerKind
		url            *wire.FunctionURL
		expectedError  string
	}{
		"anonymous, closed":        {clusterversion.V8, anonymous, nil, CancelledError},
		"anonymous, private":       {clusterversion.V8, anonymous, &wire.FunctionURL{}, CancelledError},
		"anonymous, in an upgrade": {clusterversion.V7, anonymous, &wire.FunctionURL{}, CancelledError},
		"anonymous, public":        {clusterversion.V8, anonymous, &wire.FunctionURL{IsPublic: true}, ""},
		"authenticated, closed":    {clusterversion.V8, authenticated, nil, CancelledError},
		"authenticated, private":   {clusterversion.V8, authenticated, &wire.FunctionURL{}, ""},
		"API, closed":              {clusterversion.V8, wire.CallerKind_CALLER_KIND_UNSPECIFIED, nil, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
			setURL := func(url *wire.FunctionURL) {
				w.updateFunction(func(config *wire.FunctionConfig) {
					config.MaxConcurrency, config.QueueTimeoutMs, config.Url = 2, 60_000, url
				})
			}
			w.clusterVersion = test.clusterVersion
			setURL(&wire.FunctionURL{IsPublic: true})
			w.fillCap(10 * time.Second)
			w.fillCap(10 * time.Second)
			w.callerKind = test.kind
			requests := w.submitEvents(requestCount, smallEvent)
			w.advanceTime(time.Second)
			setURL(test.url)
			if w.advanceTime(time.Second); test.expectedError == "" { // A client that is not admitted does not wait for a permit.
				w.advanceTime(20 * time.Second)
			}
			require.Equal(t, map[string]int{test.expectedError: requestCount}, w.countErrors(requests))
		})
	}
}

func TestQueueDrainsWhileArrivalsAreRefusedForLackOfSpace(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
	resumeFunction := queueEventsDuringPause(w, 0, 30, time.Millisecond)
	w.arrivalShortage = "the disk is full"
	resumeFunction()
	w.advanceTime(10 * time.Second)
	require.Len(t, w.checker.promotions, 30)
	require.Equal(t, statusCounts{statusRefused: 1}, w.submitAndDecide(1, smallEvent))
}

func TestWaitingRetriesStopOnlyEvents(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
	w.updateFunction(func(config *wire.FunctionConfig) {
		config.MaxConcurrency, config.QueueTimeoutMs, config.AsyncRetryDelayMs = 2, 5000, 600_000
	})
	w.queueShare, w.asyncShare, w.failingFunction = 1, 1, testFunction
	w.submitEvents(maxDelayedCount+100, smallEvent)
	w.advanceTime(time.Minute)
	require.InDelta(t, maxDelayedCount, len(w.checker.promotions), 2*maxSelectedCount)
	w.queueShare, w.asyncShare, w.failingFunction = 0, 0, ""
	requests := w.submitEvents(100, smallEvent)
	w.advanceTime(10 * time.Second)
	require.Equal(t, map[string]int{"": len(requests)}, w.countErrors(requests))
}

// A shard's arrivals commit behind the errors that are in flight.
func TestErrorsOfBacklogsArePacedAndFewAtATime(t *testing.T) {
	t.Parallel()
	const functionCount, eventCount, endingInterval = 10, 200, time.Millisecond
	for cause, endBacklog := range map[string]func(*world, string){
		"cancellation": func(w *world, function string) { w.cancelQueue(&wire.CancelRequest{Function: function}) },
		"expiry": func(w *world, function string) {
			version := buildVersion(function, 2, 0)
			version.Config.MaxQueueAgeMs = 1
			(&simCatalog{world: w, version: version, isPaused: true, sequence: 1}).propagate(func() {})
		},
	} {
		t.Run(cause, func(t *testing.T) {
			w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
			var requests []*simRequest
			functions := listFunctionNames(functionCount)
			for _, function := range functions {
				(&simCatalog{world: w, version: buildVersion(function, 1, 0)}).setPaused(true)
				w.queueShare = 1
				for index := range eventCount {
					requests = append(requests, w.sendRequest(ledger.Key{Function: function, InvocationID: fmt.Sprint(index)}, smallEvent, false))
				}
			}
			w.advanceTime(time.Second)
			w.commitDelay, w.endingInterval = 20*time.Millisecond, endingInterval
			for _, function := range functions {
				endBacklog(w, function)
			}
			l := w.shards[0].getCurrentLeader()
			for range 100 {
				w.advanceTime(10 * time.Millisecond)
				require.LessOrEqual(t, len(l.uncommitted), functionCount+8)
			}
			w.commitDelay, w.endingInterval = 0, 10*endingInterval
			completedCount := l.coordinator.completedCount
			w.advanceTime(time.Second)
			require.InDelta(t, 100, l.coordinator.completedCount-completedCount, 2*functionCount+8)
			w.advanceTime(time.Minute)
			require.NotContains(t, w.countErrors(requests), "")
		})
	}
}

func TestRecordEndsIfItsCancellationPrecedesItsPromotionInTheLog(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
	w.queueShare, w.schedulerDelay = 1, 100*time.Millisecond
	requests := w.submitEvents(1, smallEvent)
	w.advanceTime(w.schedulerDelay / 2)
	w.commitDelay = w.schedulerDelay
	w.cancelQueue(&wire.CancelRequest{Function: testFunction})
	w.advanceTime(time.Second)
	require.Equal(t, map[string]int{CancelledError: 1}, w.countErrors(requests))
}

func TestEventWhoseReleaseIsRejectedLeavesRoomForArrivals(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []uint32{clusterversion.V7, clusterversion.V8} {
		w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 2}, 0, time.Millisecond)
		w.clusterVersion = clusterVersion
		w.fillCap(time.Second)
		w.fillCap(time.Minute)
		w.queueShare, w.faults.stalePlacement = 1, 1
		event := w.checker.histories[w.submitRoot(testFunction).key]
		require.NotEmpty(t, w.checker.promotions)
		w.faults.stalePlacement, w.keptSlotCount = 0, 1
		w.advanceTime(10 * time.Second)
		require.Empty(t, event.runs)
		w.queueShare = 0
		require.Equal(t, statusCounts{statusCompleted: 1}, w.submitAndDecide(1, smallEvent))
		w.advanceTime(time.Minute)
		require.Len(t, event.runs, 1)
	}
}

func listFunctionNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("worker-", index))
	}
	return names
}
