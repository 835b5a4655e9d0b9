package chunklog

import (
	"errors"
	"fmt"
	"os"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// Entry is a verified chunk to append.
type Entry struct {
	Record
	Stored []byte
}

// Append writes a chunk, superseding any earlier copy. The caller has verified it.
func (l *Log) Append(hash chunk.Hash, stored []byte, tag uint32) error {
	return l.AppendBatch([]Entry{{Record: Record{Hash: hash, Tag: tag}, Stored: stored}})
}

// AppendBatch is Append with one write for each segment. After an error, a prefix of entries is in the log.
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
		if l.active != nil && l.hasIndexFiles {
			_, _ = buildIndexFile(l.active.file) // Without it, the next Open scans the segment.
		}
		created, err := l.openSegment(l.lastSegmentID + 1)
		if err != nil {
			return 0, err
		}
		l.active = created
	}
	target := l.active
	l.writeBuffer = l.writeBuffer[:0]
	for _, entry := range entries {
		if count > 0 && target.size+int64(len(l.writeBuffer)+RecordOverhead+len(entry.Stored)) > l.segmentSize {
			break
		}
		l.writeBuffer = append(appendHeader(l.writeBuffer, entry.Hash, uint32(len(entry.Stored))), entry.Stored...)
		count++
	}
	if _, err := target.file.WriteAt(l.writeBuffer, target.size); err != nil {
		return 0, errors.Join(err, target.file.Truncate(target.size))
	}

	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	for _, entry := range entries[:count] {
		l.insertLocked(entry.Hash, location{segmentID: target.id, offset: target.size + RecordOverhead, length: uint32(len(entry.Stored)), tag: entry.Tag})
		target.size += RecordOverhead + int64(len(entry.Stored))
	}
	l.size += int64(len(l.writeBuffer))
	return count, nil
}
