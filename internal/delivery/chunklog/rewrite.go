package chunklog

import (
	"cmp"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// RewriteSegment moves a segment's chunks to the end of the log, and deletes the segment once they are durable there.
// After a failure the segment stays, and serves the chunks whose new copies are not durable. The caller prevents
// concurrent calls of Remove and Sync.
func (l *Log) RewriteSegment(segmentID uint64) error {
	l.SealSegment(segmentID)
	if err := l.Sync(); err != nil {
		return err
	}
	positions := map[chunk.Hash]location{}
	for _, record := range l.ListRecords(segmentID) {
		stored, err := l.Read(record.Hash)
		if err != nil {
			return l.finishMove(positions, err)
		}
		l.indexMu.Lock()
		if position, found := l.index[record.Hash]; found {
			positions[record.Hash] = position
		}
		l.indexMu.Unlock()
		if err := l.Append(record.Hash, stored, record.Tag); err != nil {
			return l.finishMove(positions, err)
		}
	}
	if err := l.finishMove(positions, nil); err != nil {
		return err
	}
	return l.DeleteSegment(segmentID)
}

// finishMove syncs the copies that were made from positions, and returns moveErr or else the error of the sync.
func (l *Log) finishMove(positions map[chunk.Hash]location, moveErr error) error {
	syncErr := l.Sync()
	if syncErr != nil {
		l.indexMu.Lock()
		defer l.indexMu.Unlock()
		for hash, position := range positions {
			l.insertLocked(hash, position)
		}
	}
	return cmp.Or(moveErr, syncErr)
}
