package replication_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

// Only store-0 and store-1 have the write. store-1 loses its disk while store-0 is down.
func TestTrustDiskIsNeitherAdvisedNorAppliedForAnEmptyReplica(t *testing.T) {
	t.Parallel()
	isTrusted := false
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) {
		useShortTimeout(store)
		store.Config.TrustDisk = isTrusted
	})
	c.SetIsolated(2, true)
	c.waitUntilOnlyDown(2)
	c.writeAll(1, savedValue)
	c.Kill(0)
	c.Kill(1)
	c.Wipe(1)
	c.SetIsolated(2, false)
	c.Restart(1)
	var problem string
	c.WaitForStatus("store-1 waits for store-0 in all groups", func(status *wire.StoreClusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(candidate string) bool {
			problem = candidate
			return strings.HasPrefix(problem, "store-1 ") && strings.Contains(problem, "waits for store-0 in 4 groups")
		})
	})

	c.Stop(1)
	isTrusted = true
	c.Restart(1)
	_, err := c.execute(5*time.Second, 1, operationRead, 1, nil) // TrustDisk applies after trustDiskTicks
	require.Error(t, err, "no store that has the write is running")
	require.NotContains(t, problem, "--trust-disk")
	require.NotContains(t, problem, "has restarted")
	c.Restart(0)
	c.requireAll(1, savedValue)
}
