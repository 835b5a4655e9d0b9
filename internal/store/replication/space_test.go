package replication_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

const testDiskBytes = 8 << 30

// sizedDisk reports freeBytes, whatever it holds.
type sizedDisk struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: testDiskBytes, AvailBytes: d.freeBytes.Load()}, nil
}

func startSizedCluster(t *testing.T) (*testCluster, *[3]atomic.Uint64) {
	t.Parallel()
	freeBytes := new([3]atomic.Uint64)
	for index := range freeBytes {
		freeBytes[index].Store(testDiskBytes)
	}
	return startCluster(t, replicationtest.Config{ShardCount: 3}, func(store *replicationtest.Store) {
		store.Config.FileSystem = sizedDisk{store.Config.FileSystem, &freeBytes[store.Index]}
	}), freeBytes
}

func reportsProblem(status *wire.StoreClusterStatus, text string) bool {
	return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
}

func TestStoreKeepsItsReserveAndCatchesUpWhenItHasRoom(t *testing.T) {
	c, freeBytes := startSizedCluster(t)
	freeBytes[0].Store(100 << 20)
	c.WaitForStatus("store 0 leads nothing", func(status *wire.StoreClusterStatus) bool { return status.Stores[0].LeaderCount == 0 })
	c.writeAll(1, savedValue)
	c.WaitForStatus("store 0 declines writes", func(status *wire.StoreClusterStatus) bool {
		return !status.FullyReplicated && reportsProblem(status, "the disk of store store-0 has 100 MiB free")
	})
	c.writeAll(2, savedValue)

	freeBytes[0].Store(testDiskBytes)
	c.WaitForStatus("store 0 has caught up", func(status *wire.StoreClusterStatus) bool { return status.FullyReplicated && len(status.Problems) == 0 })
	c.Kill(1)
	c.requireAll(1, savedValue)
	c.requireAll(2, savedValue)
}

func TestStoreThatIsBehindKeepsItsReserveWhileItIsNeeded(t *testing.T) {
	c, freeBytes := startSizedCluster(t)
	freeBytes[0].Store(10 << 20)
	c.WaitForStatus("store 0 leads nothing", func(status *wire.StoreClusterStatus) bool { return status.Stores[0].LeaderCount == 0 })
	c.writeAll(1, savedValue)
	c.WaitForStatus("store 0 declines writes", func(status *wire.StoreClusterStatus) bool { return reportsProblem(status, "the disk of store store-0") })
	c.writeAll(2, savedValue)
	group, leaderIndex := c.waitForGroup(1)
	c.Kill(3 - leaderIndex)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := group.Propose(ctx, makeRequest(1, operationWrite, 3, savedValue))
	require.Error(t, err)

	freeBytes[0].Store(testDiskBytes)
	c.writeAll(4, savedValue)
	c.requireAll(2, savedValue)
}

// Expiry is a commit, so a quorum must be able to use its reserve.
func TestStoreUsesItsReserveForAQuorum(t *testing.T) {
	c, freeBytes := startSizedCluster(t)
	for index := range freeBytes {
		freeBytes[index].Store(100 << 20)
		c.writeAll(1, savedValue)
	}
	c.writeAll(2, savedValue)
	c.Kill(2)
	c.writeAll(3, savedValue)
	c.requireAll(2, savedValue)
}
