package replication_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

func TestRestoreImportsEachShardOnThreeStores(t *testing.T) {
	t.Parallel()
	const storeCount, shardCount = 6, 4
	c := startCluster(t, replicationtest.Config{StoreCount: storeCount, ShardCount: shardCount}, nil)
	c.writeAll(1, savedValue)
	backup, importCounts := c.takeBackup(), map[uint32]int{}
	for index := range storeCount {
		c.Kill(index)
		c.Wipe(index)
		config := c.Store(index).Config
		config.FileSystem = c.Disk(index)
		restoreStore := func(data []byte) error {
			return replication.Restore(t.Context(), config, getStoreName(index), bytes.NewReader(data), 0, func(groupID uint32, _ kv.Reader, _ kv.ReadWriter) error {
				importCounts[groupID]++
				return nil
			})
		}
		for _, damaged := range [][]byte{damageContent(t, backup), backup[:len(backup)-1]} {
			require.ErrorContains(t, restoreStore(damaged), "read backup")
		}
		require.NoError(t, restoreStore(backup))
	}
	require.Equal(t, map[uint32]int{router.CatalogGroup: storeCount, 1: 3, 2: 3, 3: 3, 4: 3}, importCounts)

	c.Wipe(0) // One initial store starts empty.
	for index := range storeCount {
		c.Restart(index)
	}
	c.reconnect()
	c.WaitFullyReplicated()
	c.Kill(1)
	c.requireAll(1, savedValue)
}
