package replication

import (
	"context"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Flushes and compactions are bulk work too, but commits stop if those fall far behind. So they are paced only while at most
// maxPacedMemTableCount memtables, and half of those at which writes stop, wait for a flush, and level 0 has at most maxPacedSublevelCount sublevels.
const (
	maxPacedMemTableCount = 4
	maxPacedSublevelCount = 2 * level0CompactionThreshold
	// tableStepBytes is the part of a table that takes one turn of the pacer.
	tableStepBytes = 256 << 10
)

// tablePacingFS paces the writes to new tables.
type tablePacingFS struct {
	vfs.FS
	ctx context.Context
	// pacer is nil while the writes must not wait.
	pacer atomic.Pointer[bulkPacer]
}

func (f *tablePacingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &pacedTable{File: file, fileSystem: f}, nil
}

func (f *tablePacingFS) Unwrap() vfs.FS { return f.FS }

type pacedTable struct {
	vfs.File
	fileSystem   *tablePacingFS
	unpacedBytes int
}

func (t *pacedTable) Write(data []byte) (int, error) {
	if t.unpacedBytes += len(data); t.unpacedBytes >= tableStepBytes {
		if pacer := t.fileSystem.pacer.Load(); pacer != nil {
			_ = pacer.waitForTurn(t.fileSystem.ctx, t.unpacedBytes) // A store that stops finishes the table at once.
		}
		t.unpacedBytes = 0
	}
	return t.File.Write(data)
}

// updateTablePacing paces the tables with pacer, unless metrics show a backlog.
func (d *database) updateTablePacing(pacer *bulkPacer, metrics *pebble.Metrics) {
	if metrics.MemTable.Size > uint64(min(maxPacedMemTableCount, d.maxMemTableCount/2))*memTableBytes || metrics.Levels[0].Sublevels > maxPacedSublevelCount {
		pacer = nil
	}
	d.tables.pacer.Store(pacer)
}
