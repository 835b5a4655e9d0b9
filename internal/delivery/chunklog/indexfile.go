package chunklog

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/durable"
)

// An index file holds a segment's record headers, the segment's size and a CRC-32 of both. It is synced only
// for a damaged segment. One that is missing, damaged or for another size is rebuilt from the segment.
const (
	indexSuffix      = ".index"
	indexTrailerSize = 8 + crc32.Size
)

func getIndexPath(file segmentFile) string {
	return strings.TrimSuffix(file.Name(), segmentSuffix) + indexSuffix
}

func appendTrailer(headers []byte, segmentSize int64) []byte {
	content := binary.LittleEndian.AppendUint64(headers, uint64(segmentSize))
	return binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

type fileWriter func(path string, content []byte, mode os.FileMode) error

// writeIndexFile ignores errors, because a full disk must not prevent Open. The next Open then scans the segment.
func writeIndexFile(file segmentFile, headers []byte, segmentSize int64, writeFile fileWriter) {
	_ = writeFile(getIndexPath(file), appendTrailer(headers, segmentSize), 0o600)
}

// sealActiveSegment writes the index file from memory, where no header is damaged. It requires writeMu.
func (l *Log) sealActiveSegment(writeFile fileWriter) {
	if l.active != nil && l.hasIndexFiles {
		writeIndexFile(l.active.file, l.activeHeaders, l.active.size, writeFile)
	}
	l.active, l.activeHeaders = nil, l.activeHeaders[:0]
}

// sealDamagedSegment ends the appends to a segment that has failed a read, and syncs its index file. The damage
// may include a header, and a scan finds no record behind that.
func (l *Log) sealDamagedSegment(damaged *segment) {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	if l.active == damaged {
		l.sealActiveSegment(durable.WriteFile)
	}
}

// buildIndexFile scans a segment and returns its headers. It fails only if the scan does, and then returns the headers before the failure.
func buildIndexFile(file segmentFile) (headers []byte, err error) {
	size, err := scanRecords(file, func(hash chunk.Hash, _ int64, length uint32) error {
		headers = appendHeader(headers, hash, length)
		return nil
	})
	if err == nil {
		writeIndexFile(file, headers, size, os.WriteFile)
	}
	return headers, err
}

func readIndexFile(file segmentFile, segmentSize int64) (headers []byte, isValid bool) {
	content, err := os.ReadFile(getIndexPath(file))
	if err != nil || len(content)%RecordOverhead != indexTrailerSize {
		return nil, false
	}
	headers = slices.Clip(content[:len(content)-indexTrailerSize])
	return headers, slices.Equal(content, appendTrailer(headers, segmentSize))
}

// scanIndexedRecords is scanRecords by way of the segment's index file.
func scanIndexedRecords(file segmentFile, visit recordVisitor) (int64, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	headers, isValid := readIndexFile(file, size)
	var scanErr error
	if !isValid {
		headers, scanErr = buildIndexFile(file)
	}
	offset := int64(0)
	for header := range slices.Chunk(headers, RecordOverhead) {
		length := binary.LittleEndian.Uint32(header[4:])
		if err := visit(chunk.Hash(header[8:]), offset+RecordOverhead, length); err != nil {
			return 0, err
		}
		offset += RecordOverhead + int64(length)
	}
	return size, scanErr
}
