package chunklog

import (
	"fmt"
	"path/filepath"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/durable"
)

// Sync makes every chunk in the index durable, including those that an earlier process appended.
// Chunks that it fails to make durable are removed, because the kernel reports a failed write-back
// only once and would keep serving them from memory.
func (l *Log) Sync() error {
	l.syncMu.Lock()
	defer l.syncMu.Unlock()
	sizes := map[*segment]int64{}
	newestID := l.syncedSegmentID
	l.indexMu.Lock()
	for _, candidate := range l.segments {
		if candidate.size > candidate.syncedSize {
			sizes[candidate] = candidate.size
			newestID = max(newestID, candidate.id)
		}
	}
	l.indexMu.Unlock()

	for dirty := range sizes {
		if err := dirty.file.Sync(); err != nil {
			dirty.hasIOError.Store(true)
			l.SealSegment(dirty.id)
			l.indexMu.Lock()
			l.removeTailLocked(dirty, dirty.syncedSize)
			l.indexMu.Unlock()
			return fmt.Errorf("sync chunk log: %w", err)
		}
	}
	if newestID > l.syncedSegmentID {
		if err := l.syncDirectories(); err != nil {
			return fmt.Errorf("sync chunk log: %w", err)
		}
		l.syncedSegmentID = newestID
	}
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	for dirty, size := range sizes {
		dirty.syncedSize = size
	}
	return nil
}

// IsDurable reports whether the index lists a chunk, and a Sync has covered that copy.
func (l *Log) IsDurable(hash chunk.Hash) bool {
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	position, found := l.index[hash]
	return found && position.offset < l.getSegmentLocked(position.segmentID).syncedSize
}

// syncDirectories syncs the log's directory and, the first time, the parent in which Open created it.
func (l *Log) syncDirectories() error {
	if l.syncedSegmentID == 0 {
		if err := durable.SyncDirectory(filepath.Dir(l.directory)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(l.directory)
}
