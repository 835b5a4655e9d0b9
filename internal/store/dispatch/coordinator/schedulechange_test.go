package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// newWorldAfterOutage has a function with a due time in every second, whose shards had no leader for duration.
func newWorldAfterOutage(t *testing.T, seed uint64, clusterVersion uint32, duration time.Duration) *world {
	w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 3, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
	w.clusterVersion = clusterVersion
	w.updateFunction(func(config *wire.FunctionConfig) { config.Schedule = "* * * * * *" })
	for _, shard := range w.shards {
		shard.getCurrentLeader().isStopped = true
	}
	w.advanceTime(duration)
	for _, shard := range w.shards {
		shard.replaceLeader(0)
	}
	return w
}

func (s *simCatalog) setSchedule(expression string, done func()) {
	s.version = buildVersion(testFunction, s.sequence+3, 0)
	s.version.Config.Schedule = expression
	s.propagate(done)
}

func TestPauseDoesNotWaitForTheDueTimesOfAReplacedSchedule(t *testing.T) {
	t.Parallel()
	const dueCount = 1500
	for seed := range uint64(2) {
		w := newWorldAfterOutage(t, seed, clusterversion.V8, dueCount*time.Second)
		catalog, acknowledgedCount := &simCatalog{world: w}, 0
		for _, expression := range []string{"30 * * * * *", "0 * * * * *"} {
			catalog.setSchedule(expression, func() {})
			catalog.isPaused = true
			catalog.propagate(func() { acknowledgedCount++ })
			w.advanceTime(decisionLimit)
		}
		require.Equal(t, 2, acknowledgedCount)
		require.Less(t, len(w.checker.histories), dueCount/2, "expected the shards to be catching up still")
		w.shards[0].replaceLeader(0)
		catalog.setPaused(false)
		w.advanceTime(90 * time.Second)
		catalog.setSchedule("", func() {})
		w.advanceTime(time.Minute)
		require.Len(t, w.checker.histories, dueCount+1)
		for _, second := range []int64{1, dueCount, dueCount + 60} {
			require.Len(t, w.checker.getHistory(ledger.Key{Function: testFunction, InvocationID: api.FormatScheduledID(time.Unix(second, 0))}).runs, 1)
		}
		last := ledger.Key{Function: testFunction, InvocationID: api.FormatScheduledID(time.Unix(dueCount+60, 0))}
		require.Empty(t, w.findShard(last).committed.ledger.GetBacklogAccount(testFunction).ReplacedSchedules)
	}
}

func TestEndOfAScheduleDropsTheDueTimesOfThoseThatItReplaced(t *testing.T) {
	t.Parallel()
	w := newWorldAfterOutage(t, 0, clusterversion.V8, 1500*time.Second)
	catalog := &simCatalog{world: w}
	for _, expression := range []string{"0 * * * * *", ""} {
		catalog.setSchedule(expression, func() {})
		w.advanceTime(decisionLimit)
	}
	enqueuedCount := len(w.checker.histories)
	catalog.setSchedule("@yearly", func() {})
	w.advanceTime(10 * time.Second)
	catalog.setSchedule("", func() {})
	require.Less(t, enqueuedCount, 750)
	require.Len(t, w.checker.histories, enqueuedCount)
}

func TestChangeOfAScheduleKeepsTheDueTimesOfAnOutage(t *testing.T) {
	t.Parallel()
	const dueCount = 40
	for seed := range uint64(8) {
		w := newWorldAfterOutage(t, seed, uint32(clusterversion.V7+seed/4), dueCount*time.Second)
		w.updateFunction(func(config *wire.FunctionConfig) { config.Schedule = "0 * * * * *" })
		w.advanceTime(30 * time.Second)
		w.updateFunction(func(*wire.FunctionConfig) {})
		require.Len(t, w.checker.histories, dueCount+1, "seed %d", seed)
		for _, second := range []int64{1, dueCount, 60} {
			require.Len(t, w.checker.getHistory(ledger.Key{Function: testFunction, InvocationID: api.FormatScheduledID(time.Unix(second, 0))}).runs, 1)
		}
	}
}
