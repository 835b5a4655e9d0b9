package chunklog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
	for dirty, size := range sizes {
		dirty.syncedSize = size
	}
	return nil
}

// syncDirectories syncs the log's directory and, the first time, the parent in which Open created it.
func (l *Log) syncDirectories() error {
	if l.syncedSegmentID == 0 {
		if err := syncDirectory(filepath.Dir(l.directory)); err != nil {
			return err
		}
	}
	return syncDirectory(l.directory)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
