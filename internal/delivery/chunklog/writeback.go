package chunklog

import (
	"slices"

	"golang.org/x/sys/unix"
)

// WriteBackBytes is the most that one call of WriteBack writes.
const WriteBackBytes = 1 << 20

// WriteBack moves the oldest appended bytes that are only in the page cache to the device, and waits for that. It makes nothing durable.
// It leaves the end of the newest segment until that has WriteBackBytes, and returns the bytes that it has written and those that remain.
func (l *Log) WriteBack() (writtenBytes, remainingBytes int64) {
	var oldest *segment
	var offset int64
	l.indexMu.Lock()
	for index, candidate := range slices.Backward(l.segments) {
		dirtyBytes, isNewest := candidate.size-candidate.writtenBackSize, index == len(l.segments)-1
		if !isNewest && dirtyBytes == 0 {
			break
		}
		if !isNewest || dirtyBytes >= WriteBackBytes {
			oldest, remainingBytes = candidate, remainingBytes+dirtyBytes
		}
	}
	if oldest != nil {
		offset, writtenBytes = oldest.writtenBackSize, min(oldest.size-oldest.writtenBackSize, WriteBackBytes)
		oldest.writtenBackSize += writtenBytes
	}
	l.indexMu.Unlock()
	if oldest == nil {
		return 0, 0
	}
	// The segment may have been deleted, and a read finds what a failed write has damaged.
	if conn, err := oldest.file.SyscallConn(); err == nil {
		_ = conn.Control(func(descriptor uintptr) {
			_ = unix.SyncFileRange(int(descriptor), offset, writtenBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		})
	}
	return writtenBytes, remainingBytes - writtenBytes
}
