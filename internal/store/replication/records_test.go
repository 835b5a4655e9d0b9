package replication

import (
	"encoding/binary"
	"maps"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/store/kv"
)

func TestRecordWriterBehavesLikeAMap(t *testing.T) {
	db := openTestDatabase(t, vfs.NewMem(), "/data")
	generation := uint64(math.MaxUint64) // Its prefix ends in 0xff bytes.
	rapid.Check(t, func(t *rapid.T) {
		prefix := makeRecordPrefix(1, generation)
		generation--
		records, expected := newRecordWriter(db.NewIndexedBatch(), prefix), map[string]string{}
		defer func() { records.close() }()
		makeBucketPrefix := func(id uint64) string { return string(binary.BigEndian.AppendUint64([]byte{kv.BucketTable}, id)) }
		bucketIDs, shortKeys := rapid.Uint64Range(254, 257), rapid.StringOfN(rapid.RuneFrom([]rune("abrs")), 0, 2, -1)
		keys := rapid.OneOf(shortKeys, rapid.Just(makeBucketPrefix(256)[:8]), rapid.Custom(func(t *rapid.T) string {
			return makeBucketPrefix(bucketIDs.Draw(t, "bucket")) + shortKeys.Draw(t, "suffix")
		}))
		deleteRange := func(start, end string) {
			records.DeleteRange([]byte(start), []byte(end))
			maps.DeleteFunc(expected, func(key, _ string) bool { return start <= key && key < end })
		}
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
			"delete range": func(t *rapid.T) {
				deleteRange(keys.Draw(t, "start"), keys.Draw(t, "end")+"a")
			},
			"delete bucket": func(t *rapid.T) {
				id := bucketIDs.Draw(t, "bucket")
				deleteRange(makeBucketPrefix(id), makeBucketPrefix(id+1))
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
			"commit": func(t *rapid.T) {
				records.close()
				require.NoError(t, records.batch.Commit(pebble.NoSync))
				if rapid.Bool().Draw(t, "flush") {
					require.NoError(t, db.Flush())
				}
				sum := records.checksum
				records = newRecordWriter(db.NewIndexedBatch(), prefix)
				if records.checksum = sum; rapid.Bool().Draw(t, "load hashes") {
					records.hashes = loadRecordHashes(records)
				}
			},
			"scan": func(t *rapid.T) {
				actual := map[string]string{}
				records.Scan(nil, nil, func(key, value []byte) bool { actual[string(key)] = string(value); return true })
				require.Equal(t, expected, actual)
			},
		})
	})
}
