package replication

import (
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// transferBulk sends parts as fast as the pacer admits them, up to maxBulkRate, and returns the bytes of the last of ten seconds.
// getCommitTime gives the commit of a tick, or zero, from the rate of the tick before.
func transferBulk(getCommitTime func(bytesPerSecond int) time.Duration) (lastSecondBytes int) {
	const ticksPerSecond, stepsPerTick = int(time.Second / tickInterval), 200
	pacer, now, tickBytes := &bulkPacer{}, time.Unix(0, 0), 0
	for tick := 1; tick <= 10*ticksPerSecond; tick++ {
		pacer.slowestCommit, tickBytes = getCommitTime(tickBytes*ticksPerSecond), 0
		pacer.adjust(tick, 0, now)
		for range stepsPerTick {
			if now = now.Add(tickInterval / stepsPerTick); pacer.reserve(snapshotPartBytes, now) == 0 {
				tickBytes += snapshotPartBytes
			}
		}
		if tick > 9*ticksPerSecond {
			lastSecondBytes += tickBytes
		}
	}
	return lastSecondBytes
}

func TestBulkRateFollowsTheCommitLatency(t *testing.T) {
	const diskRate = 200 << 20
	require.GreaterOrEqual(t, transferBulk(func(int) time.Duration { return 0 }), maxBulkRate, "no commit needs protection")
	require.InEpsilon(t, maxBulkRate, transferBulk(func(int) time.Duration { return time.Millisecond }), 0.02)
	require.InEpsilon(t, minBulkRate, transferBulk(func(int) time.Duration { return time.Second }), 0.02)
	require.InEpsilon(t, 0.8*diskRate, transferBulk(func(bytesPerSecond int) time.Duration {
		if bytesPerSecond > diskRate {
			return 2 * maxTimelyCommit
		}
		return time.Millisecond
	}), 0.2)
}

func TestTablesArePacedUnlessTheyFallBehind(t *testing.T) {
	config := Config{FileSystem: vfs.NewMem(), DataDirectory: "/data", Logger: slog.New(slog.DiscardHandler)}
	db, err := openDatabase(t.Context(), config)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.close()) }()
	isFlushPaced := func(metrics *pebble.Metrics) bool {
		pacer, value := &bulkPacer{rate: maxBulkRate}, make([]byte, 2*tableStepBytes)
		db.updateTablePacing(pacer, metrics)
		_, _ = rand.Read(value)
		require.NoError(t, db.Set([]byte("key"), value, pebble.NoSync))
		require.NoError(t, db.Flush())
		return pacer.isUsed
	}
	var current, unflushed, uncompacted pebble.Metrics
	unflushed.MemTable.Size = (maxPacedMemTableCount + 1) * memTableBytes
	uncompacted.Levels[0].Sublevels = maxPacedSublevelCount + 1
	require.True(t, isFlushPaced(&current))
	require.False(t, isFlushPaced(&unflushed))
	require.False(t, isFlushPaced(&uncompacted))
}
