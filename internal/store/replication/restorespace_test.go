package replication_test

import (
	"bytes"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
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

// Each copy of a group has 1 MiB of records, a payload of its own, and one that all copies of that group keep.
func TestRestoreKeepsNoSpaceForEarlierAttemptsOfABackup(t *testing.T) {
	t.Parallel()
	for name, groupIDs := range map[string][]uint32{"all shards start again": {1, 2, 1, 1, 2, 1, 2, 0, 0}, "one shard starts again": {1, 1, 2, 2, 2, 0}} {
		var backup bytes.Buffer
		compressor, err := zstd.NewWriter(&backup, zstd.WithEncoderLevel(zstd.SpeedFastest))
		require.NoError(t, err)
		_, err = protodelim.MarshalTo(compressor, &wire.BackupHeader{FormatVersion: clusterversion.Latest, BackupId: 1, ShardCount: 2})
		require.NoError(t, err)
		random, shared, expected := rand.NewChaCha8([32]byte{}), kv.NewPayload(100), map[uint32][]byte{}
		var ownPayloads []kv.Payload
		for _, groupID := range groupIDs {
			own, value := kv.NewPayload(100), make([]byte, 1<<20)
			_, _ = random.Read(value) // never fails
			part := &wire.SnapshotPart{Header: &wire.SnapshotHeader{Group: groupID, State: &wire.AppliedState{Index: 1, Term: 1}}, IsLast: true}
			for _, field := range [][]byte{[]byte("key"), value, shared.EncodeKey(), generatePayload(shared), own.EncodeKey(), generatePayload(own)} {
				part.Records = protowire.AppendBytes(part.Records, field)
			}
			_, err = protodelim.MarshalTo(compressor, part)
			require.NoError(t, err)
			if expected[groupID] = value; groupID == payloadGroup {
				ownPayloads = append(ownPayloads, own)
			}
		}
		require.NoError(t, compressor.Close())

		disk, actual := vfs.NewMem(), map[uint32][]byte{}
		config := replication.Config{FileSystem: disk, DataDirectory: replicationtest.DataDirectory, Logger: slog.New(slog.DiscardHandler), Stores: []*wire.Store{{Name: "store", Address: "127.0.0.1:1"}}}
		require.NoError(t, replication.Restore(t.Context(), config, "store", &backup, 0, func(groupID uint32, restored kv.Reader, _ kv.ReadWriter) error {
			actual[groupID], _ = restored.Get([]byte("key"))
			return nil
		}), name)
		require.True(t, maps.EqualFunc(expected, actual, bytes.Equal), name)
		require.True(t, hasPayload(disk, shared), name)
		for index, own := range ownPayloads {
			require.Equal(t, index == len(ownPayloads)-1, hasPayload(disk, own), "%s: payload %d", name, index)
		}
		tableBytes, err := replication.CountTableBytes(disk)
		require.NoError(t, err)
		require.InDelta(t, 3<<20, tableBytes, 1<<19, name)
	}
}
