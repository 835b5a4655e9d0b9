package replication_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/storeadmin"
)

// growToThree adds two stores to a sole one, as the manual says.
func (c *testCluster) growToThree() {
	c.AddStore()
	c.AddStore()
	c.ListAllStores()
	c.Stop(0)
	c.Restart(0)
	c.WaitFullyReplicated()
}

// startGrownCluster grows a cluster from one store to three and then writes savedValue. It returns a disk of the
// first store from before the growth. Unless listsAllStores is set, that store's later starts list only itself, as
// after a rollback of its whole machine.
func startGrownCluster(t *testing.T, listsAllStores bool) (*testCluster, *vfs.MemFS) {
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	c.writeAll(1, []byte("old"))
	c.Stop(0)
	oldDisk := cloneDisk(c.Disk(0))
	c.Restart(0)
	c.growToThree()
	c.writeAll(1, savedValue)
	c.isFirstStoreListedAlone = !listsAllStores
	return c, oldDisk
}

func TestDiskFromBeforeGrowthWaitsForTheListedStores(t *testing.T) {
	t.Parallel()
	c, oldDisk := startGrownCluster(t, true)
	for index := range 3 {
		c.Kill(index)
	}
	c.SetDisk(0, oldDisk)
	c.Restart(0)
	store := c.registers[0] // The last check may outlast Never, and a restart writes the map.
	require.Never(t, func() bool { return store.getGroup(1) != nil }, unavailableTime, 10*time.Millisecond, "the store led on its own")
	c.Restart(1)
	c.Restart(2)
	c.waitUntilLeadsShard(0)
	c.requireAll(1, savedValue)
}

func TestDiskAndFlagsFromBeforeGrowthAreRecognizedByCallers(t *testing.T) {
	t.Parallel()
	c, oldDisk := startGrownCluster(t, false)
	c.Kill(0)
	c.SetDisk(0, oldDisk)
	c.Restart(0)
	store := c.registers[0] // The last check may outlast Never, and a restart writes the map.
	require.Never(t, func() bool {
		value, err := store.execute(t.Context(), makeRequest(1, operationRead, 1, nil))
		return err == nil && !bytes.Equal(savedValue, value)
	}, unavailableTime, time.Millisecond, "the store answered from its old disk")
	c.followStoreListRefusal()
	c.WaitFullyReplicated()
	c.requireAll(1, savedValue)
}

// With an old disk, old flags and no running peer, a store cannot know that its cluster has grown.
func TestTwoHistoriesOfOneDiskAreBothKept(t *testing.T) {
	t.Parallel()
	c, oldDisk := startGrownCluster(t, false)
	for index := range 3 {
		c.Kill(index)
	}
	c.SetDisk(0, oldDisk)
	for range 3 { // Each start raises the term.
		c.Restart(0)
		require.Eventually(t, func() bool {
			_, err := c.registers[0].execute(t.Context(), makeRequest(1, operationWrite, 1, []byte("second history")))
			return err == nil
		}, testTimeout, 10*time.Millisecond)
		c.Kill(0)
	}
	c.Restart(1)
	c.Restart(2)
	c.Restart(0)
	require.ErrorContains(t, c.WaitForExit(0), "both keep their data")
	require.True(t, containsValue(t, c.Disk(0), "second history"))
	c.Wipe(0)
	c.isFirstStoreListedAlone = false
	c.Restart(0)
	c.requireAll(1, savedValue)
}

func containsValue(t *testing.T, disk *vfs.MemFS, expected string) bool {
	contents, _, err := replication.DumpDatabase(cloneDisk(disk))
	require.NoError(t, err)
	for _, value := range contents {
		if strings.Contains(value, expected) {
			return true
		}
	}
	return false
}

// Two replicas lack a record, and one of them is a copy of the other.
func TestCopyOfADeficientReplicaDoesNotOutvoteTheCompleteOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 3}, func(store *replicationtest.Store) { store.Config.MaxLogBytes = 1 << 10 })
	const key = 200
	c.writeAll(key, savedValue)
	c.writeAll(key+1, make([]byte, 4<<10))
	time.Sleep(unavailableTime) // The logs are compacted.
	for index := range 3 {
		c.Stop(index)
	}
	for groupID := range uint32(4) {
		require.NoError(t, replication.EditRecords(c.Disk(0), groupID, true, func(state kv.ReadWriter) { state.Delete([]byte{key}) }))
	}
	c.Wipe(1)
	for index := range 3 {
		c.Restart(index)
	}
	c.waitUntilLeadsShard(0)
	c.waitUntilLeadsShard(1)
	c.requireAll(key, savedValue)
}

func TestOutvotedReplicaKeepsARecordThatNoOtherHas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 3}, nil)
	c.writeAll(1, savedValue)
	c.Stop(1)
	for groupID := range uint32(4) {
		require.NoError(t, replication.EditRecords(c.Disk(1), groupID, true, func(state kv.ReadWriter) { state.Set([]byte{2}, []byte("only copy")) }))
	}
	c.Restart(1)
	time.Sleep(2 * unavailableTime) // Leaderships would move back to the store.
	c.waitForProblem("store-1 (outvoted)")
	c.requireAll(2, nil)
	c.Stop(1)
	require.True(t, containsValue(t, c.Disk(1), "only copy"))
}

func (c *testCluster) damageDatabase(index int) {
	editFile(c.t, c.Disk(index), slices.Max(listFiles(c.t, c.Disk(index), "marker.manifest")), func([]byte) []byte { return nil })
}

func (c *testCluster) hasDamagedDatabase(index int) bool {
	_, err := c.Disk(index).Stat(replicationtest.DataDirectory + "/raft.corrupt")
	return err == nil
}

func TestDamagedDatabaseIsDeletedOnceIntactStoresHoldEveryGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	c.writeAll(1, savedValue)
	c.Stop(1)
	c.Kill(2)
	c.damageDatabase(1)
	c.Restart(1)
	c.waitForProblem("store-1 keeps its damaged database")
	require.True(t, c.hasDamagedDatabase(1))
	c.Restart(2)
	require.Eventually(t, func() bool { return !c.hasDamagedDatabase(1) }, testTimeout, 10*time.Millisecond)
	c.requireAll(1, savedValue)
}

func TestDamagedDatabasesOfAQuorumAreKept(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	c.writeAll(1, savedValue)
	for index := range 3 {
		c.Stop(index)
	}
	c.damageDatabase(0)
	c.damageDatabase(1)
	for index := range 3 {
		c.Restart(index)
	}
	endpoint, routes := c.NewClient("operator")
	require.Eventually(t, func() bool {
		return storeadmin.AcceptLoss(t.Context(), endpoint, routes, []uint32{router.DirectoryGroup, router.CatalogGroup}) == nil
	}, testTimeout, 10*time.Millisecond)
	require.Eventually(t, func() bool { return storeadmin.AcceptLoss(t.Context(), endpoint, routes, []uint32{1, 2}) == nil }, testTimeout, 10*time.Millisecond)
	c.WaitFullyReplicated()
	require.Never(t, func() bool { return !c.hasDamagedDatabase(0) || !c.hasDamagedDatabase(1) }, unavailableTime, 10*time.Millisecond)
}
