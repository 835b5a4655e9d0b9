package replication_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

// requireNameRefusal runs a store with the given name on the disk of a killed one.
func (c *testCluster) requireNameRefusal(index int, name string) {
	config := c.Store(index).Config
	config.Endpoint, config.FileSystem = transporttest.NewEndpoint(c.t, name), c.Disk(index)
	node, err := replication.New(config)
	require.NoError(c.t, err)
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	err = node.Run(ctx)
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
