package chunklog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	segmentSuffix = ".chunks"
	// recordMagic starts every record. Its last character is the format version.
	recordMagic = "BCL1"
	// RecordOverhead is the size of a record's header: magic, little-endian length and hash.
	RecordOverhead = 4 + 4 + chunk.HashSize
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// segment is one file of records. Log.indexMu guards size, liveBytes, syncedSize, writtenBackSize and hashes.
type segment struct {
	id         uint64
	file       *os.File
	descriptor int
	size       int64
	liveBytes  int64
	syncedSize int64
	// writtenBackSize is the end of what WriteBack has covered, or of what an earlier process wrote.
	writtenBackSize int64
	// hashes lists every record of the file, including removed and superseded ones.
	hashes []chunk.Hash
	// hasIOError is SegmentInfo.HasIOError.
	hasIOError atomic.Bool
}

// isUnreadable reports whether err is that of a bad sector, or of a file system that has found damage.
func isUnreadable(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EBADMSG) || errors.Is(err, unix.EUCLEAN)
}

func appendHeader(buffer []byte, hash chunk.Hash, length uint32) []byte {
	buffer = append(buffer, recordMagic...)
	buffer = binary.LittleEndian.AppendUint32(buffer, length)
	return append(buffer, hash[:]...)
}

// segmentFile is what a scan needs of an *os.File.
type segmentFile interface {
	io.ReaderAt
	io.Seeker
	Name() string
}

// recordVisitor receives the position of a record's stored bytes.
type recordVisitor func(hash chunk.Hash, offset int64, length uint32) error

// scanRecords calls visit for each record, and returns the size of the file. It stops at the first
// invalid header, such as a write that a crash interrupted. After a failed read, it returns the size and the error.
func scanRecords(file segmentFile, visit recordVisitor) (int64, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	var header [RecordOverhead]byte
	for offset := int64(0); offset+RecordOverhead <= size; {
		if _, err := file.ReadAt(header[:], offset); err != nil {
			return size, err
		}
		offset += RecordOverhead
		length := binary.LittleEndian.Uint32(header[4:])
		if string(header[:4]) != recordMagic || length > chunk.MaxStoredSize || offset+int64(length) > size {
			break
		}
		if err := visit(chunk.Hash(header[8:]), offset, length); err != nil {
			return 0, err
		}
		offset += int64(length)
	}
	return size, nil
}

func (s *segment) read(buffer []byte, hash chunk.Hash, position location) ([]byte, error) {
	stored := slices.Grow(buffer[:0], int(position.length))[:position.length]
	if _, err := s.file.ReadAt(stored, position.offset); err != nil {
		if !errors.Is(err, io.EOF) {
			s.hasIOError.Store(true)
		}
		return nil, fmt.Errorf("read chunk %s: %w", hash, errors.Join(err, chunk.ErrCorrupt))
	}
	if position.checksum != 0 && crc32.Checksum(stored, checksumTable) == position.checksum {
		return stored, nil
	}
	if err := chunk.Verify(hash, stored); err != nil {
		return nil, err
	}
	return stored, nil
}
