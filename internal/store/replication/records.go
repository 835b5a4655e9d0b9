package replication

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/burst-runtime/burst/internal/store/kv"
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

// recordWriter implements kv.ReadWriter on an indexed batch. It needs a call of close afterwards.
type recordWriter struct {
	recordReader
	batch *pebble.Batch
	// lookups serves every Get, because opening an iterator costs as much as a seek. Its view of the
	// database stays current, as nothing else writes under prefix.
	lookups *pebble.Iterator
	// checksum follows the writes. The caller sets it to that of the records before them.
	checksum checksum
	// hashes, unless it is nil, follows them too, and spares the lookups of the keys that it covers.
	hashes recordHashes
}

func newRecordWriter(batch *pebble.Batch, prefix []byte) *recordWriter {
	return &recordWriter{recordReader: recordReader{source: batch, prefix: prefix}, batch: batch}
}

func (w *recordWriter) Get(key []byte) ([]byte, bool) {
	value, exists := w.lookUp(key)
	return bytes.Clone(value), exists
}

// lookUp returns the value of key, which is valid until the next call.
func (w *recordWriter) lookUp(key []byte) ([]byte, bool) {
	if w.lookups == nil {
		var err error
		w.lookups, err = w.batch.NewIter(&lookupOptions)
		mustSucceed(err)
	} else {
		w.lookups.SetOptions(&lookupOptions) // makes the batch's later writes visible
	}
	return seekValue(w.lookups, slices.Concat(w.prefix, key))
}

func (w *recordWriter) close() {
	if w.lookups != nil {
		mustSucceed(w.lookups.Close())
	}
}

func (w *recordWriter) Set(key, value []byte) {
	w.subtract(key)
	w.insert(key, value)
}

// subtract takes a record out of the checksum, and reports whether it exists.
func (w *recordWriter) subtract(key []byte) bool {
	if w.hashes.covers(key) {
		hash, exists := w.hashes[string(key)]
		w.checksum.adjust(key, -hash)
		delete(w.hashes, string(key))
		return exists
	}
	previous, exists := w.lookUp(key)
	if exists {
		w.checksum.remove(key, previous)
	}
	return exists
}

// insert sets a key that does not exist. It reads nothing, so the batch need not be indexed.
func (w *recordWriter) insert(key, value []byte) {
	hash := hashRecord(key, value)
	if w.checksum.adjust(key, hash); w.hashes.covers(key) {
		w.hashes[string(key)] = hash
	}
	operation := w.batch.SetDeferred(len(w.prefix)+len(key), len(value))
	copy(operation.Key[copy(operation.Key, w.prefix):], key)
	copy(operation.Value, value)
	mustSucceed(operation.Finish())
}

func (w *recordWriter) Delete(key []byte) {
	if w.subtract(key) {
		mustSucceed(w.batch.Delete(slices.Concat(w.prefix, key), nil))
	}
}

func (w *recordWriter) DeleteRange(start, end []byte) {
	scanStart := start
	startID, isStartBucketed := findBucket(start)
	endID, isEndBucketed := findBucket(end)
	if isStartBucketed && isEndBucketed && len(start) == kv.BucketPrefixBytes && startID < endID {
		delete(w.checksum.buckets, startID)
		scanStart = makePrefixEnd(start)
	}
	w.Scan(scanStart, end, func(key, value []byte) bool {
		w.checksum.remove(key, value)
		delete(w.hashes, string(key))
		return true
	})
	lower, upper := w.makeBounds(start, end)
	deleteRange(w.batch, lower, upper)
}
