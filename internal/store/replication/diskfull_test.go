package replication

import (
	"context"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestWriteThatWaitsForSpaceIsRepeatedAtShutdown(t *testing.T) {
	ctx, shutDown := context.WithCancel(t.Context())
	defer shutDown()
	// The wait begins after the log message.
	logger := slog.New(slog.NewTextHandler(writerFunc(func(data []byte) (int, error) { shutDown(); return len(data), nil }), nil))
	fileSystem := &spaceWaitingFS{ctx: ctx, logger: logger}
	require.NoError(t, fileSystem.retry(func() error {
		if ctx.Err() == nil {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// Pebble panics in a goroutine of its own after a failed write to its log.
func TestShutdownWithAFullDiskAbortsWithAMessage(t *testing.T) {
	ctx, shutDown := context.WithCancel(t.Context())
	defer shutDown()
	config := makeOfflineConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && ctx.Err() != nil {
			return syscall.ENOSPC
		}
		return nil
	})))
	causes := make(chan error)
	config.Abort = func(err error) {
		causes <- err
		select {} // Abort does not return.
	}
	db, err := openDatabase(ctx, config)
	require.NoError(t, err)
	shutDown()
	go db.write(pebble.Sync, func(*pebble.Batch) {})
	err = <-causes
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorContains(t, err, "no acknowledged write is lost")
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
