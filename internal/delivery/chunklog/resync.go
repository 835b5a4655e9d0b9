package chunklog

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// resyncWindowBytes bounds the search for the next valid record.
	resyncWindowBytes = 3 * chunk.MaxStoredSize
	resyncBlockBytes  = 4096
	// maxResyncErrorCount bounds the failed reads of a search, because a disk may take seconds for each.
	maxResyncErrorCount = 8
)

// resyncRecords calls visit for the records between offset and size, where headers may be damaged. It finds them by
// their magic, and accepts only those that match their hash. It goes on after a failed read, and returns that error at the end.
func resyncRecords(file segmentFile, offset, size int64, visit recordVisitor) (readErr error) {
	for offset < size {
		windowOffset := offset
		window, err := readValidBlocks(file, offset, min(size, offset+resyncWindowBytes))
		readErr = cmp.Or(readErr, err)
		for start := 0; start+RecordOverhead <= len(window); start++ {
			if !bytes.HasPrefix(window[start:], []byte(recordMagic)) {
				continue
			}
			hash, length, rest := chunk.Hash(window[start+8:]), binary.LittleEndian.Uint32(window[start+4:]), window[start+RecordOverhead:]
			if int(length) > min(len(rest), chunk.MaxStoredSize) || chunk.Verify(hash, rest[:length]) != nil {
				continue
			}
			storedOffset := windowOffset + int64(start+RecordOverhead)
			if err := visit(hash, storedOffset, length); err != nil {
				return err
			}
			offset = storedOffset + int64(length)
			start = int(offset-windowOffset) - 1
		}
		if offset == windowOffset {
			break
		}
	}
	return readErr
}

// readValidBlocks returns the bytes from start to end, with zeros for the blocks that it could not read.
func readValidBlocks(file segmentFile, start, end int64) (content []byte, readErr error) {
	content = make([]byte, end-start)
	for offset, errorCount := start, 0; offset < end && errorCount < maxResyncErrorCount; {
		blockEnd := min(end, (offset/resyncBlockBytes+1)*resyncBlockBytes)
		if _, err := file.ReadAt(content[offset-start:blockEnd-start], offset); err != nil {
			errorCount, readErr = errorCount+1, err
		}
		offset = blockEnd
	}
	return content, readErr
}
