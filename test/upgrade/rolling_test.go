//go:build upgrade

package upgrade

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/transport"
)

// After each step the verifier waits for full replication, which needs equal checksums. Without a snapshot, the stores of both
// builds have computed those from one log.
func TestUpgradeAndRollbackNodeByNodeUnderLoad(t *testing.T) {
	t.Parallel()
	released := previousVersion
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: released.getBinary(), Hosts: 2, Slots: 32})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	waitForVersion := func(expected uint32) {
		require.Eventually(t, func() bool {
			status, err := c.client.GetStatus(t.Context())
			return err == nil && status.ClusterVersion == expected
		}, waitTimeout, 50*time.Millisecond)
	}
	waitForVersion(clusterversion.Oldest)
	c.verifyUpgrade(t, released, "--upgrade-and-roll-back", "1", 3*len(c.ListNodes())+1)
	for _, store := range c.NodeNames(api.RoleStore) {
		log, err := os.ReadFile(c.LogPath(store))
		require.NoError(t, err)
		require.NotContains(t, string(log), "installing a snapshot", "%s must have applied the log", store)
		require.NotContains(t, string(log), "the checksums of two replicas differ")
	}

	// The verifier has finalized the upgrade.
	waitForVersion(clusterversion.Latest)
	for name, expected := range map[string]string{"store-0": "unsupported format", "scheduler-0": transport.ErrProtocolMismatch.Error()} {
		require.NoError(t, c.Stop(t.Context(), name))
		_ = c.RestartWithBinary(t.Context(), name, released.getBinary()) // The store exits.
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			log, err := os.ReadFile(c.LogPath(name))
			require.NoError(t, err)
			require.Contains(t, string(log), expected)
		}, waitTimeout, 50*time.Millisecond)
	}
}
