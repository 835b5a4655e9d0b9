package replication

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncedFileName, inside the database directory, holds the number of a synced write and its hash.
const syncedFileName = "SYNCED"

// writeChain numbers the synced writes, so that a start notices lost ones. Pebble reads a damaged end of
// its manifest or of its write-ahead log as the end of the file, and does not notice a missing log.
//
// Write n sets the key of n and deletes that of n-1. If writes are lost and later ones survive, two keys
// remain. If the last ones are lost, the key is below the number in the SYNCED file. That file is never
// synced, so after a power loss it is only a lower bound, or unreadable and ignored.
type writeChain struct {
	number uint64
	// file is nil if it could not be created.
	file vfs.File
}

func makeChainKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kindChain}, number)
}

func encodeSyncedNumber(number uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, number)
	return binary.BigEndian.AppendUint64(encoded, xxhash.Sum64(encoded))
}

// verifyWriteChain returns the number of the last write, or an error if writes are missing.
func verifyWriteChain(view pebble.Reader, fileSystem vfs.FS, directory string) (uint64, error) {
	var numbers []uint64
	scanRange(view, []byte{kindChain}, []byte{kindChain + 1}, func(key, _ []byte) bool {
		numbers = append(numbers, binary.BigEndian.Uint64(key[1:]))
		return true
	})
	var last uint64
	if len(numbers) > 1 {
		return 0, fmt.Errorf("write %d is lost, although write %d is present", numbers[0]+1, numbers[1])
	} else if len(numbers) == 1 {
		last = numbers[0]
	}
	if synced := readSyncedNumber(fileSystem, directory); last < synced {
		return 0, fmt.Errorf("the last write is %d, although write %d was synced", last, synced)
	}
	return last, nil
}

// readSyncedNumber returns zero if the file is missing or damaged.
func readSyncedNumber(fileSystem vfs.FS, directory string) uint64 {
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, syncedFileName))
	if err != nil {
		return 0
	}
	defer file.Close()
	var content [16]byte
	_, _ = file.ReadAt(content[:], 0) // A short read fails the comparison.
	if number := binary.BigEndian.Uint64(content[:]); content == [16]byte(encodeSyncedNumber(number)) {
		return number
	}
	return 0
}

// extend makes batch the next write.
func (c *writeChain) extend(batch *pebble.Batch) {
	// Each key is set once, so its deletion can cancel it and leave no tombstone.
	mustSucceed(batch.SingleDelete(makeChainKey(c.number), nil))
	c.number++
	mustSucceed(batch.Set(makeChainKey(c.number), nil, nil))
}

// recordSync notes that the last write is durable.
func (c *writeChain) recordSync() {
	if c.file != nil {
		_, _ = c.file.WriteAt(encodeSyncedNumber(c.number), 0) // An older number is still a lower bound.
	}
}
