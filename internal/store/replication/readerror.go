package replication

import (
	"errors"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readErrorMarkerName, inside the database directory, makes the next start read every table, however large the database is.
// A partial verification could miss the unreadable block, and the store would exit on it again.
const readErrorMarkerName = "READ-ERROR"

// readErrorMarkingFS leaves that marker when a read of a table fails with EIO.
type readErrorMarkingFS struct {
	vfs.FS
	db *database
}

func (f readErrorMarkingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return readErrorMarkingFile{file, f.db}, nil
}

func (f readErrorMarkingFS) Unwrap() vfs.FS { return f.FS }

type readErrorMarkingFile struct {
	vfs.File
	db *database
}

func (f readErrorMarkingFile) ReadAt(block []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(block, offset)
	if errors.Is(err, syscall.EIO) {
		err = errors.Join(err, f.db.createMarker(readErrorMarkerName))
	}
	return count, err
}
