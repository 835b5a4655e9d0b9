package chunklog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	segmentSuffix = ".chunks"
	// recordMagic starts every record. Its last character is the format version.
	recordMagic = "BCL1"
	// RecordOverhead is the size of a record's header: magic, little-endian length and hash.
	RecordOverhead = 4 + 4 + chunk.HashSize
)

// segment is one file of records. Log.indexMu guards size, liveBytes, syncedSize and hashes.
type segment struct {
	id         uint64
	file       *os.File
	size       int64
	liveBytes  int64
	syncedSize int64
	// hashes lists every record of the file, including removed and superseded ones.
	hashes []chunk.Hash
}

func appendHeader(buffer []byte, hash chunk.Hash, length uint32) []byte {
	buffer = append(buffer, recordMagic...)
	buffer = binary.LittleEndian.AppendUint32(buffer, length)
	return append(buffer, hash[:]...)
}

// recordVisitor receives the position of a record's stored bytes.
type recordVisitor func(hash chunk.Hash, offset int64, length uint32) error

// scanRecords calls visit for each record, and returns the size of the file. It stops at the first
// invalid header, such as a write that a crash interrupted.
func scanRecords(file *os.File, visit recordVisitor) (int64, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	var header [RecordOverhead]byte
	for offset := int64(0); offset+RecordOverhead <= size; {
		if _, err := file.ReadAt(header[:], offset); err != nil {
			return 0, err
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

// Corrupt changes one byte of every chunk in every log below directory, for fault injection.
// The logs must be closed.
func Corrupt(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || filepath.Ext(path) != segmentSuffix {
			return err
		}
		if err := corruptSegment(path); err != nil {
			return fmt.Errorf("corrupt segment %s: %w", path, err)
		}
		return nil
	})
}

func corruptSegment(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, err = scanRecords(file, func(_ chunk.Hash, offset int64, length uint32) error {
		var value [1]byte
		offset += int64(length / 2)
		if _, err := file.ReadAt(value[:], offset); err != nil {
			return err
		}
		// An increment, unlike an inversion, is not undone by a second call.
		_, err := file.WriteAt([]byte{value[0] + 1}, offset)
		return err
	})
	return errors.Join(err, file.Close())
}
