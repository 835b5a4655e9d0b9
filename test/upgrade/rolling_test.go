//go:build upgrade

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// After each step the verifier waits for full replication, which needs equal checksums. Without a snapshot, the stores of both
// builds have computed those from one log.
func TestUpgradeAndRollbackNodeByNodeUnderLoad(t *testing.T) {
	t.Parallel()
	firstBinary := filepath.Join(t.TempDir(), "burst")
	mustRun(".", "cp", previousVersion.getBinary(), firstBinary)
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: firstBinary, Hosts: 2, Slots: 32})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	c.verifyUpgrade(t, previousVersion, "--upgrade-and-roll-back", "1", 3*len(c.ListNodes())+1)
	for _, store := range c.NodeNames(api.RoleStore) {
		log, err := os.ReadFile(c.LogPath(store))
		require.NoError(t, err)
		require.NotContains(t, string(log), "installing a snapshot", "%s must have applied the log", store)
	}
}
