package replication

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

func tryRead(read func()) (err error) {
	defer recoverError(&err)
	read()
	return nil
}

func TestReadFailsExactlyIfItWouldPassOverALostRecord(t *testing.T) {
	db := openTestDatabase(t, vfs.NewMem(), "/data")
	var generation uint64
	rapid.Check(t, func(t *rapid.T) {
		generation++
		anyKey := rapid.Custom(func(t *rapid.T) string {
			table := rapid.SampledFrom([]string{"e", string(kv.DiskTable), string(makeBucketPrefix(0))}).Draw(t, "table")
			return table + rapid.StringOfN(rapid.RuneFrom([]rune("ab")), 0, 2, -1).Draw(t, "suffix")
		})
		keys, state := rapid.SliceOfNDistinct(anyKey, 1, 10, rapid.ID).Draw(t, "keys"), &wire.AppliedState{Generation: generation}
		if rapid.Bool().Draw(t, "isImported") {
			var part []byte
			for _, key := range keys {
				part = protowire.AppendString(protowire.AppendString(part, key), "value")
			}
			require.NoError(t, importPart(db, &wire.SnapshotHeader{Group: 1, State: state}, part))
		} else {
			written := loadRecordCache(db, 1, state)
			for _, key := range keys {
				written.Set([]byte(key), []byte("value"))
			}
			written.save(db.NewBatch())
			state.Checksum = written.checksum.encode()
		}
		db.write(pebble.NoSync, func(batch *pebble.Batch) { deleteOutdatedKeyCopies(db, batch, 1, state) })
		records, lostKey := loadRecordCache(db, 1, state), rapid.SampledFrom(keys).Draw(t, "lostKey")
		if rapid.Bool().Draw(t, "hasFilter") {
			records.indexBuckets(t.Context())
		}
		require.NoError(t, db.Delete(slices.Concat(records.stored.prefix, []byte(lostKey)), pebble.NoSync))

		for _, key := range append(keys, anyKey.Draw(t, "otherKey")) {
			err := tryRead(func() { records.Get([]byte(key)) })
			require.Equal(t, key == lostKey, err != nil, "key %q: %v", key, err)
		}
		start, end, limit := anyKey.Draw(t, "start"), anyKey.Draw(t, "end"), rapid.IntRange(1, 5).Draw(t, "limit")
		expected := slices.DeleteFunc(slices.Sorted(slices.Values(keys)), func(key string) bool { return key < start || key >= end })
		expected = expected[:min(limit, len(expected))]
		var actual []string
		err := tryRead(func() {
			records.stored.Scan([]byte(start), []byte(end), func(key, _ []byte) bool {
				actual = append(actual, string(key))
				return len(actual) < limit
			})
		})
		if index := slices.Index(expected, lostKey); index >= 0 {
			require.ErrorContains(t, err, "has lost the record")
			expected = expected[:index]
		} else {
			require.NoError(t, err)
		}
		require.True(t, slices.Equal(expected, actual), "expected %q, actual %q", expected, actual)
	})
}

// After the rollback of an upgrade, the release deletes records and leaves their key copies.
func TestRecordThatAnEarlierReleaseDeletedIsNoDamage(t *testing.T) {
	t.Parallel()
	db, state := openInitializedDatabase(t, makeOfflineConfig(vfs.NewMem()))
	defer func() { require.NoError(t, db.close()) }()
	records, key := loadRecordCache(db, 1, state), []byte{kv.DiskTable, 1}
	records.Set(key, nil)
	records.save(db.NewBatch())
	db.write(pebble.NoSync, func(batch *pebble.Batch) {
		require.NoError(t, batch.Delete(slices.Concat(records.stored.prefix, key), nil))
		writeMessage(batch, makeGroupKey(kindApplied, 1), state)
	})
	newApplier(db, 1, nil)
	_, exists := loadRecordCache(db, 1, state).Get(key)
	require.False(t, exists)
}
