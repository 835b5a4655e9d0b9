package replication_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

// The damaged database has writes that followed the backup, and no other store has them.
func TestDamagedDatabaseFromBeforeARestoreIsKept(t *testing.T) {
	t.Parallel()
	for _, isRestoredInPlace := range []bool{true, false} {
		t.Run(fmt.Sprint("restored in place: ", isRestoredInPlace), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{}, nil)
			backup := c.takeBackup()
			c.writeAll(1, savedValue)
			for index := range 3 {
				c.Stop(index)
			}
			c.damageDatabase(0)
			_, isReplaced, err := replication.DumpDatabase(c.Disk(0))
			require.NoError(t, err)
			require.True(t, isReplaced)
			if isRestoredInPlace {
				require.NoError(t, replication.Restore(t.Context(), c.Store(0).Config, getStoreName(0), bytes.NewReader(backup), 0,
					func(uint32, kv.Reader, kv.ReadWriter) error { return nil }))
			}
			c.restoreDisk(1, backup)
			c.restoreDisk(2, backup)
			for index := range 3 {
				c.Restart(index)
			}
			c.reconnect()
			c.WaitFullyReplicated()
			require.Never(t, func() bool { return !c.hasDamagedDatabase(0) }, unavailableTime, 10*time.Millisecond)
			c.waitForProblem("store-0 keeps its damaged database")
		})
	}
}

func TestDamagedDatabaseOfARestoredClusterIsDeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	backup := c.takeBackup()
	c.restartAll(func(index int) { c.restoreDisk(index, backup) })
	c.reconnect()
	c.WaitFullyReplicated()
	c.Kill(0)
	c.damageDatabase(0)
	_, isReplaced, err := replication.DumpDatabase(c.Disk(0))
	require.NoError(t, err)
	require.True(t, isReplaced)
	c.Restart(0)
	require.Eventually(t, func() bool { return !c.hasDamagedDatabase(0) }, testTimeout, 10*time.Millisecond)
}
