package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/catalog"
	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/transport"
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

// Restore fills the data directory of a store that has never run. After a failure, it may be repeated.
// It returns the backup's tokens and function URLs.
func Restore(ctx context.Context, target Target, input io.Reader) (_ []Access, err error) {
	frames := &reader{ctx: ctx, input: bufio.NewReader(input), target: target}
	if actual, _ := frames.input.Peek(len(signature)); string(actual) != signature {
		return nil, fmt.Errorf("not a backup: the file starts with %q, expected %q", actual, signature)
	}
	_, _ = frames.input.Discard(len(signature)) // The bytes are buffered.
	if err := os.MkdirAll(target.DataDirectory, 0o700); err != nil {
		return nil, err
	}
	defer func() {
		if frames.importer != nil {
			err = errors.Join(err, frames.importer.Close())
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
	return filter.decisions, err
}

// reader yields the replicated state of a backup, and imports the chunks that it passes. The state ends
// only with the last frame, so a store becomes usable only after all chunks are durable.
type reader struct {
	ctx    context.Context
	input  *bufio.Reader
	target Target
	// importer is opened by the first read, when the directory is known to hold no running store.
	importer *origin.Importer
	frame    wire.BackupFrame
}

func (r *reader) Read(buffer []byte) (int, error) {
	for len(r.frame.State) == 0 {
		if r.frame.IsLast {
			return 0, io.EOF
		}
		if err := r.readFrame(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.frame.State)
	r.frame.State = r.frame.State[count:]
	return count, nil
}

func (r *reader) readFrame() (err error) {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	err = protodelim.UnmarshalOptions{MaxSize: transport.MaxMessageSize}.UnmarshalFrom(r.input, &r.frame)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the file ends before its last frame")
	}
	if err != nil || r.frame.Chunks == nil {
		return err
	}
	if r.importer == nil {
		if r.importer, err = origin.NewImporter(origin.Config{DataDirectory: r.target.DataDirectory, URL: r.target.OriginURL}); err != nil {
			return err
		}
	}
	return r.importer.Import(r.ctx, r.frame.Chunks)
}
