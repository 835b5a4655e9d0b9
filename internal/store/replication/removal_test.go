package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestDelayedRemovalSparesAStoreThatJoinedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	remove := func(changeID uint64) codes.Code {
		return status.Code(replication.RemoveStore(change.WithID(t.Context(), changeID), c.routes, "store-0"))
	}
	require.Equal(t, codes.FailedPrecondition, remove(1))
	c.AddStore()
	c.waitForState(3, wire.StoreState_STORE_STATE_ACTIVE)
	require.Equal(t, codes.OK, remove(3))
	c.waitForState(0, wire.StoreState_STORE_STATE_REMOVED)
	c.Kill(0)
	c.Wipe(0)
	c.Restart(0)
	c.waitForState(0, wire.StoreState_STORE_STATE_ACTIVE)
	require.Equal(t, codes.OK, remove(2))
	require.Equal(t, codes.OK, remove(3))
	c.WaitForStatus("the store is still active", func(status *wire.StoreClusterStatus) bool {
		return status.FullyReplicated && status.Stores[0].Entry.State == wire.StoreState_STORE_STATE_ACTIVE
	})
}

// A store that is wiped just after its removal can get this directory too, from a peer that lags.
func TestStoreThatStartsEmptyWhileDrainingJoinsAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 4}, nil)
	c.writeAll(1, savedValue)
	c.Kill(0)
	c.Wipe(0)
	require.NoError(t, replication.RemoveLostStore(t.Context(), c.routes, "store-0"))
	for _, address := range c.Addresses()[1:] {
		peer := wire.NewStorePeerClient(c.Store(1).Endpoint.Conn(address, transport.ClassControl))
		require.Eventually(t, func() bool {
			directory, err := peer.GetDirectory(t.Context(), &wire.Empty{})
			return err == nil && directory.Entries[0].State != wire.StoreState_STORE_STATE_ACTIVE
		}, time.Minute, time.Millisecond)
	}
	c.Restart(0)
	c.waitForState(0, wire.StoreState_STORE_STATE_ACTIVE)
	c.requireAll(1, savedValue)
}

func TestRemovedStoreIsAnnouncedUntilItStops(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 4}, nil)
	require.NoError(t, replication.RemoveStore(t.Context(), c.routes, "store-0"))
	require.Eventually(t, func() bool { return len(c.routes.ListRemovedStores()) == 1 }, time.Minute, 10*time.Millisecond)
	c.Kill(0)
	require.Eventually(t, func() bool { return len(c.routes.ListRemovedStores()) == 0 }, 2*time.Minute, 10*time.Millisecond)
}
