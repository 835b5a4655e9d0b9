package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestLinksKeepWorkingWhenNoOneStoreIsAtFault(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 3}, useShortTimeout)
	for index := range c.Addresses() {
		c.Store(index).Endpoint.SetIsolatedFrom(c.Addresses()[(index+1)%3], true)
	}
	c.WaitForStatus("every store has noticed, and every group is replicated", func(status *wire.StoreClusterStatus) bool {
		return len(status.Problems) == 3 && status.FullyReplicated
	})
	c.writeAll(1, savedValue)
}

func TestStoreWithConnectionsInOneDirectionLeadsNothing(t *testing.T) {
	t.Parallel()
	for name, isInbound := range map[string]bool{"inbound": true, "outbound": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{ShardCount: 3}, useShortTimeout)
			setFailed := func(isFailed bool) {
				for _, other := range []int{1, 2} {
					from, to := c.Store(0), c.Store(other)
					if isInbound {
						from, to = to, from
					}
					from.Endpoint.SetIsolatedFrom(to.Endpoint.Address(), isFailed)
				}
			}
			setFailed(true)
			c.WaitForStatus("store 0 leads nothing, and the cause is named", func(status *wire.StoreClusterStatus) bool {
				expected := map[bool]string{true: "cannot connect to store-0", false: "store-0 cannot connect to"}[isInbound]
				return status.Stores[0].LeaderCount == 0 && !status.FullyReplicated && reportsProblem(status, expected)
			})
			c.writeAll(1, savedValue)
			setFailed(false)
			c.WaitFullyReplicated()
			c.requireAll(1, savedValue)
		})
	}
}

func TestFailedLinksOfARemovedAndEvacuatedStoreAreNoProblem(t *testing.T) {
	t.Parallel()
	for name, isInbound := range map[string]bool{"inbound": true, "outbound": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{StoreCount: 4, ShardCount: 3}, useShortTimeout)
			for _, other := range []int{1, 2, 3} {
				from, to := c.Store(0), c.Store(other)
				if isInbound {
					from, to = to, from
				}
				from.Endpoint.SetIsolatedFrom(to.Endpoint.Address(), true)
				defer from.Endpoint.SetIsolatedFrom(to.Endpoint.Address(), false)
			}
			c.WaitForStatus("store 0 leads nothing, and the cause is named", func(status *wire.StoreClusterStatus) bool {
				return status.Stores[0].LeaderCount == 0 && reportsProblem(status, "cannot connect to")
			})
			require.NoError(t, replication.RemoveStore(t.Context(), c.routes, "store-0"))
			c.WaitForStatus("store 0 is evacuated, and no problem remains", func(status *wire.StoreClusterStatus) bool {
				return status.Stores[0].Entry.IsEvacuated && status.FullyReplicated && len(status.Problems) == 0
			})
		})
	}
}
