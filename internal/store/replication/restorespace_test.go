package replication_test

import (
	"bytes"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

// The disk fills at the first write to each kind of file. Pebble writes its log from a goroutine of its own.
func TestRestoreOntoAFullDiskFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	c.writeAll(1, savedValue)
	backup, config := c.takeBackup(), c.Store(0).Config
	config.Logger = slog.New(slog.DiscardHandler)
	for _, name := range []string{"MANIFEST", ".dbtmp", ".log"} {
		var isFull atomic.Bool
		config.FileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && (isFull.Load() || strings.Contains(operation.Path, name)) {
				isFull.Store(true)
				return syscall.ENOSPC
			}
			return nil
		}))
		outcome := make(chan error, 1)
		go func() {
			outcome <- replication.Restore(t.Context(), config, getStoreName(0), bytes.NewReader(backup), 0, func(uint32, kv.Reader, kv.ReadWriter) error { return nil })
		}()
		select {
		case err := <-outcome:
			require.ErrorIs(t, err, replication.ErrBackupTooLarge, name)
		case <-time.After(testTimeout):
			require.FailNow(t, "the restore waits for space", name)
		}
	}
}
