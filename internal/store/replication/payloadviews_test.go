package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

// A store that exports a state may follow meanwhile, as when it loses its leadership during a backup.
func TestExportKeepsOnlyThePayloadsOfItsViewOnEveryReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, nil)
	earlier := c.addPayload(payloadKeep)
	for index := range 3 {
		require.Eventually(t, func() bool { return c.Store(index).Node.CountPayloadBytes(payloadGroup) > 0 }, testTimeout, 10*time.Millisecond)
	}
	c.waitForPayloads([]kv.Payload{earlier}, nil)
	for index := range 3 {
		defer c.Store(index).Node.OpenExportedState(payloadGroup)()
	}
	c.changePayload(payloadRelease, earlier)
	later := c.addPayload(payloadKeep)
	c.waitForPayloads([]kv.Payload{later}, nil)
	c.changePayload(payloadRelease, later)
	c.writeAll(1, make([]byte, 1<<20)) // A shorter log is not compacted.
	c.waitForPayloads([]kv.Payload{earlier}, []kv.Payload{later})
}
