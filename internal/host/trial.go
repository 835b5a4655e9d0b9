package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/builder"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/wire"
)

// RunTrialBuild takes a snapshot of a function and restores a copy from the image file system, as a
// deploy does, and keeps nothing. It creates no cgroup. The process must have called
// imagefs.EnterMountNamespace.
func RunTrialBuild(ctx context.Context, spec *wire.BuildSpec, bundle io.Reader) (err error) {
	directory, err := os.MkdirTemp("", "burst-trial-")
	if err != nil {
		return err
	}
	defer os.Remove(directory)
	// The temporary directory's own file system may be small, or mounted with noexec.
	if err := unix.Mount("trial", directory, "tmpfs", 0, ""); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", directory, err)
	}
	defer func() { err = errors.Join(err, unix.Unmount(directory, unix.MNT_DETACH)) }()

	logger := slog.New(slog.DiscardHandler)
	h := &Host{}
	defer func() { err = errors.Join(err, h.closeMachineResources()) }()
	if h.fileSystem, err = imagefs.Mount(imagefs.Config{Directory: filepath.Join(directory, "images"), Logger: logger}); err != nil {
		return err
	}
	if h.sandboxes, err = sandbox.NewManager(sandbox.Config{Logger: logger}); err != nil {
		return err
	}
	trial, err := builder.New(builder.Config{
		Directory: filepath.Join(directory, "builds"), FileSystem: h.fileSystem, Sandboxes: h.sandboxes,
		ChunkSize: DefaultChunkSize, NewUploader: func() builder.Uploader { return discardingUploader{} }, Logger: logger,
	})
	if err != nil {
		return err
	}
	_, err = trial.Build(ctx, spec, nil, bundle)
	return errors.Join(err, trial.Close())
}

type discardingUploader struct{}

func (discardingUploader) Put(context.Context, chunk.Hash, []byte) error { return nil }
func (discardingUploader) Flush(context.Context) (int64, error)          { return 0, nil }

func (discardingUploader) ConfirmChunks(context.Context, chunk.Source) ([]string, error) {
	return nil, nil
}
