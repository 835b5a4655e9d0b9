package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// spareLogCount covers the log in use and those whose memtables are being flushed.
	spareLogCount = 3
	// A spare is written in paced steps, so that it delays no commit by much.
	spareLogStepBytes    = 1 << 20
	spareLogStepInterval = 20 * time.Millisecond

	logWriteCategory vfs.DiskWriteCategory = "pebble-wal"
)

// spareLogFS gives Pebble write-ahead log files whose blocks are already written. Syncing an overwrite
// needs no commit of the file system's journal, which halves its time. Pebble recycles its logs for
// the same reason, but only reaches full-size ones after the first burst of writes.
type spareLogFS struct {
	vfs.FS
	spares chan string
}

func newSpareLogFS(fileSystem vfs.FS) *spareLogFS {
	return &spareLogFS{FS: fileSystem, spares: make(chan string, spareLogCount)}
}

// prepare writes the spares into directory.
func (f *spareLogFS) prepare(ctx context.Context, directory string) error {
	for index := range spareLogCount {
		path := f.PathJoin(directory, fmt.Sprint("spare-", index))
		if err := f.writeZeros(ctx, path); err != nil {
			return errors.Join(err, f.Remove(path))
		}
		f.spares <- path
	}
	return nil
}

func (f *spareLogFS) writeZeros(ctx context.Context, path string) error {
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	zeros := make([]byte, spareLogStepBytes)
	for range memTableBytes / spareLogStepBytes {
		if !clock.Sleep(ctx, spareLogStepInterval) {
			return ctx.Err()
		}
		if _, err := file.Write(zeros); err != nil {
			return err
		}
		if err := file.SyncData(); err != nil {
			return err
		}
	}
	return nil
}

// takeSpare returns a spare renamed to name, or nil if none can be used.
func (f *spareLogFS) takeSpare(name string) vfs.File {
	select {
	case spare := <-f.spares:
		if file, err := f.FS.ReuseForWrite(spare, name, logWriteCategory); err == nil {
			return file
		}
	default:
	}
	return nil
}

func (f *spareLogFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == logWriteCategory {
		if file := f.takeSpare(name); file != nil {
			return file, nil
		}
	}
	return f.FS.Create(name, category)
}

// ReuseForWrite replaces a recycled log that is too short to be overwritten for long.
func (f *spareLogFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if info, err := f.Stat(oldName); err == nil && info.Size() < memTableBytes/2 {
		if file := f.takeSpare(newName); file != nil {
			_ = f.Remove(oldName) // The next start deletes an obsolete log too.
			return file, nil
		}
	}
	return f.FS.ReuseForWrite(oldName, newName, category)
}

func (f *spareLogFS) Unwrap() vfs.FS { return f.FS }
