package replication_test

import (
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

func TestPayloadCommitsWhenAllDisksAreEquallySlow(t *testing.T) {
	t.Parallel()
	// A starved test can cause transfers for other reasons.
	var stallTransferCount atomic.Int32
	countTransfer := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == "reason" && attribute.Value.String() == "this store completes no write" {
			stallTransferCount.Add(1)
		}
		return attribute
	}
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, func(store *replicationtest.Store) {
		store.Config.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: countTransfer}))
		store.Config.FileSystem = &faultyPayloadFS{FS: store.Config.FileSystem, beforeCreate: func() error { time.Sleep(2 * time.Second); return nil }}
	})
	c.WaitFullyReplicated()
	// The stores' stalls begin and end at different ticks, in an order that differs for each proposal.
	for range 4 {
		c.addPayload(payloadKeep)
	}
	require.Zero(t, stallTransferCount.Load())
}
