package replication

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Each batch that writes to a bucket also adds a segment to the bucket's index: the hashes of the new keys, and the change of the bucket's
// checksum. The index is local to a store. It is complete if the changes add up to the checksum in the applied state, and then
//
//   - no batch of the bucket is lost, so a start need not read the records, which Pebble checks whenever it does read them;
//   - the hashes rebuild the key filter.
//
// Any other index is ignored, such as that of a bucket from before cluster version 6. See journal/restart-with-many-results.md.

// A segment is two records, so that a start reads only the summaries.
const (
	tagSummary = 0 // change of the checksum, number of hashes
	tagHashes  = 1 // hashes
)

type indexSegment struct {
	checksumChange uint64
	keyHashes      []byte
}

// indexSegments holds, by bucket, the segments of one batch.
type indexSegments map[uint64]*indexSegment

// add records a write to key, which is in the bucket.
func (s indexSegments) add(bucketID uint64, key []byte, checksumChange uint64, isNew bool) {
	segment := s[bucketID]
	if segment == nil {
		segment = &indexSegment{}
		s[bucketID] = segment
	}
	if segment.checksumChange += checksumChange; isNew {
		segment.keyHashes = binary.LittleEndian.AppendUint64(segment.keyHashes, hashKey(key))
	}
}

// write adds the segments to batch, for the records under recordPrefix.
func (s indexSegments) write(batch *pebble.Batch, recordPrefix []byte) {
	for bucketID, segment := range s {
		summary := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, segment.checksumChange), uint64(len(segment.keyHashes)/8))
		// The time only makes the keys ascend, which spares them most compactions.
		suffix := append(binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano())), summary[:8]...)
		insertRecord(batch, makeIndexPrefix(recordPrefix, bucketID, tagSummary), suffix, summary)
		insertRecord(batch, makeIndexPrefix(recordPrefix, bucketID, tagHashes), suffix, segment.keyHashes)
	}
}

func makeIndexPrefix(recordPrefix []byte, bucketID uint64, tag byte) []byte {
	return slices.Concat(replaceKind(recordPrefix, kindIndex), makeBucketPrefix(bucketID), []byte{tag})
}

// deleteRecords deletes the generations or the bucket whose keys start with prefix, with their indexes and key copies.
func deleteRecords(batch *pebble.Batch, prefix []byte) {
	for _, kind := range generationKinds {
		deletePrefix(batch, replaceKind(prefix, kind))
	}
}

// bucketIndex is the sum of a bucket's summaries.
type bucketIndex struct {
	isComplete bool
	keyCount   int
}

// readIndex compares a bucket's index with its checksum in the applied state.
func (r *recordReader) readIndex(bucketID, expectedSum uint64) (index bucketIndex) {
	var sum uint64
	prefix := makeIndexPrefix(r.prefix, bucketID, tagSummary)
	scanRange(r.source, prefix, makePrefixEnd(prefix), func(_, summary []byte) bool {
		sum += binary.BigEndian.Uint64(summary)
		index.keyCount += int(binary.BigEndian.Uint64(summary[8:]))
		return true
	})
	index.isComplete = sum == expectedSum && sum != 0
	return index
}

// buildFilter returns a filter with at least the keys that the bucket had when index was read, unless ctx ends.
func (r *recordReader) buildFilter(ctx context.Context, bucketID uint64, index bucketIndex) *keyFilter {
	filter := &keyFilter{}
	if !index.isComplete {
		prefix := makeBucketPrefix(bucketID)
		r.Scan(prefix, makePrefixEnd(prefix), func(key, _ []byte) bool { filter.add(hashKey(key)); return ctx.Err() == nil })
		return filter
	}
	filter.addLevel(index.keyCount)
	prefix := makeIndexPrefix(r.prefix, bucketID, tagHashes)
	scanRange(r.source, prefix, makePrefixEnd(prefix), func(_, hashes []byte) bool {
		for ; len(hashes) > 0; hashes = hashes[8:] {
			filter.add(binary.LittleEndian.Uint64(hashes))
		}
		return ctx.Err() == nil
	})
	return filter
}
