package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestChangeOfAScheduleKeepsTheDueTimesOfAnOutage(t *testing.T) {
	t.Parallel()
	const dueCount = 40
	for seed := range uint64(4) {
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 3, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
		w.updateFunction(func(config *wire.FunctionConfig) { config.Schedule = "* * * * * *" })
		for _, shard := range w.shards {
			shard.getCurrentLeader().isStopped = true
		}
		w.advanceTime(dueCount * time.Second)
		for _, shard := range w.shards {
			shard.replaceLeader(0)
		}
		w.updateFunction(func(config *wire.FunctionConfig) { config.Schedule = "0 * * * * *" })
		w.advanceTime(30 * time.Second)
		w.updateFunction(func(*wire.FunctionConfig) {})
		require.Len(t, w.checker.histories, dueCount+1, "seed %d", seed)
		for _, second := range []int64{1, dueCount, 60} {
			require.Len(t, w.checker.getHistory(ledger.Key{Function: testFunction, InvocationID: api.FormatScheduledID(time.Unix(second, 0))}).runs, 1)
		}
	}
}
