package replication_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/storeadmin"
	"github.com/burst-runtime/burst/internal/wire"
)

// reconnect replaces the clients after a bootstrap or a restore.
func (c *testCluster) reconnect() {
	c.Reconnect()
	_, c.routes = c.NewClient("client")
}

func (c *testCluster) waitForWarning(expected string) {
	c.t.Helper()
	c.WaitForStatus("a warning says: "+expected, func(status *wire.StoreClusterStatus) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), expected)
	})
}

func (c *testCluster) waitForClusterID(index int) uint64 {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	id, err := c.Store(index).Endpoint.WaitForClusterID(ctx)
	require.NoError(c.t, err)
	return id
}

func (c *testCluster) takeBackup() []byte {
	var backup bytes.Buffer
	require.NoError(c.t, storeadmin.Backup(c.t.Context(), c.routes, &backup))
	return backup.Bytes()
}

// restoreDisk replaces the disk of a killed store.
func (c *testCluster) restoreDisk(index int, backup []byte) {
	config, disk := c.Store(index).Config, vfs.NewCrashableMem()
	config.FileSystem = disk
	require.NoError(c.t, replication.Restore(c.t.Context(), config, getStoreName(index), bytes.NewReader(backup), 0, func(uint32, kv.Reader, kv.ReadWriter) error { return nil }))
	c.SetDisk(index, disk)
}

// restartAll kills three stores, calls mutate for each, and starts them again.
func (c *testCluster) restartAll(mutate func(index int)) {
	for index := range 3 {
		c.Kill(index)
		mutate(index)
	}
	for index := range 3 {
		c.Restart(index)
	}
}

func TestDiskOfAnEarlierClusterIsIgnored(t *testing.T) {
	t.Parallel()
	for _, origin := range []string{"bootstrap", "restore"} {
		t.Run(origin, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{}, nil)
			backup := c.takeBackup()
			replaceCluster := func() {
				c.restartAll(func(index int) {
					if c.Wipe(index); origin == "restore" {
						c.restoreDisk(index, backup)
					}
				})
				c.reconnect()
			}
			replaceCluster()
			for range 2 { // The terms become higher than those of the next cluster.
				c.writeAll(1, []byte("earlier cluster"))
				c.restartAll(func(int) {})
			}
			c.writeAll(1, []byte("earlier cluster"))
			oldDisk, oldID := c.CopyDisk(2), c.waitForClusterID(2)

			replaceCluster()
			c.writeAll(1, savedValue)
			require.NotEqual(t, oldID, c.waitForClusterID(2))
			c.Kill(2)
			c.SetDisk(2, oldDisk)
			c.Restart(2)
			c.waitForWarning("store-2 runs with the disk of another cluster")
			c.requireAll(1, savedValue)

			c.Kill(2)
			c.Wipe(2)
			c.Restart(2)
			c.WaitFullyReplicated()
			c.requireAll(1, savedValue)
		})
	}
}

func TestRestoredStoresDoNotJoinAnEarlierRestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	c.writeAll(1, savedValue)
	backup := c.takeBackup()
	c.restartAll(func(index int) { c.restoreDisk(index, backup) })
	c.reconnect()
	c.writeAll(1, []byte("earlier restore"))
	c.restartAll(func(index int) {
		if index != 2 {
			c.restoreDisk(index, backup)
		}
	})
	endpoint := c.Store(0).Endpoint
	require.Never(t, func() bool { return endpoint.GetClusterID() != 0 }, unavailableTime, 10*time.Millisecond)
	c.Kill(2)
	c.Wipe(2)
	c.Restart(2)
	c.waitForClusterID(2)
	c.reconnect()
	c.requireAll(1, savedValue)
}

func TestStoreOfTheOldClusterDoesNotStopARestoredSoleStore(t *testing.T) {
	t.Parallel()
	isRestored := false
	keepAlone := func(store *replicationtest.Store) {
		if isRestored && store.Index == 0 {
			store.Config.Stores = []*wire.Store{{Name: store.Name, Address: store.Endpoint.Address()}}
		}
	}
	c := startCluster(t, replicationtest.Config{}, keepAlone)
	c.writeAll(1, savedValue)
	backup := c.takeBackup()
	for index := range 3 {
		c.Kill(index)
	}
	isRestored = true
	keepAlone(c.Store(0))
	c.restoreDisk(0, backup)
	c.Restart(0)
	c.reconnect()
	c.requireAll(1, savedValue)
	c.Restart(1)
	c.waitForWarning("store-1 runs with the disk of another cluster")
	c.Kill(0)
	c.Restart(0)
	c.requireAll(1, savedValue)
}

func TestUpgradedClusterCommitsAnID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 4}, nil)
	c.writeAll(1, savedValue)
	for index := range 4 {
		c.Kill(index)
		require.NoError(t, replication.RemoveClusterID(c.Disk(index)))
	}
	for index := range 3 {
		c.Restart(index)
	}
	id := c.waitForClusterID(0)
	c.Restart(3) // It is late, and has no ID.
	for index := range 4 {
		require.Equal(t, id, c.waitForClusterID(index))
	}
	c.reconnect()
	c.WaitFullyReplicated()
	c.requireAll(1, savedValue)
}

func TestUpgradedClusterIgnoresAnEarlierInstallation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	c.writeAll(1, []byte("earlier cluster"))
	var oldDisk *vfs.MemFS
	c.restartAll(func(index int) {
		require.NoError(t, replication.RemoveClusterID(c.Disk(index)))
		oldDisk = c.CopyDisk(index)
		c.Wipe(index)
	})
	c.reconnect()
	c.WaitFullyReplicated()
	c.writeAll(1, savedValue)
	c.restartAll(func(index int) { require.NoError(t, replication.RemoveClusterID(c.Disk(index))) })
	c.reconnect()
	for index := range 2 {
		require.Eventually(t, c.Store(index).Node.IsIDRequired, testTimeout, 10*time.Millisecond)
	}

	c.Kill(2)
	c.SetDisk(2, oldDisk)
	c.Restart(2)
	c.waitForWarning("store-2 runs with the disk of another cluster")
	c.requireAll(1, savedValue)
}

// The first store of a cluster that grew may still list only itself.
func TestRestoredStoreThatListsOnlyItselfWaitsForTheOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	c.writeAll(1, savedValue)
	backup := c.takeBackup()
	for index := range 3 {
		c.Kill(index)
		c.restoreDisk(index, backup)
	}
	c.isFirstStoreListedAlone = true
	c.Restart(0)
	c.followStoreListRefusal()
	endpoint := c.Store(0).Endpoint
	require.Never(t, func() bool { return endpoint.GetClusterID() != 0 }, unavailableTime, 10*time.Millisecond)
	c.Restart(1)
	c.Restart(2)
	c.reconnect()
	c.requireAll(1, savedValue)
}
