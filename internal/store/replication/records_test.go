package replication

import (
	"maps"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRecordWriterBehavesLikeAMap(t *testing.T) {
	db := openTestDatabase(t, vfs.NewMem(), "/data")
	generation := uint64(math.MaxUint64) // Its prefix ends in 0xff bytes.
	rapid.Check(t, func(t *rapid.T) {
		prefix := makeRecordPrefix(1, generation)
		generation--
		records, expected := newRecordWriter(db.NewIndexedBatch(), prefix), map[string]string{}
		defer func() { records.close() }()
		keys := rapid.StringOfN(rapid.RuneFrom([]rune("abc")), 0, 2, -1)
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
				start, end := keys.Draw(t, "start"), keys.Draw(t, "end")+"a"
				records.DeleteRange([]byte(start), []byte(end))
				maps.DeleteFunc(expected, func(key, _ string) bool { return start <= key && key < end })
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
				records = newRecordWriter(db.NewIndexedBatch(), prefix)
			},
			"scan": func(t *rapid.T) {
				actual := map[string]string{}
				records.Scan(nil, nil, func(key, value []byte) bool { actual[string(key)] = string(value); return true })
				require.Equal(t, expected, actual)
			},
		})
	})
}
