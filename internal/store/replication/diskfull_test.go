package replication

import (
	"context"
	"log/slog"
	"syscall"
	"testing"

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
	require.ErrorIs(t, fileSystem.retry(func() error { return syscall.ENOSPC }), syscall.ENOSPC)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
