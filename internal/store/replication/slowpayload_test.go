package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

func TestPayloadCommitsWhenAllDisksAreEquallySlow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, func(store *replicationtest.Store) {
		store.Config.FileSystem = &faultyPayloadFS{FS: store.Config.FileSystem, beforeCreate: func() error { time.Sleep(3 * time.Second); return nil }}
	})
	c.WaitFullyReplicated()
	// A leader stays only if its followers report their own stalls first, so one proposal may succeed by chance.
	var err error
	for attempt := 0; attempt < 40 && err == nil; attempt++ {
		group, _ := c.waitForGroup(payloadGroup)
		err = proposePayload(t.Context(), group, payloadKeep, kv.NewPayload(70_000))
	}
	knownfailure.Expect(t, "a leader hands over during a slow write of a payload although no other store is faster", func(t require.TestingT) { require.NoError(t, err) })
}
