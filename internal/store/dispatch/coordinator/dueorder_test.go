package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// queueEventsDuringPause queues eventCount events at intervals of up to maxInterval, and returns the function that resumes them.
func queueEventsDuringPause(w *world, maxConcurrency uint32, eventCount int, maxInterval time.Duration) (resumeFunction func()) {
	catalog := &simCatalog{world: w, version: buildVersion(testFunction, 2, maxConcurrency), sequence: 1, isPaused: true}
	catalog.propagate(func() {})
	w.advanceTime(time.Second)
	w.queueShare = 1
	for index := range eventCount {
		w.sendRequest(ledger.Key{Function: testFunction, InvocationID: fmt.Sprint(index)}, smallEvent, false)
		w.advanceTime(w.drawDelay(maxInterval))
	}
	w.advanceTime(time.Second)
	return func() {
		catalog.isPaused = false
		catalog.propagate(func() {})
	}
}

func measureOvertaking(dueTimes []time.Duration) (longest time.Duration) {
	for index, due := range dueTimes {
		longest = max(longest, slices.Max(dueTimes[:index+1])-due)
	}
	return longest
}

func TestResumedBacklogStartsInDueOrderAcrossShards(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		maxConcurrency, runTime := []uint32{1, 1, 3, 0}[seed%4], []time.Duration{0, 50 * time.Millisecond, 400 * time.Millisecond}[seed%3]
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 12, hostCount: 1, slotCount: 4, headLength: 4}, maxConcurrency, runTime)
		queueEventsDuringPause(w, maxConcurrency, 60, 400*time.Millisecond)()
		w.advanceTime(time.Minute)
		require.Len(t, w.checker.promotions, 60, "seed %d", seed)
		allowed := maxOvertaking
		if maxConcurrency == 1 {
			allowed = 0
		}
		require.LessOrEqual(t, measureOvertaking(w.checker.promotions), allowed, "seed %d, max concurrency %d", seed, maxConcurrency)
	}
}

func TestDueOrderSurvivesChangesOfLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 4, hostCount: 1, slotCount: 4, headLength: 4}, 1, 50*time.Millisecond)
		queueEventsDuringPause(w, 1, 60, 100*time.Millisecond)()
		for range 8 {
			w.advanceTime(300*time.Millisecond + w.drawDelay(300*time.Millisecond))
			w.shards[w.random.IntN(len(w.shards))].replaceLeader(w.drawDelay(100 * time.Millisecond))
		}
		w.advanceTime(time.Minute)
		require.Len(t, w.checker.promotions, 60, "seed %d", seed)
		require.Zero(t, measureOvertaking(w.checker.promotions), "seed %d", seed)
	}
}

var shardStops = map[string]func(*simShard) (restoreShard func()){
	"no leader": func(shard *simShard) func() {
		shard.getCurrentLeader().isStopped = true
		return func() { shard.replaceLeader(0) }
	},
	"waiting retries": func(shard *simShard) func() {
		queue := shard.getCurrentLeader().coordinator.getQueue(testFunction)
		queue.delayedCount += maxDelayedCount
		return func() { queue.delayedCount -= maxDelayedCount }
	},
	"no link": func(shard *simShard) func() {
		shard.world.unreachableShard = shard.id
		return func() { shard.world.unreachableShard = 0 }
	},
}

// findShardWithoutCap returns one that does not own the cap of testFunction.
func (w *world) findShardWithoutCap() *simShard {
	return w.shards[int(w.findShard(ledger.Key{Function: testFunction}).id)%len(w.shards)]
}

func TestShardThatCannotStartEventsDelaysOnlyItsOwn(t *testing.T) {
	t.Parallel()
	for cause, stopShard := range shardStops {
		for _, maxConcurrency := range []uint32{0, 2} {
			w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 1, slotCount: 4}, maxConcurrency, 10*time.Millisecond)
			resumeFunction, otherCount := queueEventsDuringPause(w, maxConcurrency, 60, 400*time.Millisecond), 0
			shard := w.findShardWithoutCap()
			for key := range w.checker.histories {
				if w.findShard(key) != shard {
					otherCount++
				}
			}
			restoreShard := stopShard(shard)
			resumeFunction()
			w.advanceTime(10 * time.Second)
			expectedCount := otherCount
			if cause == "no link" { // The shard itself reaches the others.
				expectedCount = 60
			}
			require.Len(t, w.checker.promotions, expectedCount, "%s, max concurrency %d", cause, maxConcurrency)
			restoreShard()
			w.advanceTime(time.Minute)
			require.Len(t, w.checker.promotions, 60, "%s, max concurrency %d", cause, maxConcurrency)
		}
	}
}

func TestSerialQueueWaitsForAShardThatCannotStartEvents(t *testing.T) {
	t.Parallel()
	for cause, stopShard := range shardStops {
		t.Run(cause, func(t *testing.T) {
			w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 1, slotCount: 4}, 1, 10*time.Millisecond)
			resumeFunction := queueEventsDuringPause(w, 1, 60, 400*time.Millisecond)
			restoreShard := stopShard(w.findShardWithoutCap())
			resumeFunction()
			w.advanceTime(10 * time.Second)
			restoreShard()
			w.advanceTime(10 * time.Second)
			require.Len(t, w.checker.promotions, 60)
			require.Zero(t, measureOvertaking(w.checker.promotions))
		})
	}
}

// Each event gives up its permit without having ended: it is suspended, or its host is lost during a pause.
func TestSerialQueueStartsNoEventBeforeTheLastHasEnded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 4, hostCount: 1, slotCount: 4, maxAttempts: 100}, 1, 100*time.Millisecond)
		w.deployHandlers(map[string]*simHandler{testFunction: buildCaller(1, listCalls("stock", 1)).setTimer(false), "stock": buildCaller(0)})
		w.runTimes = map[string]time.Duration{"stock": time.Second}
		catalog := &simCatalog{world: w, version: w.shards[0].committed.ledger.GetVersion(testFunction)}
		w.queueShare = 1
		var events []*history
		for range 12 {
			events = append(events, w.checker.histories[w.submitRoot(testFunction).key])
		}
		for range 6 {
			w.advanceTime(w.drawDelay(3 * time.Second))
			catalog.setPaused(true)
			w.crashHost(0, 0, 0)
			w.advanceTime(time.Second)
			w.shards[w.random.IntN(len(w.shards))].replaceLeader(w.drawDelay(100 * time.Millisecond))
			catalog.setPaused(false)
		}
		w.advanceTime(time.Minute)
		for index, event := range events[1:] {
			require.GreaterOrEqual(t, time.Duration(event.record.PromotionUnixNs), events[index].completionTime, "seed %d, event %d", seed, index+1)
		}
	}
}

func TestSerialEventThatAwaitsALaterOneSavesTheTimeoutOfADeadlock(t *testing.T) {
	t.Parallel()
	laterEvent := simCall{function: testFunction, name: "1"}
	// The callees' keys are below and above that of the event, which decides who ends any other deadlock.
	for _, call := range []simCall{laterEvent, {function: "a"}, {function: "z"}} {
		for seed := range uint64(4) {
			w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 4, hostCount: 1, slotCount: 4}, 1, time.Millisecond)
			serial := buildCaller(1, []simCall{call})
			serial.listSteps = func(release *wire.ReleaseRequest) [][]simCall {
				return map[string][][]simCall{"0": {{call}}}[release.Run.InvocationId]
			}
			w.deployHandlers(map[string]*simHandler{testFunction: serial, "a": buildCaller(0, []simCall{laterEvent}), "z": buildCaller(0, []simCall{laterEvent})})
			catalog := &simCatalog{world: w, version: w.shards[0].committed.ledger.GetVersion(testFunction)}
			catalog.setPaused(true)
			w.queueShare = 1
			var events []*history
			for range 3 {
				events = append(events, w.checker.histories[w.submitRoot(testFunction).key])
			}
			catalog.setPaused(false)
			require.Less(t, w.drainCalls(), 3*simBlockLimit, "call of %s, seed %d", call.function, seed)
			for index, expected := range []string{timeoutError, "", ""} {
				require.Equal(t, expected, events[index].result.State.Result.FunctionError, "call of %s, seed %d, event %d", call.function, seed, index)
			}
		}
	}
}

// newWorldWithBacklogs has testFunction with a cap of 2, and functionCount others whose events have waited for 10 s behind runs of an hour.
func newWorldWithBacklogs(t *testing.T, config worldConfig, functionCount int, maxConcurrency uint32) *world {
	const eventCount = 12
	config.hostCount, config.maxAttempts = 1, 3
	w := newWorld(t, config, NewMetrics(nil))
	w.drawRunTime = func() time.Duration { return time.Hour }
	w.deployVersion(buildVersion(testFunction, 1, 2))
	w.queueShare = 1
	for _, function := range listFunctionNames(functionCount) {
		w.deployVersion(buildVersion(function, 1, maxConcurrency))
		w.advanceTime(10 * time.Millisecond)
		for index := range eventCount {
			w.sendRequest(ledger.Key{Function: function, InvocationID: fmt.Sprint(index)}, smallEvent, false)
			w.advanceTime(time.Millisecond)
		}
	}
	w.advanceTime(10 * time.Second)
	return w
}

func TestSimulatedBacklogUsesItsCapBesideManyWaitingFunctions(t *testing.T) {
	t.Parallel()
	const eventCount, runTime = 100, 50 * time.Millisecond
	const minTime = eventCount * runTime / 2
	for seed := range uint64(8) {
		shardCount, interval := []int{4, 12}[seed%2], []time.Duration{0, 10 * time.Millisecond}[seed/2%2]
		t.Run(fmt.Sprintf("seed %d, %d shards, interval %s", seed, shardCount, interval), func(t *testing.T) {
			t.Parallel()
			w := newWorldWithBacklogs(t, worldConfig{seed: seed, shardCount: shardCount, slotCount: 1000}, 200, 2)
			w.runTimes = map[string]time.Duration{testFunction: runTime}
			var requests []*simRequest
			for range eventCount {
				requests = append(requests, w.submitEvents(1, smallEvent)...)
				w.advanceTime(interval)
			}
			w.advanceTime(minTime*3/2 - eventCount*interval)
			require.Equal(t, map[string]int{"": eventCount}, w.countErrors(requests))
		})
	}
}

func TestWorkForWaitingBacklogsDoesNotGrowWithTheFunctions(t *testing.T) {
	t.Parallel()
	const functionCount, shardCount, measuredTime = 200, 4, 10 * time.Second
	for name, test := range map[string]struct {
		maxConcurrency uint32
		slotCount      int
	}{"watermarks": {1, 1000}, "permits": {2, 1000}, "slots": {0, 10}, "permits and slots": {2, 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorldWithBacklogs(t, worldConfig{shardCount: shardCount, slotCount: test.slotCount}, functionCount, test.maxConcurrency)
			callCount, stepCount := w.callCount, w.eventCount
			w.advanceTime(measuredTime)
			maxCallCount := 2 * shardCount * int(measuredTime/pollSpacing)
			t.Log(w.callCount - callCount)
			require.Less(t, w.callCount-callCount, maxCallCount)
			require.Less(t, w.eventCount-stepCount, 6*maxCallCount)

			// A function whose events are short does not wait for the polls of all the others.
			if test.slotCount > functionCount {
				w.runTimes = map[string]time.Duration{testFunction: 50 * time.Millisecond}
				requests := w.submitEvents(100, smallEvent)
				w.advanceTime(5 * time.Second)
				require.Equal(t, map[string]int{"": len(requests)}, w.countErrors(requests))
			}
		})
	}
}

func TestEventIsLateAfterATenthOfItsMaxAge(t *testing.T) {
	t.Parallel()
	const eventCount, lateAge = 8, api.DefaultMaxQueueAge / 10
	for pauseTime, expectedCount := range map[time.Duration]int{lateAge - time.Minute: 0, lateAge + time.Minute: eventCount} {
		w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 2 * eventCount}, 0, 10*time.Millisecond)
		resumeFunction := queueEventsDuringPause(w, 0, eventCount, time.Millisecond)
		w.advanceTime(pauseTime)
		resumeFunction()
		w.advanceTime(10 * time.Second)
		require.Len(t, w.checker.promotions, eventCount)
		require.Equal(t, expectedCount, w.lateStartCount, "after a pause of %s", pauseTime)
	}
}

// The cancelled event is the only one of its shard.
func TestEventThatWasCancelledDuringAPauseDelaysNoOtherShard(t *testing.T) {
	t.Parallel()
	for _, maxConcurrency := range []uint32{0, 1} {
		w := newQuietWorld(t, worldConfig{seed: 1, shardCount: 4, hostCount: 1, slotCount: 4, headLength: 4}, maxConcurrency, 0)
		resumeFunction, cancelled := queueEventsDuringPause(w, maxConcurrency, 1, time.Millisecond), ledger.Key{Function: testFunction, InvocationID: "0"}
		w.cancelQueue(&wire.CancelRequest{Function: testFunction, InvocationId: cancelled.InvocationID})
		laterCount := 0
		for index := range 8 {
			if key := (ledger.Key{Function: testFunction, InvocationID: fmt.Sprint("later-", index)}); w.findShard(key) != w.findShard(cancelled) {
				w.sendRequest(key, smallEvent, false)
				laterCount++
			}
		}
		w.advanceTime(time.Second)
		resumeFunction()
		w.advanceTime(3 * time.Second)
		require.Positive(t, laterCount)
		require.Len(t, w.checker.promotions, laterCount, "max concurrency %d", maxConcurrency)
	}
}
