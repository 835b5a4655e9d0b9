package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/store/change"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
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
	require.Equal(t, codes.FailedPrecondition, remove(1), "a refusal is final")

	require.Equal(t, codes.OK, remove(3))
	c.waitForState(0, wire.StoreState_STORE_STATE_REMOVED)
	c.Kill(0)
	c.Wipe(0)
	c.Restart(0)
	c.waitForState(0, wire.StoreState_STORE_STATE_ACTIVE)
	require.Equal(t, codes.Aborted, remove(2))
	require.Equal(t, codes.OK, remove(3))
	c.WaitForStatus("the store is still active", func(status *wire.StoreClusterStatus) bool {
		return status.FullyReplicated && status.Stores[0].Entry.State == wire.StoreState_STORE_STATE_ACTIVE
	})
}
