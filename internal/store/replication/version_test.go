package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestClusterVersionRisesWithTheLastStoreAndNeverFalls(t *testing.T) {
	t.Parallel()
	versions := []uint32{clusterversion.Initial, clusterversion.Initial, clusterversion.Initial}
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) { store.Config.SupportedVersion = versions[store.Index] })
	restartAs := func(index int, version uint32) {
		c.Kill(index)
		versions[index] = version
		c.Restart(index)
	}
	for _, step := range []struct {
		index   int
		version uint32
	}{{0, clusterversion.V2}, {0, clusterversion.Initial}, {0, clusterversion.V2}, {1, clusterversion.V2}} {
		restartAs(step.index, step.version)
		c.WaitFullyReplicated()
		c.writeAll(1, savedValue)
		group, _ := c.waitForGroup(1)
		require.EqualValues(t, clusterversion.Initial, group.ClusterVersion())
	}
	restartAs(2, clusterversion.V2)
	c.WaitForStatus("the version has risen", func(status *wire.StoreClusterStatus) bool {
		return status.FullyReplicated && status.ClusterVersion == clusterversion.V2 && c.routes.ClusterVersion() == clusterversion.V2
	})
	c.writeAll(2, savedValue)

	restartAs(2, clusterversion.Initial)
	require.ErrorContains(t, c.WaitForExit(2), "the data has version [2], and this binary supports up to 1")
	c.Wipe(2)
	c.Restart(2)
	require.ErrorContains(t, c.WaitForExit(2), "the cluster has version 2, and this binary supports up to 1")
	group, _ := c.waitForGroup(1)
	require.EqualValues(t, clusterversion.V2, group.ClusterVersion())
	c.requireAll(2, savedValue)
}

func TestUnknownCommandStopsTheStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	group, _ := c.waitForGroup(1)
	proposal := group.Submit(makeRequest(1, operationUnknown, 1, savedValue))
	require.ErrorContains(t, c.WaitForExit(0), "this binary cannot apply")
	_, err := proposal.Wait(t.Context())
	require.Error(t, err)
	c.Restart(0)
	require.ErrorContains(t, c.WaitForExit(0), "this binary cannot apply", "a restart must not skip the command")
}
