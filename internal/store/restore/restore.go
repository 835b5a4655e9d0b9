// Package restore fills a store's data directory from a backup.
package restore

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/backup/backupfile"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/durable"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/catalog"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// Target describes an initial store of the new cluster, with the values that it will be started with.
type Target struct {
	Name          string
	DataDirectory string
	Stores        []*wire.Store
	OriginURL     string
	// KeptAccess holds KeepAll, or the names of the tokens and URLs that stay valid. Stores that were
	// restored with different names belong to different clusters.
	KeptAccess []string
}

// FillStore fills the data directory of a store that has never run, and returns the backup's tokens and function URLs.
// A failure leaves the directory as it was, except for the name of an owner object that could not be deleted, which a
// repeat reuses. After a crash, it may be repeated too.
func FillStore(ctx context.Context, target Target, input io.Reader) (_ []Access, err error) {
	frames := &reader{ctx: ctx, target: target}
	if frames.input, err = backupfile.NewReader(input); err != nil {
		return nil, err
	}
	previousEntries, err := os.ReadDir(target.DataDirectory)
	if errors.Is(err, os.ErrNotExist) {
		if err = os.MkdirAll(target.DataDirectory, 0o700); err == nil {
			err = durable.SyncDirectory(filepath.Join(target.DataDirectory, ".."))
		}
	}
	if err != nil {
		return nil, err
	}
	defer func() {
		if frames.importer != nil {
			err = errors.Join(err, frames.importer.Close())
			if err != nil {
				err = errors.Join(err, frames.importer.Abort(ctx))
			}
		}
		if err != nil && frames.isStarted || errors.Is(err, replication.ErrBackupTooLarge) {
			err = errors.Join(err, removeNewEntries(target.DataDirectory, previousEntries))
		}
	}()
	config := replication.Config{DataDirectory: target.DataDirectory, Stores: target.Stores}
	filter := &accessFilter{keptNames: target.KeptAccess}
	err = replication.Restore(ctx, config, target.Name, frames, filter.computeHash(), func(groupID uint32, restored kv.Reader, state kv.ReadWriter) error {
		if groupID != router.CatalogGroup {
			return ledger.AmendRestored(restored, state, func(function string) bool { return filter.isKept(formatURLName(function)) })
		}
		// The shards were copied before the catalog, so they may lack its latest deploys.
		if err := catalog.AmendRestored(restored, state, filter); err != nil {
			return err
		}
		return filter.checkNames()
	})
	if err != nil {
		return nil, err
	}
	return filter.decisions, nil
}

func removeNewEntries(directory string, previousEntries []os.DirEntry) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != origin.RestoreOwnerFile && !slices.ContainsFunc(previousEntries, func(previous os.DirEntry) bool { return previous.Name() == entry.Name() }) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// reader yields the replicated state of a backup, and imports the chunks that it passes. The state ends
// only with the last frame, so a store becomes usable only after the checksum has matched and all chunks are durable.
type reader struct {
	ctx    context.Context
	input  *backupfile.Reader
	target Target
	// isStarted is set by the first read, when the directory is known to hold no store. importer is opened after it.
	isStarted bool
	importer  *origin.Importer
	frame     wire.BackupFrame
}

func (r *reader) Read(buffer []byte) (int, error) {
	r.isStarted = true
	for len(r.frame.State) == 0 {
		if err := r.readFrame(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.frame.State)
	r.frame.State = r.frame.State[count:]
	return count, nil
}

func (r *reader) readFrame() error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	encoded, err := r.input.ReadFrame()
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(encoded, &r.frame); err != nil || r.frame.Chunks == nil {
		return err
	}
	if r.importer == nil {
		if r.importer, err = origin.NewImporter(origin.Config{DataDirectory: r.target.DataDirectory, URL: r.target.OriginURL}); err != nil {
			return err
		}
		r.importer.LimitToStore(r.target.Name, r.target.Stores)
	}
	return r.importer.Import(r.ctx, r.frame.Chunks)
}
