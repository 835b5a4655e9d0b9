package replication

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// checksum is the sum of the hashes of a group's records. It does not depend on the order of the writes
// or on the storage engine. Each kv bucket has a sum of its own, so that deleting one reads nothing.
type checksum struct {
	unbucketed uint64
	// buckets has no zero values.
	buckets map[uint64]uint64
}

func decodeChecksum(encoded *wire.StateChecksum) checksum {
	return checksum{encoded.GetUnbucketed(), maps.Clone(encoded.GetBuckets())}
}

func (c *checksum) encode() *wire.StateChecksum {
	return &wire.StateChecksum{Unbucketed: c.unbucketed, Buckets: maps.Clone(c.buckets)}
}

func hashRecord(key, value []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(xxhash.Sum64(key))
	_, _ = digest.Write(value) // never fails
	return digest.Sum64()
}

func findBucket(key []byte) (id uint64, isBucketed bool) {
	if len(key) < kv.BucketPrefixBytes || key[0] != kv.BucketTable {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[1:]), true
}

func (c *checksum) add(key, value []byte) { c.adjust(key, hashRecord(key, value)) }

func (c *checksum) adjust(key []byte, difference uint64) {
	id, isBucketed := findBucket(key)
	if !isBucketed {
		c.unbucketed += difference
		return
	}
	if c.buckets == nil {
		c.buckets = map[uint64]uint64{}
	}
	if c.buckets[id] += difference; c.buckets[id] == 0 {
		delete(c.buckets, id)
	}
}

func (c *checksum) getTotal() uint64 {
	total := c.unbucketed
	for _, sum := range c.buckets {
		total += sum
	}
	return total
}

// verifyRecords passes the records of a group's state to visit, and returns their
// checksum. It returns errChecksumMismatch if the state has another one, or the first error of visit.
func verifyRecords(view pebble.Reader, groupID uint32, state *wire.AppliedState, visit func(key, value []byte) error) (sum checksum, err error) {
	newRecordReader(view, groupID, state).Scan(nil, nil, func(key, value []byte) bool {
		sum.add(key, value)
		err = visit(key, value)
		return err == nil
	})
	return sum, cmp.Or(err, sum.compare(groupID, state))
}

// verifyUnindexedRecords is verifyRecords that does not read the buckets with a complete index, but takes their sums from it.
func verifyUnindexedRecords(ctx context.Context, view pebble.Reader, groupID uint32, state *wire.AppliedState) error {
	var sum checksum
	records, isIncomplete := newRecordReader(view, groupID, state), map[uint64]bool{}
	records.scanWithSkips(func(key, value []byte) (skippedPrefix []byte) {
		if id, isBucketed := findBucket(key); isBucketed && ctx.Err() != nil {
			return makeBucketPrefix(id)
		} else if isBucketed && !isIncomplete[id] {
			if expected := state.Checksum.GetBuckets()[id]; records.readIndex(id, expected).isComplete {
				sum.adjust(key, expected)
				return makeBucketPrefix(id)
			}
			isIncomplete[id] = true
		}
		sum.add(key, value)
		return nil
	})
	return cmp.Or(ctx.Err(), sum.compare(groupID, state))
}

// compare returns errChecksumMismatch if state has another checksum. States of cluster version 1 may have none.
func (c *checksum) compare(groupID uint32, state *wire.AppliedState) error {
	if saved := decodeChecksum(state.Checksum); state.Checksum != nil && saved.getTotal() != c.getTotal() {
		return fmt.Errorf("%w in group %d: the records at index %d have checksum %016x, expected %016x", errChecksumMismatch, groupID, state.Index, c.getTotal(), saved.getTotal())
	}
	return nil
}
