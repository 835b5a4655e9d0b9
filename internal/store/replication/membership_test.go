package replication_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/storeadmin"
	"github.com/burst-runtime/burst/internal/wire"
)

func (c *testCluster) waitForState(index int, expected wire.StoreState) {
	c.t.Helper()
	c.WaitForStatus(getStoreName(index)+" is "+expected.String()+" in a fully replicated cluster", func(status *wire.StoreClusterStatus) bool {
		return status.FullyReplicated && index < len(status.Stores) && status.Stores[index].Entry.State == expected
	})
}

func TestAllStoresAreReplacedUnderTraffic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	c.writeAll(200, savedValue)
	checkHistory := c.startClients(1)
	for old := range 3 {
		c.waitForState(c.AddStore(), wire.StoreState_STORE_STATE_ACTIVE)
		require.NoError(t, replication.RemoveStore(t.Context(), c.routes, getStoreName(old)))
		c.waitForState(old, wire.StoreState_STORE_STATE_REMOVED)
	}
	for old := range 3 {
		c.Kill(old)
	}
	c.WaitFullyReplicated()
	checkHistory()
	c.requireAll(200, savedValue)
	require.Len(t, c.routes.Stores(), 3)
}

func TestSingleStoreGrowsToThree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	c.writeAll(1, savedValue)
	c.growToThree()
	c.Kill(0)
	c.requireAll(1, savedValue)
}

func TestDeadStoreIsReplacedAndRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) { store.Config.DeadStoreTimeout = 2 * time.Second })
	c.writeAll(1, savedValue)
	c.Kill(0)
	c.AddStore()
	c.waitForState(0, wire.StoreState_STORE_STATE_DEAD)
	c.writeAll(2, savedValue)
	c.Restart(0)
	c.waitForState(0, wire.StoreState_STORE_STATE_ACTIVE)
	c.WaitForStatus("three replicas of two shards and four of two control groups are spread evenly", func(status *wire.StoreClusterStatus) bool {
		var counts []uint32
		for _, store := range status.Stores {
			counts = append(counts, store.ReplicaCount)
		}
		slices.Sort(counts)
		return status.FullyReplicated && slices.Equal(counts, []uint32{3, 3, 4, 4})
	})
	c.Kill(1)
	c.requireAll(1, savedValue)
	c.requireAll(2, savedValue)
}

func TestRemovedStoreRejoinsOnlyWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 4}, nil)
	c.writeAll(1, savedValue)
	c.Kill(0)
	require.NoError(t, replication.RemoveStore(t.Context(), c.routes, "store-0"))
	c.waitForState(0, wire.StoreState_STORE_STATE_REMOVED)
	c.Restart(0)
	c.WaitForStatus("the removed store has deleted its replicas", func(status *wire.StoreClusterStatus) bool {
		store := status.Stores[0]
		return store.IsLive && store.ReplicaCount == 0 && store.Entry.State == wire.StoreState_STORE_STATE_REMOVED
	})
	c.Kill(0)
	c.Wipe(0)
	c.Restart(0)
	c.waitForState(0, wire.StoreState_STORE_STATE_ACTIVE)
	c.requireAll(1, savedValue)
}

func TestRemoveStoreRejectsUnsafeRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	require.Equal(t, codes.NotFound, status.Code(replication.RemoveStore(t.Context(), c.routes, "unknown")))
	require.Equal(t, codes.FailedPrecondition, status.Code(replication.RemoveStore(t.Context(), c.routes, "store-1")))
}

// damageContent flips the first bit from the middle of a zstd stream that changes what it decodes to. Some change
// nothing, such as one in the offset of a match within a run of equal bytes.
func damageContent(t *testing.T, compressed []byte) []byte {
	decoder, err := zstd.NewReader(nil, zstd.IgnoreChecksum(true))
	require.NoError(t, err)
	defer decoder.Close()
	content, err := decoder.DecodeAll(compressed, nil)
	require.NoError(t, err)
	for index := len(compressed) / 2; ; index++ {
		damaged := bytes.Clone(compressed)
		damaged[index] ^= 1
		if decoded, _ := decoder.DecodeAll(damaged, nil); !bytes.Equal(decoded, content) {
			return damaged
		}
	}
}

func TestClusterRestartsFromBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	large := bytes.Repeat([]byte{1}, 600<<10)
	c.writeAll(1, large)
	c.writeAll(2, savedValue)
	var backup bytes.Buffer
	require.NoError(t, storeadmin.Backup(t.Context(), c.routes, &backup))
	c.writeAll(2, []byte("after the backup"))

	restore := func(index int, disk vfs.FS, data []byte) error {
		config := c.Store(index).Config
		config.FileSystem = disk
		return replication.Restore(t.Context(), config, getStoreName(index), bytes.NewReader(data), 0, func(uint32, kv.Reader, kv.ReadWriter) error { return nil })
	}
	require.ErrorContains(t, restore(0, c.CopyDisk(0), backup.Bytes()), "already holds a store")
	damaged := damageContent(t, backup.Bytes())
	for index := range 3 {
		c.Kill(index)
		disk := vfs.NewCrashableMem()
		for _, data := range [][]byte{nil, damaged, backup.Bytes()[:backup.Len()-1]} {
			require.ErrorContains(t, restore(index, disk, data), "read backup")
		}
		if index != 1 { // One initial store starts empty.
			require.NoError(t, restore(index, disk, backup.Bytes()))
		}
		c.SetDisk(index, disk)
	}
	for index := range 3 {
		c.Restart(index)
	}
	c.reconnect()
	c.WaitFullyReplicated()
	c.Kill(0)
	c.requireAll(1, large)
	c.requireAll(2, savedValue)
}
