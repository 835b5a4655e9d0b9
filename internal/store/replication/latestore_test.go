package replication_test

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func (c *testCluster) waitForEntry(index int, expected wire.StoreState) {
	c.t.Helper()
	c.WaitForStatus(getStoreName(index)+" is "+expected.String(), func(status *wire.StoreClusterStatus) bool { return status.Stores[index].Entry.State == expected })
}

// Stores 0 and 1 commit writes that store 2 misses. Store 0 then loses its disk, and store 1 is late.
func TestNoTimeoutEndsTheWaitForALateStore(t *testing.T) {
	t.Parallel()
	for _, state := range []wire.StoreState{wire.StoreState_STORE_STATE_DEAD, wire.StoreState_STORE_STATE_DRAINING} {
		t.Run(state.String(), func(t *testing.T) {
			t.Parallel()
			var hasShortTimeout atomic.Bool
			c := startCluster(t, replicationtest.Config{StoreCount: 4, ShardCount: 8}, func(store *replicationtest.Store) {
				if useShortTimeout(store); hasShortTimeout.Load() {
					store.Config.DeadStoreTimeout = time.Second
				}
			})
			c.Kill(2)
			c.writeAll(1, savedValue)
			for _, index := range []int{0, 1, 3} {
				c.Kill(index)
			}
			c.Wipe(0)
			hasShortTimeout.Store(state == wire.StoreState_STORE_STATE_DEAD)
			for _, index := range []int{0, 2, 3} {
				c.Restart(index)
			}
			if state == wire.StoreState_STORE_STATE_DRAINING { // A drain that was asked for before the power loss.
				require.NoError(t, replication.RemoveStore(t.Context(), c.routes, "store-1"))
			}
			c.waitForEntry(1, state)
			if state == wire.StoreState_STORE_STATE_DEAD { // Such a drain is carried out only after the timeout.
				require.ErrorContains(t, replication.RemoveStore(t.Context(), c.routes, "store-1"), "its disk may be needed")
			}
			time.Sleep(2 * unavailableTime) // Without the wait, the other replicas would elect leaders meanwhile.
			c.waitForProblem("waits for store-1")
			c.Restart(1)
			c.requireAll(1, savedValue)
			c.WaitFullyReplicated()
		})
	}
}

func TestStoreThatFailsDuringItsDrainIsRemovedOnceNoGroupNeedsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 4, ShardCount: 4}, useShortTimeout)
	c.writeAll(1, savedValue)
	c.Kill(0)
	require.NoError(t, replication.RemoveStore(t.Context(), c.routes, "store-0"))
	c.waitForState(0, wire.StoreState_STORE_STATE_REMOVED)
	c.requireAll(1, savedValue)
}

func TestStoreWithFullDiskCanBeDrained(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	c := startCluster(t, replicationtest.Config{StoreCount: 4}, func(store *replicationtest.Store) {
		store.Config.FileSystem = errorfs.Wrap(store.Config.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if store.Index == 0 && isFull.Load() && operation.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	defer isFull.Store(false)
	isFull.Store(true)
	c.writeAll(1, savedValue)
	require.NoError(t, replication.RemoveStore(t.Context(), c.routes, "store-0"))
	c.waitForState(0, wire.StoreState_STORE_STATE_REMOVED)
	isFull.Store(false)
	c.WaitForStatus("store 0 has deleted its replicas", func(status *wire.StoreClusterStatus) bool {
		store := status.Stores[0]
		return store.IsLive && !store.IsDiskStalled && store.ReplicaCount == 0
	})
}

func TestOneFailedLinkRetiresNoStore(t *testing.T) {
	t.Parallel()
	const deadStoreTimeout = 5 * time.Second
	c := startCluster(t, replicationtest.Config{StoreCount: 5}, func(store *replicationtest.Store) { store.Config.DeadStoreTimeout = deadStoreTimeout })
	leader := -1
	require.Eventually(t, func() bool {
		leader = slices.IndexFunc([]int{0, 1, 2, 3, 4}, func(index int) bool { return c.Store(index).Node.IsPreferredDirectoryLeader() })
		return leader >= 0
	}, testTimeout, 10*time.Millisecond)
	c.network.setLoss((leader+1)%5, leader, 1)
	c.network.setLoss(leader, (leader+1)%5, 1)
	require.Never(t, func() bool { return len(c.routes.Stores()) < 5 }, deadStoreTimeout+unavailableTime, 10*time.Millisecond)
	c.Leader(router.DirectoryGroup)
}

func TestStoresWhoseListedAddressesAreOutdatedFindEachOther(t *testing.T) {
	t.Parallel()
	isOutdated := false
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) {
		if isOutdated {
			store.Config.Stores = nil
			for index := range 3 {
				closed := transporttest.NewEndpoint(t, "closed") // It never serves.
				store.Config.Stores = append(store.Config.Stores, &wire.Store{Name: getStoreName(index), Address: closed.Address()})
			}
		}
	})
	c.writeAll(1, savedValue)
	isOutdated = true
	c.restartAll(func(int) {})
	c.requireAll(1, savedValue)
}
