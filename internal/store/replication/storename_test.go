package replication_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// newRenamedStore returns a store with the given name on the disk of a killed one.
func (c *testCluster) newRenamedStore(index int, name string) *replication.Node {
	config := c.Store(index).Config
	config.Endpoint, config.FileSystem = transporttest.NewEndpoint(c.t, name), c.Disk(index)
	node, err := replication.New(config)
	require.NoError(c.t, err)
	return node
}

func (c *testCluster) requireNameRefusal(index int, name string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	err := c.newRenamedStore(index, name).Run(ctx)
	require.ErrorContains(c.t, err, "this store's name is "+name+", but")
	require.Regexp(c.t, "holds the data of .*"+getStoreName(index), err.Error())
}

func TestDiskKeepsItsReplicasUnderAnotherName(t *testing.T) {
	t.Parallel()
	for _, storeCount := range []int{1, 3, 6} {
		for _, source := range []string{"bootstrap", "restore", "earlier release"} {
			t.Run(fmt.Sprintf("%d stores, %s", storeCount, source), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, replicationtest.Config{StoreCount: storeCount, ShardCount: 6}, nil)
				c.writeAll(1, savedValue)
				backup := c.takeBackup()
				for index := range storeCount {
					c.Kill(index)
				}
				for index := range storeCount {
					switch source {
					case "restore":
						c.restoreDisk(index, backup)
					case "earlier release":
						require.NoError(t, replication.RemoveStoreName(c.Disk(index)))
					}
					c.requireNameRefusal(index, "renamed")
					if storeCount > 1 && source != "earlier release" {
						c.requireNameRefusal(index, getStoreName((index+1)%storeCount))
					}
				}
				for index := range storeCount {
					c.Restart(index)
				}
				c.reconnect()
				c.requireAll(1, savedValue)
			})
		}
	}
}

func TestDiskOfAnEarlierReleaseIsRefusedByAStoreWithOtherGroups(t *testing.T) {
	t.Parallel()
	const storeCount = 6
	c := startCluster(t, replicationtest.Config{StoreCount: storeCount, ShardCount: 12}, nil)
	c.Kill(0)
	require.NoError(t, replication.RemoveStoreName(c.Disk(0)))
	c.requireNameRefusal(0, getStoreName(storeCount/2))
}

// runUnderName runs a store with the given name on the disk of a stopped one, until it has reconciled or refuses the disk.
func (c *testCluster) runUnderName(index int, name string) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	node, result := c.newRenamedStore(index, name), make(chan error, 1)
	go func() { result <- node.Run(ctx) }()
	require.Eventually(c.t, func() bool { return len(result) > 0 || node.HasReconciled() }, testTimeout, 10*time.Millisecond)
	cancel()
	if err := <-result; err != nil {
		require.ErrorContains(c.t, err, "holds the data of")
	}
}

func TestDiskOfAnEarlierReleaseSurvivesAStartUnderAWrongName(t *testing.T) {
	t.Parallel()
	const activeCount, drainedIndex = 3, 3
	c := startCluster(t, replicationtest.Config{StoreCount: activeCount}, nil)
	c.writeAll(1, savedValue)
	// The added store joins every group, so that the last change of each is its removal.
	c.AddStore()
	c.waitForState(drainedIndex, wire.StoreState_STORE_STATE_ACTIVE)
	for _, index := range []int{0, drainedIndex} {
		require.NoError(t, replication.RemoveStore(t.Context(), c.routes, getStoreName(index)))
		c.waitForState(index, wire.StoreState_STORE_STATE_REMOVED)
		if c.Kill(index); index != drainedIndex {
			c.Wipe(index)
			c.Restart(index)
			c.waitForState(index, wire.StoreState_STORE_STATE_ACTIVE)
		}
		c.WaitFullyReplicated()
	}
	for index := range activeCount {
		c.Stop(index)
	}
	for index := range activeCount {
		require.NoError(t, replication.RemoveStoreName(c.Disk(index)))
		c.runUnderName(index, getStoreName(drainedIndex))
		c.runUnderName(index, getStoreName((index+1)%activeCount))
	}
	for index := range activeCount {
		c.Restart(index)
	}
	c.reconnect()
	c.requireAll(1, savedValue)

	require.Eventually(t, c.Store(0).Node.HasSavedName, testTimeout, 10*time.Millisecond)
	c.Stop(0)
	c.requireNameRefusal(0, getStoreName(1))
}

func TestDrainEndsOnADiskWithoutAName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 4}, nil)
	c.writeAll(1, savedValue)
	c.Kill(0)
	require.NoError(t, replication.RemoveStoreName(c.Disk(0)))
	require.NoError(t, replication.RemoveStore(t.Context(), c.routes, getStoreName(0)))
	c.Restart(0)
	c.WaitForStatus("the drained store has deleted its replicas", func(status *wire.StoreClusterStatus) bool {
		store := status.Stores[0]
		return store.IsLive && store.ReplicaCount == 0 && store.Entry.State == wire.StoreState_STORE_STATE_REMOVED
	})
	c.requireAll(1, savedValue)
}
