package replication

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// Nothing is written after the deletion, so Pebble neither flushes it nor compacts.
func TestDeletedResultsLeaveTheDiskOfAnIdleStore(t *testing.T) {
	t.Parallel()
	for _, deletion := range []string{"expiry", "another generation"} {
		db, state := openTestDatabase(t, vfs.NewMem(), "/data"), &wire.AppliedState{Generation: 1}
		e, records := &engine{ctx: t.Context(), db: db, config: makeOfflineConfig(nil)}, loadRecordCache(db, 1, state)
		value, random := make([]byte, minReclaimedBytes/16), rand.NewChaCha8([32]byte{})
		for number := range 32 {
			_, _ = random.Read(value)
			records.Set(makeResultKey(number), value)
		}
		records.Set(makeBucketPrefix(1), nil)
		records.save(db.NewBatch())
		require.NoError(t, db.Flush())
		e.reclaimRecords(1, state.Generation)
		require.Greater(t, db.Metrics().Total().TablesSize, int64(2*minReclaimedBytes), deletion)

		if deletion == "expiry" {
			records.DeleteBucket(0)
			records.save(db.NewBatch())
		} else {
			e.deleteState(1, state)
			state.Generation++
		}
		e.reclaimRecords(1, state.Generation)
		require.Less(t, db.Metrics().Total().TablesSize, int64(minReclaimedBytes/4), deletion)
	}
}
