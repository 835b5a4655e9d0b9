package replication_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

// tightDisk has a margin of 2 MiB, and as much free space above its store's reserve. So a state of 1.5 MiB fits.
type tightDisk struct {
	vfs.FS
	store *replicationtest.Store
}

func (d tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 16 << 20}
	if d.store.Node != nil && d.store.Node.GetDiskSpace() != nil {
		usage.AvailBytes = uint64(d.store.Node.GetDiskSpace().ReserveBytes + 2<<20)
	}
	return usage, nil
}

func TestStoreBehindTheLogNeedsRoomOnlyForThePayloadsThatItLacks(t *testing.T) {
	t.Parallel()
	isTight := false
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, func(store *replicationtest.Store) {
		if store.Config.MaxLogBytes = 1 << 10; isTight {
			store.Config.FileSystem = tightDisk{store.Config.FileSystem, store}
		}
	})
	var kept []kv.Payload
	addPayloads := func() {
		for range 4 {
			require.Eventually(t, func() bool {
				group, _ := c.waitForGroup(payloadGroup)
				named := kv.NewPayload(1 << 20)
				err := proposePayload(t.Context(), group, payloadKeepInBucket, named)
				if err == nil {
					kept = append(kept, named)
				}
				return err == nil
			}, testTimeout, time.Millisecond)
		}
	}
	restartBehindTheLog := func(write func()) {
		c.Stop(0)
		write()
		c.writeAll(1, make([]byte, 32<<10))
		require.Eventually(t, func() bool { return c.Store(1).Node.HasCompactedLog(1) && c.Store(2).Node.HasCompactedLog(1) }, testTimeout, 10*time.Millisecond)
		require.Eventually(t, func() bool {
			return min(c.Store(1).Node.CountPayloadBytes(1), c.Store(2).Node.CountPayloadBytes(1)) >= int64(len(kept))<<20
		}, testTimeout, 10*time.Millisecond)
		// A store that has not measured its disk accepts any state.
		c.network.setLoss(1, 0, 1)
		c.network.setLoss(2, 0, 1)
		c.Restart(0)
		require.Eventually(t, func() bool { return c.Store(0).Node.GetDiskSpace().GetFreeBytes() > 0 }, testTimeout, 10*time.Millisecond)
		c.network.heal()
	}
	addPayloads()
	c.waitForPayloads(kept, nil)
	require.Eventually(t, func() bool { return c.Store(0).Node.CountPayloadBytes(1) >= 4<<20 }, testTimeout, 10*time.Millisecond)
	isTight = true
	restartBehindTheLog(func() {})
	c.WaitFullyReplicated()

	restartBehindTheLog(addPayloads)
	c.WaitForStatus("store 0 has no room for the new payloads", func(status *wire.StoreClusterStatus) bool {
		return reportsProblem(status, "beside the current copy of a shard, which does not fit")
	})
	require.False(t, hasPayload(c.Disk(0), kept[len(kept)-1]))
}
