package replication

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/burst-runtime/burst/internal/wire"
)

// recordReader implements kv.Reader for the keys under prefix.
type recordReader struct {
	source pebble.Reader
	prefix []byte
}

func newRecordReader(source pebble.Reader, groupID uint32, state *wire.AppliedState) *recordReader {
	return &recordReader{source: source, prefix: makeRecordPrefix(groupID, state.Generation)}
}

func (r *recordReader) Get(key []byte) ([]byte, bool) {
	return readValue(r.source, slices.Concat(r.prefix, key))
}

func (r *recordReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	lower, upper := r.makeBounds(start, end)
	scanRange(r.source, lower, upper, func(key, value []byte) bool { return visit(key[len(r.prefix):], value) })
}

// makeBounds returns the database's keys for the arguments of Scan.
func (r *recordReader) makeBounds(start, end []byte) (lower, upper []byte) {
	if end == nil {
		return slices.Concat(r.prefix, start), makePrefixEnd(r.prefix)
	}
	return slices.Concat(r.prefix, start), slices.Concat(r.prefix, end)
}

// scanWithSkips visits the records in order. If visit returns a prefix of the key, the other keys with that prefix are not read.
func (r *recordReader) scanWithSkips(visit func(key, value []byte) (skippedPrefix []byte)) {
	for start, hasMore := []byte(nil), true; hasMore; {
		hasMore = false
		r.Scan(start, nil, func(key, value []byte) bool {
			if skippedPrefix := visit(key, value); skippedPrefix != nil {
				start, hasMore = makePrefixEnd(skippedPrefix), true
			}
			return !hasMore
		})
	}
}

// insertRecord adds a record to batch, under prefix.
func insertRecord(batch *pebble.Batch, prefix, key, value []byte) {
	operation := batch.SetDeferred(len(prefix)+len(key), len(value))
	copy(operation.Key[copy(operation.Key, prefix):], key)
	copy(operation.Value, value)
	mustSucceed(operation.Finish())
}
