package replication_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

// sendAborts makes a store send the cause of its abort to outcomes.
func sendAborts(outcomes chan<- error) func(*replicationtest.Store) {
	return func(store *replicationtest.Store) {
		keepLeadership(store)
		store.Config.Abort = func(err error) {
			outcomes <- err
			runtime.Goexit()
		}
	}
}

// The blocks' checksums stay valid, and no scrub is due.
func TestLeaderAnswersNothingWithoutARecordThatPebbleLost(t *testing.T) {
	t.Parallel()
	outcomes := make(chan error, 1)
	c := startCluster(t, replicationtest.Config{}, sendAborts(outcomes))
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

// A record from before the upgrade has no copy of its key either.
func TestLeaderAnswersNothingWithoutARecordThatHasNoKeyCopy(t *testing.T) {
	t.Parallel()
	outcomes := make(chan error, 1)
	c := startCluster(t, replicationtest.Config{}, sendAborts(outcomes))
	c.writeAll(1, savedValue)
	group, _ := c.waitForGroup(1)
	require.NoError(t, group.LoseKeyCopy([]byte{1}))
	require.NoError(t, group.LoseRecord([]byte{1}))
	var isFound bool
	go func() { outcomes <- group.Read(func(state kv.Reader) { _, isFound = state.Get([]byte{1}) }) }()
	err := <-outcomes
	knownfailure.Expect(t, "a leader answers without a lost record that has no copy of its key", func(t require.TestingT) {
		require.True(t, err != nil || isFound, "expected the record or an error")
	})
}
