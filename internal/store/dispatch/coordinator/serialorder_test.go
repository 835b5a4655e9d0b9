package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestDueTimesOfAnOutageStartInOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		maxConcurrency := []uint32{1, 1, 1, 0}[seed%4]
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 1 + int(seed%3)*2, hostCount: 1, slotCount: 4}, maxConcurrency, time.Millisecond)
		version := buildVersion(testFunction, 2, maxConcurrency)
		version.Config.Schedule = "* * * * * *"
		w.deployVersion(version)
		w.advanceTime(2500 * time.Millisecond)
		for _, shard := range w.shards {
			shard.getCurrentLeader().isStopped = true
		}
		w.advanceTime(40 * time.Second)
		w.faults.latePayload, w.queueShare = 0.3, 1
		for _, shard := range w.shards {
			shard.replaceLeader(0)
		}
		w.submitEvents(3, smallEvent)
		w.advanceTime(20 * time.Second)
		w.deployVersion(buildVersion(testFunction, 3, maxConcurrency))
		w.advanceTime(time.Second)
		require.Greater(t, len(w.checker.promotions), 60, "seed %d", seed)
		require.LessOrEqual(t, measureOvertaking(w.checker.promotions), map[uint32]time.Duration{0: maxOvertaking}[maxConcurrency], "seed %d", seed)
	}
}

func TestSerialFunctionStartsRequestsInOrderOfAcceptance(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 6, hostCount: 1, slotCount: 4}, 1, 0)
		w.drawRunTime = func() time.Duration { return w.drawDelay(20 * time.Millisecond) }
		version := buildVersion(testFunction, 2, 1)
		version.Config.QueueTimeoutMs = 60_000
		w.deployVersion(version)
		w.advanceTime(decisionLimit)
		var histories []*history
		for index := range 100 {
			if w.unreachableShard = 0; index/10%2 == 1 {
				w.unreachableShard = w.findShardWithoutCap().id
			}
			past := w.checker.getHistory(w.submitEvents(1, smallEvent)[0].key)
			for past.record == nil {
				w.advanceTime(time.Millisecond)
			}
			histories = append(histories, past)
			w.advanceTime(w.drawDelay(20 * time.Millisecond))
		}
		w.unreachableShard = 0
		w.advanceTime(time.Minute)
		var completionTimes []time.Duration
		for _, past := range histories {
			require.Len(t, past.runs, 1, "seed %d", seed)
			completionTimes = append(completionTimes, past.completionTime)
		}
		require.True(t, slices.IsSorted(completionTimes), "seed %d: %v", seed, completionTimes)
	}
}

func TestIdleSerialFunctionServesRequestsBesideAFullQueueOfEvents(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4}, 1, time.Millisecond)
	w.updateFunction(func(config *wire.FunctionConfig) {
		config.MaxConcurrency, config.QueueTimeoutMs, config.QueueQuotaBytes = 1, 60_000, 2000
	})
	w.queueShare, w.maxDelay = 1, 50*time.Minute
	require.Positive(t, w.submitAndDecide(20, smallEvent)[statusRefused])
	w.queueShare = 0
	require.Equal(t, statusCounts{statusCompleted: 1}, w.submitAndDecide(1, smallEvent))

	w.drawRunTime = func() time.Duration { return time.Second }
	for _, expected := range []wire.InvocationStatus{statusAccepted, statusAccepted, statusRefused} {
		require.Equal(t, statusCounts{expected: 1}, w.submitAndDecide(1, smallEvent))
	}
}

func TestSlowUploadDoesNotCountAgainstTheQueueTimeoutOfASerialFunction(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 1, time.Millisecond)
	w.updateFunction(func(config *wire.FunctionConfig) { config.MaxConcurrency, config.QueueTimeoutMs = 1, 2000 })
	request, arrivalTime := w.newRequest(ledger.Key{Function: testFunction, InvocationID: "slow"}, smallEvent), w.now
	w.advanceTime(3 * time.Second)
	w.findShard(request.key).getCurrentLeader().coordinator.Submit(&wire.SubmitRequest{
		Function: testFunction, InvocationId: request.key.InvocationID, Event: smallEvent, ClientContext: request.name, ArrivalUnixNs: int64(arrivalTime),
	}, &Caller{Key: request.key, EventHash: smallEvent, Reply: func(*wire.InvocationState) {}})
	w.advanceTime(time.Second)
	require.Equal(t, map[string]int{"": 1}, w.countErrors([]*simRequest{request}))
}

func TestOnlyOneOfConcurrentSerialRequestsExceedsTheQueueQuota(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4}, 1, time.Second)
	w.updateFunction(func(config *wire.FunctionConfig) {
		config.MaxConcurrency, config.QueueTimeoutMs, config.QueueQuotaBytes = 1, 60_000, 1
	})
	// The first may have left the backlog before the last is decided.
	require.LessOrEqual(t, w.submitAndDecide(20, smallEvent)[statusAccepted], 2)
}

func TestShortQueueTimeoutEndsOnlyTheSerialRequestsThatWait(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 1, time.Second)
	w.updateFunction(func(config *wire.FunctionConfig) { config.MaxConcurrency, config.QueueTimeoutMs = 1, 1 })
	for range 5 {
		first := w.submitEvents(1, smallEvent)
		w.advanceTime(decisionLimit)
		second := w.submitEvents(1, smallEvent)
		w.advanceTime(minSerialWait + decisionLimit)
		require.Equal(t, map[string]int{api.ErrorQueueTimeout: 1}, w.countErrors(second))
		w.advanceTime(time.Second)
		require.Equal(t, map[string]int{"": 1}, w.countErrors(first))
	}
}
