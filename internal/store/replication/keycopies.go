package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/burst-runtime/burst/internal/wire"
)

// A record that Pebble has lost looks like one that was never written. The batch that adds or deletes a record therefore does the same
// with a copy of its key, under kindKeyCopy, which lies in other blocks. In any one view of the database, a key copy without its record
// proves damage. A record without a key copy is normal: an earlier release has written it. See journal/bugs/answer-without-a-record-that-pebble-lost.md.

// writeKeyCopySum records the checksum of the records to which the key copies belong. Each batch that changes records calls it.
func writeKeyCopySum(batch *pebble.Batch, recordPrefix []byte, sum *checksum) {
	insertRecord(batch, replaceKind(recordPrefix, kindKeyCopySum), nil, encodeKeyCopySum(sum))
}

func encodeKeyCopySum(sum *checksum) []byte {
	return binary.BigEndian.AppendUint64(nil, sum.getTotal())
}

// deleteOutdatedKeyCopies deletes the key copies of a state whose records were changed without them, as during the rollback of an upgrade.
func deleteOutdatedKeyCopies(source pebble.Reader, batch *pebble.Batch, groupID uint32, state *wire.AppliedState) {
	sum := decodeChecksum(state.Checksum)
	if saved, exists := readValue(source, makeGenerationPrefix(kindKeyCopySum, groupID, state.Generation)); exists && !bytes.Equal(saved, encodeKeyCopySum(&sum)) {
		deletePrefix(batch, makeGenerationPrefix(kindKeyCopy, groupID, state.Generation))
	}
}

// checkedReader implements kv.Reader like its recordReader, but never passes over a lost record.
type checkedReader struct {
	*recordReader
	// abort does not return.
	abort func(error)
}

func (r checkedReader) Get(key []byte) ([]byte, bool) {
	iterator, err := r.source.NewIter(&lookupOptions)
	mustSucceed(err)
	defer func() { mustSucceed(iterator.Close()) }()
	recordKey := slices.Concat(r.prefix, key)
	value, exists := seekValue(iterator, recordKey)
	if !exists {
		if _, hasKeyCopy := seekValue(iterator, replaceKind(recordKey, kindKeyCopy)); hasKeyCopy {
			r.abortForLostRecord(key)
		}
	}
	return value, exists
}

func (r checkedReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	lower, upper := r.makeBounds(start, end)
	if bytes.Compare(lower, upper) >= 0 {
		return
	}
	keyCopies, err := r.source.NewIter(&pebble.IterOptions{LowerBound: replaceKind(lower, kindKeyCopy), UpperBound: replaceKind(upper, kindKeyCopy)})
	mustSucceed(err)
	defer func() { mustSucceed(keyCopies.Close()) }()
	records, err := keyCopies.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: lower, UpperBound: upper}}) // A clone has the same view.
	mustSucceed(err)
	hasKeyCopy, isComplete := keyCopies.First(), true
	scanIterator(records, func(recordKey, value []byte) bool {
		key := recordKey[len(r.prefix):]
		if hasKeyCopy {
			if copiedKey := keyCopies.Key()[len(r.prefix):]; bytes.Compare(copiedKey, key) < 0 {
				r.abortForLostRecord(copiedKey)
			} else if bytes.Equal(copiedKey, key) {
				hasKeyCopy = keyCopies.Next()
			}
		}
		isComplete = visit(key, value)
		return isComplete
	})
	if isComplete && hasKeyCopy {
		r.abortForLostRecord(keyCopies.Key()[len(r.prefix):])
	}
}

func (r checkedReader) abortForLostRecord(key []byte) {
	r.abort(fmt.Errorf("group %d has lost the record with key %q", binary.BigEndian.Uint32(r.prefix[1:]), key))
}
