package coordinator

import (
	"maps"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
)

// The shards of a backup are copied at different times, here each while it holds all of the permits.
func TestCapHoldsAfterARestore(t *testing.T) {
	const maxConcurrency = 2
	for seed := range uint64(20) {
		config := worldConfig{seed: seed, shardCount: 4, hostCount: 2, slotCount: 100, maxAttempts: 100}
		original := newQuietWorld(t, config, maxConcurrency, time.Second)
		restored := newWorld(t, config, NewMetrics(nil))
		for index, shard := range original.shards {
			var copied ledgertest.State
			for len(shard.committed.ledger.ListRecords()) < maxConcurrency {
				original.advanceTime(2 * time.Second)
				original.submitAndDecide(10, smallEvent)
				copied = maps.Clone(shard.committed.state)
			}
			require.NoError(t, ledger.AmendRestored(copied, copied, nil))
			restored.restoreShard(restored.shards[index], copied)
			original.advanceTime(2 * time.Second)
		}

		for range 2000 {
			restored.advanceTime(time.Millisecond)
			if restored.drawChance(0.01) {
				restored.shards[restored.random.IntN(config.shardCount)].replaceLeader(0)
			}
			require.LessOrEqual(t, restored.hosts[0].runningCount+restored.hosts[1].runningCount, maxConcurrency, "seed %d", seed)
		}
		restored.advanceTime(time.Minute)
		restored.checker.checkQuiescence()
	}
}

func TestCapHoldsAfterARestoreOfInvocationsFromBeforeIt(t *testing.T) {
	const maxConcurrency = 2
	original := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 100}, 0, time.Second)
	require.Equal(t, statusCounts{statusAccepted: 6}, original.submitAndDecide(6, smallEvent))
	original.deployHandlers(map[string]*simHandler{testFunction: buildCaller(maxConcurrency)})
	var backup []ledgertest.State
	for _, shard := range original.shards {
		backup = append(backup, maps.Clone(shard.committed.state))
	}
	restored := original.restoreBackup(backup)
	restored.drawRunTime = original.drawRunTime
	restored.advanceTime(time.Second / 2)
	require.Equal(t, maxConcurrency, restored.hosts[0].runningCount)
	restored.drainCalls()
}

// restoreShard gives an unused shard a state in which no host of this world has a slot.
func (w *world) restoreShard(shard *simShard, state ledgertest.State) {
	shard.committed.state = state
	require.NoError(w.t, shard.committed.ledger.Load(state))
	for _, record := range shard.committed.ledger.ListRecords() {
		past := w.checker.getHistory(ledger.GetRecordKey(record))
		past.record, past.current, past.retryCount = record, record, record.RetryCount
		// The restore itself has lost the run that the backup shows.
		past.lostCount, past.restoreCount = 1, 1
		if past.isWaiting = record.Slot == nil; !past.isWaiting {
			w.checker.countPermit(past, getCappedFunction(record))
		}
	}
	for _, function := range shard.committed.ledger.ListBacklogFunctions() {
		for _, partition := range shard.committed.ledger.ListPartitions(function) {
			for _, item := range ledger.ListBacklogItems(state, partition, ledger.BacklogItem{}, math.MaxInt) {
				key := ledger.Key{Function: function, InvocationID: item.InvocationID}
				past := w.checker.getHistory(key)
				past.record, past.isWaiting = shard.committed.ledger.FindBacklogRecord(state, key), true
			}
		}
	}
	shard.replaceLeader(0)
}
