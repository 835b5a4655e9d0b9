package replication_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

// The blocks' checksums stay valid, and no scrub is due.
func TestLeaderAnswersNothingWithoutARecordThatPebbleLost(t *testing.T) {
	t.Parallel()
	outcomes := make(chan error, 1)
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) {
		store.Config.Abort = func(err error) {
			outcomes <- err
			runtime.Goexit()
		}
	})
	c.writeAll(1, savedValue)
	group, index := c.waitForGroup(1)
	require.NoError(t, group.LoseRecord([]byte{1}))
	go func() { outcomes <- group.Read(func(state kv.Reader) { state.Get([]byte{1}) }) }()
	require.ErrorContains(t, <-outcomes, `restart this store to rebuild it: group 1 has lost the record with key "\x01"`)
	c.Stop(index)
	c.Restart(index)
	c.WaitFullyReplicated()
	c.requireAll(1, savedValue)
}
