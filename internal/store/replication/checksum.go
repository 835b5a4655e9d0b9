package replication

import (
	"encoding/binary"
	"fmt"
	"maps"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/burst-runtime/burst/internal/store/kv"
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
	// States of cluster version 1 may have no checksum.
	if saved := decodeChecksum(state.Checksum); err == nil && state.Checksum != nil && saved.getTotal() != sum.getTotal() {
		err = fmt.Errorf("%w in group %d: the records at index %d have checksum %016x, expected %016x", errChecksumMismatch, groupID, state.Index, sum.getTotal(), saved.getTotal())
	}
	return sum, err
}
