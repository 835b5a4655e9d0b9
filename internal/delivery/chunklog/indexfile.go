package chunklog

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// An index file holds a segment's record headers, the segment's size and a CRC-32 of both. It is never
// synced: one that is missing, damaged or for another size is rebuilt from the segment.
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

// buildIndexFile scans a segment and returns its headers. It fails only if the scan does, and then returns the headers before the failure.
func buildIndexFile(file segmentFile) (headers []byte, err error) {
	size, err := scanRecords(file, func(hash chunk.Hash, _ int64, length uint32) error {
		headers = appendHeader(headers, hash, length)
		return nil
	})
	if err == nil {
		_ = os.WriteFile(getIndexPath(file), appendTrailer(headers, size), 0o600) // A full disk must not prevent Open.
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
