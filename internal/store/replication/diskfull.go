package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/burst-runtime/burst/internal/clock"
)

const spaceRetryInterval = 100 * time.Millisecond

// spaceWaitingFS turns a full disk into a slow one: an operation that fails for lack of space is
// repeated until it succeeds, or ends the process once ctx has ended. Pebble cannot continue after a failed log write, whereas a
// stalled store hands over its leaderships and resumes by itself. A failed sync is never repeated,
// because the kernel may have dropped the dirty pages.
type spaceWaitingFS struct {
	vfs.FS
	ctx    context.Context
	logger *slog.Logger
	// abort does not return.
	abort func(error)
	// gate, if it is not nil, runs the operations instead.
	gate *fullDiskGate
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (f *spaceWaitingFS) retry(operation func() error) error {
	if f.gate != nil {
		return f.gate.runOperation(operation)
	}
	for isFirst := true; ; isFirst = false {
		isLast := f.ctx.Err() != nil
		err := operation()
		if !isDiskFull(err) {
			return err
		}
		if isLast {
			f.abort(fmt.Errorf("the store has stopped without closing its database, because its disk is full; no acknowledged write is lost: %w", err))
		}
		if isFirst {
			f.logger.Error("store disk is full; writes wait for free space", "error", err)
		}
		clock.Sleep(f.ctx, spaceRetryInterval) // A shutdown ends the wait with one more try.
	}
}

func (f *spaceWaitingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &spaceWaitingFile{fileSystem: f}
	if err := f.retry(func() (err error) { file.File, err = open(); return err }); err != nil {
		return nil, err
	}
	return file, nil
}

func (f *spaceWaitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *spaceWaitingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *spaceWaitingFS) Rename(oldName, newName string) error {
	return f.retry(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *spaceWaitingFS) Unwrap() vfs.FS { return f.FS }

type spaceWaitingFile struct {
	vfs.File
	fileSystem *spaceWaitingFS
}

func (f *spaceWaitingFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fileSystem.retry(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}
