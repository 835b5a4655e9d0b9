package chunklog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// maxWriteCount is the number of records, of two parts each, that one system call takes.
const maxWriteCount = 512

// Entry is a verified chunk to append.
type Entry struct {
	Record
	Stored []byte
}

// Append writes a chunk, superseding any earlier copy. The caller has verified it.
func (l *Log) Append(hash chunk.Hash, stored []byte, tag uint32) error {
	return l.AppendBatch([]Entry{{Record: Record{Hash: hash, Tag: tag}, Stored: stored}})
}

// AppendBatch is Append with few writes. After an error, a prefix of entries is in the log.
func (l *Log) AppendBatch(entries []Entry) error {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	for len(entries) > 0 {
		count, err := l.appendToSegment(entries)
		if err != nil {
			return fmt.Errorf("append chunk %s: %w", entries[0].Hash, err)
		}
		entries = entries[count:]
	}
	return nil
}

// appendToSegment writes the first entry and those after it that fit the same segment, and returns their
// number. It requires writeMu.
func (l *Log) appendToSegment(entries []Entry) (count int, err error) {
	if l.closed {
		return 0, os.ErrClosed
	}
	if l.active == nil || l.active.size > 0 && l.active.size+RecordOverhead+int64(len(entries[0].Stored)) > l.segmentSize {
		l.sealActiveSegment(os.WriteFile)
		created, err := l.openSegment(l.lastSegmentID + 1)
		if err != nil {
			return 0, err
		}
		l.active = created
	}
	target := l.active
	// The chunks are written from where they are. A buffer for them would be new memory in a host's first burst.
	entries = entries[:min(len(entries), maxWriteCount)]
	headers, parts, byteCount := make([]byte, 0, len(entries)*RecordOverhead), make([][]byte, 0, 2*len(entries)), 0
	for _, entry := range entries {
		if count > 0 && target.size+int64(byteCount+RecordOverhead+len(entry.Stored)) > l.segmentSize {
			break
		}
		headers = appendHeader(headers, entry.Hash, uint32(len(entry.Stored)))
		parts = append(parts, headers[count*RecordOverhead:], entry.Stored)
		count, byteCount = count+1, byteCount+RecordOverhead+len(entry.Stored)
	}
	writtenBytes, err := unix.Pwritev(target.descriptor, parts, target.size)
	for errors.Is(err, unix.EINTR) {
		writtenBytes, err = unix.Pwritev(target.descriptor, parts, target.size)
	}
	if err == nil && writtenBytes < byteCount {
		err = unix.ENOSPC // A write to a file is short only for lack of space.
	}
	if err != nil {
		return 0, errors.Join(err, target.file.Truncate(target.size))
	}
	if l.hasIndexFiles {
		l.activeHeaders = append(l.activeHeaders, headers...)
	}

	var checksums [maxWriteCount]uint32
	for index := 0; index < count && l.usesChecksums; index++ {
		checksums[index] = crc32.Checksum(entries[index].Stored, checksumTable)
	}

	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	for index, entry := range entries[:count] {
		l.insertLocked(entry.Hash, location{segmentID: target.id, offset: target.size + RecordOverhead, length: uint32(len(entry.Stored)), tag: entry.Tag, checksum: checksums[index]})
		target.size += RecordOverhead + int64(len(entry.Stored))
	}
	l.size += int64(byteCount)
	return count, nil
}
