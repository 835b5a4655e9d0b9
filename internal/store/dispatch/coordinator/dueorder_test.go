package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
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

func TestShardThatCannotStartEventsDelaysOnlyItsOwn(t *testing.T) {
	t.Parallel()
	for cause, stopShard := range map[string]func(*simShard) (restoreShard func()){
		"no leader": func(shard *simShard) func() {
			shard.getCurrentLeader().isStopped = true
			return func() { shard.replaceLeader(0) }
		},
		"waiting retries": func(shard *simShard) func() {
			queue := shard.getCurrentLeader().coordinator.getQueue(testFunction)
			queue.delayedCount += maxDelayedCount
			return func() { queue.delayedCount -= maxDelayedCount }
		},
	} {
		for _, maxConcurrency := range []uint32{0, 1} {
			w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 1, slotCount: 4}, maxConcurrency, 10*time.Millisecond)
			resumeFunction, otherCount := queueEventsDuringPause(w, maxConcurrency, 60, 400*time.Millisecond), 0
			shard := w.shards[0]
			if shard == w.findShard(ledger.Key{Function: testFunction}) { // It owns the cap.
				shard = w.shards[1]
			}
			for key := range w.checker.histories {
				if w.findShard(key) != shard {
					otherCount++
				}
			}
			restoreShard := stopShard(shard)
			resumeFunction()
			w.advanceTime(10 * time.Second)
			require.Len(t, w.checker.promotions, otherCount, "%s, max concurrency %d", cause, maxConcurrency)
			restoreShard()
			w.advanceTime(time.Minute)
			require.Len(t, w.checker.promotions, 60, "%s, max concurrency %d", cause, maxConcurrency)
		}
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
