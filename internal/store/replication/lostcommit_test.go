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

// Stores 0 and 1 commit a write that store 2 misses. Store 1 is rolled back and trusted, so the others go on without it.
func TestReplicaWithACommitThatItsGroupLacksIsKept(t *testing.T) {
	t.Parallel()
	isTrusted := false
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) {
		useShortTimeout(store)
		store.Config.MaxLogBytes, store.Config.TrustDisk = 1<<10, isTrusted
	})
	c.writeAll(1, savedValue)
	oldDisk := c.CopyDisk(1)
	c.Kill(2)
	c.writeAll(2, []byte("only copy"))
	c.requireAll(2, []byte("only copy"))
	c.writeAll(3, savedValue) // It saves the commit index of the earlier write.
	_, storeZeroTerm := c.getTermRange()
	c.Stop(0)
	c.Kill(1)
	c.SetDisk(1, oldDisk)
	isTrusted = true
	c.Restart(1)
	c.Restart(2)
	for range 2 { // The terms pass those of store 0, and the logs pass its end.
		for range 10 {
			c.writeAll(4, make([]byte, 1<<10))
		}
		c.Stop(1)
		c.Restart(1)
	}
	// A group that store 1 did not lead has had no election. In a higher term, store 0 would depose its leader, and the group would rightly stop.
	for minTerm, _ := c.getTermRange(); minTerm <= storeZeroTerm+1; minTerm, _ = c.getTermRange() {
		for _, index := range []int{1, 2} {
			c.Stop(index)
		}
		c.Restart(1)
		c.Restart(2)
	}
	c.writeAll(4, savedValue)
	isTrusted = false
	c.Restart(0)
	c.waitForProblem("on store-0 holds committed writes")
	c.writeAll(5, savedValue)
	time.Sleep(unavailableTime) // A snapshot would arrive.
	c.Stop(0)
	require.True(t, containsValue(t, c.Disk(0), "only copy"))
	c.Wipe(0)
	c.Restart(0)
	c.WaitFullyReplicated()
}

// getTermRange returns the lowest and the highest term, once every group has a leader.
func (c *testCluster) getTermRange() (minTerm, maxTerm uint64) {
	c.WaitForStatus("every group has a leader", func(status *wire.StoreClusterStatus) bool {
		minTerm, maxTerm = status.Groups[0].Term, 0
		for _, group := range status.Groups {
			minTerm, maxTerm = min(minTerm, group.Term), max(maxTerm, group.Term)
		}
		return minTerm > 0
	})
	return minTerm, maxTerm
}

func TestSnapshotThatLacksRecordsOfABucketIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, func(store *replicationtest.Store) { store.Config.MaxLogBytes = 1 << 10 })
	const bucketPrefix = string(kv.BucketTable) + "00000000"
	edit := func(index int, edit func(kv.ReadWriter)) {
		require.NoError(t, replication.EditRecords(c.Disk(index), 1, true, edit))
	}
	c.writeAll(1, savedValue)
	c.Stop(2)
	edit(2, func(state kv.ReadWriter) { state.Set([]byte(bucketPrefix+"a"), []byte("only copy")) })
	c.writeAll(2, make([]byte, 4<<10))
	require.Eventually(t, func() bool { return c.Store(0).Node.HasCompactedLog(1) && c.Store(1).Node.HasCompactedLog(1) }, testTimeout, 10*time.Millisecond)
	for index := range 2 {
		c.Stop(index)
		edit(index, func(state kv.ReadWriter) { state.Set([]byte(bucketPrefix+"b"), savedValue) })
	}
	for index := range 3 {
		c.Restart(index)
	}
	c.waitForProblem("the replica of group 1 on store-2 holds committed writes")
	c.Stop(2)
	require.True(t, containsValue(t, c.Disk(2), "only copy"))
}
