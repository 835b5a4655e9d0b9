package replication

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestRecordCacheBehavesLikeAMap(t *testing.T) {
	db := openTestDatabase(t, vfs.NewMem(), "/data")
	generation := uint64(math.MaxUint64) // Its prefix ends in 0xff bytes.
	rapid.Check(t, func(t *rapid.T) {
		state := &wire.AppliedState{Generation: generation}
		generation--
		records, expected := loadRecordCache(db, 1, state), map[string]string{}
		bucketIDs, shortKeys := rapid.Uint64Range(254, 257), rapid.StringOfN(rapid.RuneFrom([]rune("abrs")), 0, 2, -1)
		keys := rapid.OneOf(shortKeys, rapid.Just(string(makeBucketPrefix(256))[:8]), rapid.Custom(func(t *rapid.T) string {
			return string(makeBucketPrefix(bucketIDs.Draw(t, "bucket"))) + shortKeys.Draw(t, "suffix")
		}))
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), keys.Draw(t, "value")
				records.Set([]byte(key), []byte(value))
				expected[key] = value
			},
			"delete": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				records.Delete([]byte(key))
				delete(expected, key)
			},
			"delete bucket": func(t *rapid.T) {
				id := bucketIDs.Draw(t, "bucket")
				records.DeleteBucket(id)
				maps.DeleteFunc(expected, func(key, _ string) bool { return strings.HasPrefix(key, string(makeBucketPrefix(id))) })
			},
			"": func(t *rapid.T) {
				var sum checksum
				for key, value := range expected {
					sum.add([]byte(key), []byte(value))
				}
				require.True(t, proto.Equal(sum.encode(), records.checksum.encode()), "the checksum must follow every write")
			},
			"get": func(t *rapid.T) {
				for _, key := range rapid.SliceOfN(keys, 1, 6).Draw(t, "keys") {
					value, exists := records.Get([]byte(key))
					expectedValue, isExpected := expected[key]
					require.Equal(t, isExpected, exists, "key %q", key)
					require.Equal(t, expectedValue, string(value), "key %q", key)
				}
			},
			"save": func(t *rapid.T) {
				records.save(db.NewBatch())
				if rapid.Bool().Draw(t, "flush") {
					require.NoError(t, db.Flush())
				}
				if state.Checksum = records.checksum.encode(); rapid.Bool().Draw(t, "load") {
					records = loadRecordCache(db, 1, state)
					for id, index := range records.unindexedBuckets {
						require.True(t, index.isComplete, "the index of bucket %d must follow every write", id)
					}
					require.NoError(t, verifyUnindexedRecords(t.Context(), db, 1, state))
				}
			},
			"index": func(t *rapid.T) { records.indexBuckets(t.Context()) },
			"scan": func(t *rapid.T) {
				start, limit := keys.Draw(t, "start"), rapid.IntRange(1, 30).Draw(t, "limit")
				expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return key < start })
				var actualKeys []string
				records.save(db.NewBatch())
				records.stored.Scan([]byte(start), nil, func(key, value []byte) bool {
					require.Equal(t, expected[string(key)], string(value))
					actualKeys = append(actualKeys, string(key))
					return len(actualKeys) < limit
				})
				require.True(t, slices.Equal(expectedKeys[:min(limit, len(expectedKeys))], actualKeys), "expected a prefix of %q, actual %q", expectedKeys, actualKeys)
			},
		})
	})
}

func TestKeyFilterGrowsAndMissesNoKey(t *testing.T) {
	const keyCount = 200_000
	var filter keyFilter
	makeKey := func(number uint64) uint64 { return hashKey(binary.BigEndian.AppendUint64(nil, number)) }
	for number := range uint64(keyCount) {
		filter.add(makeKey(number))
	}
	falsePositiveCount := 0
	for number := range uint64(keyCount) {
		require.True(t, filter.mayContain(makeKey(number)))
		if filter.mayContain(makeKey(keyCount + number)) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, keyCount/200)
}
