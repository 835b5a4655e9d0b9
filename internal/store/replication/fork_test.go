package replication_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

// followStoreListRefusal expects store 0 to exit because it lists only itself, and restarts it with all three stores.
func (c *testCluster) followStoreListRefusal() {
	c.t.Helper()
	addresses := c.Addresses()
	require.ErrorContains(c.t, c.WaitForExit(0), fmt.Sprintf("start it with --stores store-0=%s,store-1=%s,store-2=%s", addresses[0], addresses[1], addresses[2]))
	c.isFirstStoreListedAlone = false
	c.Restart(0)
}

// The operator changes the first store's flags only if the cluster does not grow otherwise.
func TestFirstStoreWithOldDiskAndCurrentFlagsLeadsNothingAlone(t *testing.T) {
	t.Parallel()
	for name, isEmpty := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
			c.writeAll(1, []byte("old"))
			disk := c.CopyDisk(0)
			if isEmpty {
				disk = vfs.NewCrashableMem()
			}
			c.AddStore()
			c.AddStore()
			hasGrown := false
			c.WaitForStatus("the cluster has grown, or names the remedy for both stores", func(status *wire.StoreClusterStatus) bool {
				hasGrown = status.FullyReplicated
				return hasGrown || strings.Count(strings.Join(status.Warnings, "\n"), "to the --stores of store-0, and restart") == 2
			})
			if !hasGrown {
				c.ListAllStores()
				c.Stop(0)
				c.Restart(0)
				c.WaitFullyReplicated()
			}
			c.writeAll(1, savedValue)
			for index := range 3 {
				c.Kill(index)
			}
			c.SetDisk(0, disk)
			c.Restart(0)
			store := c.registers[0] // The last check may outlast Never, and a restart writes the map.
			require.Never(t, func() bool { return store.getGroup(1) != nil }, unavailableTime, 10*time.Millisecond, "the store led on its own")
			c.Restart(1)
			c.Restart(2)
			c.WaitFullyReplicated()
			c.requireAll(1, savedValue)
		})
	}
}

// An earlier release let a cluster grow while its first store listed only itself.
func TestMemberThatListsOnlyItselfDoesNotStart(t *testing.T) {
	t.Parallel()
	c, _ := startGrownCluster(t, false)
	for index := range 3 {
		c.Kill(index)
	}
	c.Restart(0)
	c.followStoreListRefusal()
	c.Restart(1)
	c.Restart(2)
	c.WaitFullyReplicated()
	c.requireAll(1, savedValue)
}

// Until another store calls, nothing distinguishes this store from a sole one that restarts, and that must serve.
func TestFirstStoreThatIsRolledBackWithItsFlagsStopsAtTheFirstCall(t *testing.T) {
	t.Parallel()
	c, oldDisk := startGrownCluster(t, false)
	for index := range 3 {
		c.Kill(index)
	}
	c.SetDisk(0, oldDisk)
	c.Restart(0)
	c.waitForGroup(1)
	_, err := c.execute(unavailableTime, 1, operationRead, 1, nil)
	require.Error(t, err, "expected a node that knows several stores not to use the sole one")
	c.Restart(1)
	c.Restart(2)
	require.ErrorContains(t, c.WaitForExit(0), "both keep their data")
	c.Wipe(0)
	c.isFirstStoreListedAlone = false
	c.Restart(0)
	c.requireAll(1, savedValue)
}

func TestFirstStoreThatIsRolledBackWithItsFlagsLeadsNothing(t *testing.T) {
	t.Parallel()
	c, oldDisk := startGrownCluster(t, false)
	for index := range 3 {
		c.Kill(index)
	}
	c.SetDisk(0, oldDisk)
	c.Restart(0)
	store := c.registers[0]
	knownfailure.Expect(t, "a first store with its old disk and flags leads alone", func(t require.TestingT) {
		require.Never(t, func() bool { return store.getGroup(1) != nil }, testTimeout, 10*time.Millisecond)
	})
}
