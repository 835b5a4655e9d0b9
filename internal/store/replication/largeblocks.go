package replication

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minCheckedBlockBytes is the size of a block from which Pebble's own report of a mismatch takes seconds.
	minCheckedBlockBytes = 128 << 10
	// A block of a table ends with a CRC-32C, which is rotated and offset as in LevelDB's format.
	blockChecksumBytes, blockChecksumRotation, blockChecksumOffset = 4, -15, 0xa282ead8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// blockCheckingFS fails the read of a large damaged block. After a mismatch, Pebble 2.1.7 searches for a flipped bit,
// and computes the checksum of the whole block 327,680 times. For a block with a 6 MB event that takes minutes, in
// which the store neither works nor stops. Pebble reads each block of a local table with one ReadAt.
type blockCheckingFS struct{ vfs.FS }

func (f blockCheckingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return blockCheckingFile{file}, nil
}

func (f blockCheckingFS) Unwrap() vfs.FS { return f.FS }

type blockCheckingFile struct{ vfs.File }

func (f blockCheckingFile) ReadAt(block []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(block, offset)
	if err != nil || count < minCheckedBlockBytes {
		return count, err
	}
	content, expected := block[:count-blockChecksumBytes], binary.LittleEndian.Uint32(block[count-blockChecksumBytes:])
	if actual := bits.RotateLeft32(crc32.Checksum(content, castagnoliTable), blockChecksumRotation) + blockChecksumOffset; actual != expected {
		return 0, fmt.Errorf("%w: the block of %d bytes at offset %d has checksum %08x, expected %08x", pebble.ErrCorruption, count, offset, actual, expected)
	}
	return count, nil
}
