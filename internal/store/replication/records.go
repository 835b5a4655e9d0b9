package replication

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// recordReader implements kv.Reader for the keys under prefix.
type recordReader struct {
	source pebble.Reader
	prefix []byte
}

func (r *recordReader) Get(key []byte) ([]byte, bool) {
	return readValue(r.source, slices.Concat(r.prefix, key))
}

func (r *recordReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	lower, upper := r.makeBounds(start, end)
	scanRange(r.source, lower, upper, func(key, value []byte) bool { return visit(key[len(r.prefix):], value) })
}

func (r *recordReader) makeBounds(start, end []byte) (lower, upper []byte) {
	if end == nil {
		return slices.Concat(r.prefix, start), makePrefixEnd(r.prefix)
	}
	return slices.Concat(r.prefix, start), slices.Concat(r.prefix, end)
}

// insertRecord adds a record to batch, under prefix.
func insertRecord(batch *pebble.Batch, prefix, key, value []byte) {
	operation := batch.SetDeferred(len(prefix)+len(key), len(value))
	copy(operation.Key[copy(operation.Key, prefix):], key)
	copy(operation.Value, value)
	mustSucceed(operation.Finish())
}
