package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestOutvotedReplicaDoesNotServeWhenARivalGoesDown(t *testing.T) {
	t.Parallel()
	const shardCount = 6
	c := startCluster(t, replicationtest.Config{ShardCount: shardCount}, useShortTimeout)
	c.writeAll(1, savedValue)
	c.Stop(1)
	for groupID := range uint32(shardCount + 1) {
		require.NoError(t, replication.EditRecords(c.Disk(1), groupID, true, func(state kv.ReadWriter) { state.Set([]byte{2}, []byte("foreign")) }))
	}
	c.Restart(1)
	c.WaitForStatus("store 1 has recovered", func(status *wire.StoreClusterStatus) bool {
		return status.Stores[1].IsLive && status.Stores[1].RecoveringCount == 0
	})
	require.Eventually(t, func() bool { return c.Store(1).Node.CountOutvotedReplicas() == shardCount+1 }, testTimeout, 10*time.Millisecond)
	c.Kill(0)
	for deadline := time.Now().Add(2 * unavailableTime); time.Now().Before(deadline); {
		for groupID := range uint32(shardCount + 1) {
			value, _ := c.execute(unavailableTime, groupID, operationRead, 2, nil)
			require.Empty(t, string(value), "group %d", groupID)
		}
	}
}
