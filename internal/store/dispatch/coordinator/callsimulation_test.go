package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

// callScenario is an application. Clients invoke each of roots with rootCount IDs.
type callScenario struct {
	handlers  map[string]*simHandler
	roots     []string
	rootCount int
	// expectedError is the only function error that may be saved without a fault, and some seed must save it.
	expectedError string
}

func buildCaller(maxConcurrency uint32, steps ...[]simCall) *simHandler {
	handler := &simHandler{maxConcurrency: maxConcurrency, listSteps: func(*wire.ReleaseRequest) [][]simCall { return steps }}
	for _, call := range slices.Concat(steps...) {
		if !slices.Contains(handler.callees, call.function) {
			handler.callees = append(handler.callees, call.function)
		}
	}
	return handler
}

// limitDepth makes the invocations at maxDepth call nothing.
func (h *simHandler) limitDepth(maxDepth uint32) *simHandler {
	listSteps := h.listSteps
	h.listSteps = func(release *wire.ReleaseRequest) [][]simCall {
		if release.CallDepth >= maxDepth {
			return nil
		}
		return listSteps(release)
	}
	return h
}

// joinByID names the calls of function by the caller's own ID.
func (h *simHandler) joinByID(function string) *simHandler {
	step := h.listSteps(nil)[0]
	h.listSteps = func(release *wire.ReleaseRequest) [][]simCall {
		named := slices.Clone(step)
		named[slices.IndexFunc(named, func(call simCall) bool { return call.function == function })].name = release.Run.InvocationId
		return [][]simCall{named}
	}
	return h
}

func (h *simHandler) setTimer(hasFallback bool) *simHandler {
	h.stepTimeout, h.hasFallback = 300*time.Millisecond, hasFallback
	return h
}

func listCalls(function string, count int) []simCall {
	return slices.Repeat([]simCall{{function: function}}, count)
}

func listEvents(function string, count int) []simCall {
	return slices.Repeat([]simCall{{function: function, isAsync: true}}, count)
}

func listCallScenarios() map[string]callScenario {
	type handlers = map[string]*simHandler
	race := buildCaller(0, []simCall{{function: "b"}, {function: "slow"}}).joinByID("b")
	race.needsOneAnswer = true
	return map[string]callScenario{
		"chain at a cap": {handlers: handlers{"a": buildCaller(0, listCalls("b", 1), listCalls("b", 2)), "b": buildCaller(2)}, rootCount: 60},
		"own timers":     {handlers: handlers{"a": buildCaller(0, listCalls("b", 2), listCalls("b", 1)).setTimer(false), "b": buildCaller(1)}, rootCount: 60},
		"fallbacks": {
			handlers:  handlers{"a": buildCaller(0, listCalls("b", 3)).setTimer(true), "b": buildCaller(1)},
			rootCount: 60, expectedError: CancelledError,
		},
		"capped cycle":       {handlers: handlers{"a": buildCaller(1, listCalls("b", 1)).limitDepth(4), "b": buildCaller(1, listCalls("a", 1))}},
		"callback":           {handlers: handlers{"a": buildCaller(2, listCalls("b", 2)).limitDepth(2), "b": buildCaller(0, listCalls("a", 1)).setTimer(false)}},
		"capped recursion":   {handlers: handlers{"a": buildCaller(3, listCalls("a", 2)).limitDepth(3)}},
		"uncapped recursion": {handlers: handlers{"a": buildCaller(0, listCalls("a", 2)).limitDepth(4)}},
		"cap above slots":    {handlers: handlers{"a": buildCaller(40, listCalls("a", 3)).limitDepth(3)}},
		"opposite chains": {
			handlers: handlers{"a": buildCaller(2, listCalls("b", 1)).limitDepth(1), "b": buildCaller(2, listCalls("a", 1)).limitDepth(1)},
			roots:    []string{"a", "b"}, rootCount: 60,
		},
		"event fan-out": {handlers: handlers{"a": buildCaller(0, listEvents("b", 20)), "b": buildCaller(0, listCalls("c", 1)).setTimer(false), "c": buildCaller(2)}},
		"event tree":    {handlers: handlers{"a": buildCaller(2, listEvents("a", 12)).limitDepth(2)}, rootCount: 3},
		"mutual joins": {
			handlers: handlers{
				"a": buildCaller(0, listCalls("b", 1)).joinByID("b"), "b": buildCaller(2, listCalls("c", 1)).joinByID("c"),
				"c": buildCaller(0, listCalls("a", 1)).joinByID("a"), "d": buildCaller(0, listCalls("b", 1)).joinByID("b"),
			},
			roots: []string{"a", "c", "d"}, rootCount: 5, expectedError: timeoutError,
		},
		"join of itself": {handlers: handlers{"a": buildCaller(0, listCalls("a", 1)).joinByID("a")}, expectedError: timeoutError},
		// a needs only the answer of slow, which its own cap delays beyond the suspension of a and b.
		"race with a join": {
			handlers:  handlers{"a": race, "b": buildCaller(0, listCalls("a", 1)).joinByID("a"), "slow": buildCaller(1, listCalls("slow", 1)).limitDepth(3)},
			rootCount: 2,
		},
	}
}

// Odd seeds have faults, and every fourth a restore in mid-load.
func TestSimulationOfCalls(t *testing.T) {
	for name, scenario := range listCallScenarios() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			metrics, errorCounts := NewMetrics(nil), map[string]int{}
			var maxDrainTime time.Duration
			for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/12); seed++ {
				w := scenario.runLoad(t, seed, metrics)
				maxDrainTime = max(maxDrainTime, w.drainCalls())
				for _, past := range w.checker.histories {
					if past.result != nil {
						functionError := past.result.State.Result.FunctionError
						errorCounts[functionError]++
						// Lost runs can use up the attempts. A restore can lack the caller of a queued call, and a failed caller leaves its calls behind.
						isExcused := seed%2 == 1 && (functionError == simTimerError && past.lostCount >= simFinalAttempt-1 ||
							functionError == api.ErrorAttemptsExhausted && past.lostCount+w.checker.countLostAssignment(past) >= w.config.maxAttempts ||
							functionError == CancelledError && (seed%4 == 3 || w.checker.getCallerHistory(past.record).result.GetState().GetResult().GetFunctionError() != ""))
						if functionError != "" && functionError != scenario.expectedError && !isExcused {
							w.failf("%v saved %v", past.record, past.result)
						}
					}
				}
			}
			t.Logf("results %v, %.0f suspensions, %.0f refusals for a queue, drained within %v", errorCounts,
				testutil.ToFloat64(metrics.suspensions), testutil.ToFloat64(metrics.refusals.WithLabelValues(causeQueue.label)), maxDrainTime)
			require.Positive(t, errorCounts[scenario.expectedError])
		})
	}
}

func (s callScenario) runLoad(t *testing.T, seed uint64, metrics *Metrics) *world {
	config := worldConfig{seed: seed, shardCount: 1 + int(seed/2%4), hostCount: 4, slotCount: 1 + int(seed%7), maxAttempts: 6, maxQueueLength: []int{0, 0, 4}[seed%3]}
	w := newWorld(t, config, metrics)
	w.deployHandlers(s.handlers)
	w.offerShare, w.hasUnqueuedEvents = 0.2, seed%5 == 0
	for index := range cmp.Or(s.rootCount, 10) {
		delay := w.drawDelay(simLoadTime)
		for _, function := range s.listRoots() {
			w.schedule(delay, func() {
				w.sendRequest(ledger.Key{Function: function, InvocationID: fmt.Sprint(index)}, smallEvent, true)
			})
		}
	}
	if seed%2 == 1 {
		w.drawFaultRates()
		w.scheduleFaults()
		// The invocations of a host whose failure is detected late keep their caps full.
		w.schedule(w.drawDelay(simLoadTime), func() { w.crashHost(0, 3*simBlockLimit, 0) })
	}
	backup := make([]ledgertest.State, len(w.shards))
	for index, shard := range w.shards {
		w.schedule(simLoadTime-w.drawDelay(time.Second), func() { backup[index] = maps.Clone(shard.committed.state) })
	}
	w.advanceTime(simLoadTime)
	if seed%4 == 3 {
		w = w.restoreBackup(backup)
	}
	if seed%2 == 1 { // These faults meet the suspended callers.
		w.scheduleFaults()
		w.advanceTime(simLoadTime)
	}
	w.faults = faultRates{}
	return w
}

func (s callScenario) listRoots() []string {
	if s.roots == nil {
		return []string{"a"}
	}
	return s.roots
}

func (w *world) deployHandlers(handlers map[string]*simHandler) {
	w.handlers = handlers
	for _, function := range slices.Sorted(maps.Keys(handlers)) {
		version := buildVersion(function, 2, handlers[function].maxConcurrency)
		version.Config.AllowInvoke = handlers[function].callees
		w.deployVersion(version)
	}
	w.advanceTime(decisionLimit)
}

// drainCalls fails unless every accepted invocation completes, and returns the time that they needed.
func (w *world) drainCalls() time.Duration {
	startTime := w.now
	for slices.ContainsFunc(w.shards, func(shard *simShard) bool {
		return len(shard.committed.ledger.ListRecords()) > 0 || shard.committed.ledger.CountBacklogBytes() > 0
	}) && w.now-startTime < 5*time.Minute {
		w.advanceTime(time.Second)
	}
	drainTime := w.now - startTime
	w.advanceTime(5 * time.Second)
	w.checker.checkQuiescence()
	return drainTime
}

// restoreBackup returns a new cluster with a copy of each shard of w.
func (w *world) restoreBackup(backup []ledgertest.State) *world {
	restored := newWorld(w.t, w.config, w.metrics)
	restored.handlers, restored.now, restored.lastEpoch = w.handlers, w.now, w.lastEpoch
	for epoch := range w.lastEpoch {
		restored.epochEndTimes[epoch+1] = 0
	}
	for index := range restored.hosts {
		restored.hosts[index] = restored.newHost()
	}
	for index, state := range backup {
		require.NoError(w.t, ledger.AmendRestored(state, state, nil))
		restored.restoreShard(restored.shards[index], state)
	}
	for key, past := range w.checker.histories {
		shard := restored.findShard(key).committed
		if result := shard.ledger.FindResult(shard.state, key); result != nil {
			restored.checker.histories[key] = &history{record: past.record, result: result, completionTime: w.now, attemptHistory: past.attemptHistory}
		} else if resumed := restored.checker.histories[key]; resumed != nil {
			resumed.lostCount, resumed.waitCount = resumed.lostCount+past.lostCount, past.waitCount
		}
	}
	return restored
}

// checkRunningCount fails if the live hosts run more handlers of a function than its cap.
func (c *checker) checkRunningCount(function string, maxConcurrency uint32) {
	var count uint32
	for _, host := range c.world.hosts {
		if !host.isDead {
			count += host.functionCounts[function]
		}
	}
	if maxConcurrency > 0 && count > maxConcurrency {
		c.world.failf("%d handlers of %s run at once", count, function)
	}
}

func (c *checker) getCallerHistory(record *wire.LedgerRecord) *history {
	return c.getHistory(ledger.Key{Function: record.CallContext.GetCallerFunction(), InvocationID: record.CallContext.GetCallerId()})
}

// checkFirstSlot fails if a leader starts a queued call later than one round trip after its caller's result.
func (c *checker) checkFirstSlot(move *wire.LedgerCommand_Move) {
	if move.GetSlot() == nil || move.Run.Assignment > 1 {
		return
	}
	record := c.getHistory(ledger.GetRunKey(move.Run)).record
	if record.CallContext.GetCallerId() == "" || record.IsAsync || record.Slot != nil {
		return
	}
	if caller := c.getCallerHistory(record); caller.result != nil && c.world.now > caller.completionTime+simCallTimeout {
		c.world.failf("%v starts after its caller's result of %v", record, caller.completionTime)
	}
}

func (c *checker) checkCancellation(past *history) {
	caller := c.getCallerHistory(past.record)
	if past.record.CallContext.GetCallerId() == "" || past.record.IsAsync || len(past.runs) > 0 || caller.record != nil && caller.result == nil {
		c.world.failf("%v was cancelled after %d runs; its caller has record %v and result %v", past.record, len(past.runs), caller.record, caller.result)
	}
}
