//go:build upgrade

package upgrade

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/workload"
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

func TestAbsentNodeOfThePreviousReleaseBlocksTheFinalization(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: previousVersion.getBinary(), Stores: 1, CombineRoles: true, Hosts: 1})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	require.NoError(t, c.Stop(t.Context(), "core-0"))
	require.NoError(t, c.Kill(t.Context(), "host-0"))
	require.NoError(t, c.RestartWithBinary(t.Context(), "core-0", current.getBinary()))
	require.Eventually(t, func() bool {
		status, err := c.client.GetStatus(t.Context())
		return err == nil && len(status.AbsentNodes) == 1 && status.AbsentNodes[0].Name == "host-0"
	}, waitTimeout, 50*time.Millisecond)
	_, err = c.client.FinalizeUpgrade(newContext(t))
	require.ErrorContains(t, err, "host-0 supports up to")
	require.NotContains(t, string(current.run(t, c.environment, "status")), "every node is upgraded")

	require.NoError(t, c.client.ForgetNode(newContext(t), "host-0"))
	c.finalizeUpgrade(t)
}

func TestStoreRefusesToJoinAClusterWhoseLastUpgradeIsNotFinalized(t *testing.T) {
	t.Parallel()
	c := lastRelease.startCluster(t, t.TempDir(), "--hosts", "1")
	results := c.checkCurrent(t, c.deployExample(t, lastRelease, examples.Payment, 1))
	require.NoError(t, c.Down())
	c = previousVersion.startCluster(t, c.Directory())

	require.NoError(t, c.Stop(t.Context(), "store-0"))
	_ = c.RestartWithBinary(t.Context(), "store-0", current.getBinary()) // It may exit before or after it listens.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		log, err := os.ReadFile(c.LogPath("store-0"))
		require.NoError(t, err)
		require.Contains(t, string(log), "run `burst finalize` first")
		node, err := c.GetNode("store-0")
		require.NoError(t, err)
		require.False(t, node.IsRunning())
	}, waitTimeout, 50*time.Millisecond)
	require.NoError(t, c.RestartWithBinary(t.Context(), "store-0", previousVersion.getBinary()))
	c.checkResults(t, results)
}

// finalizeUpgrade waits until the epochs of the processes that were replaced have ended.
func (c *testCluster) finalizeUpgrade(t *testing.T) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		finalization, err := c.client.FinalizeUpgrade(t.Context())
		require.NoError(collect, err)
		require.EqualValues(collect, clusterversion.Latest, finalization.ClusterVersion)
	}, waitTimeout, 50*time.Millisecond)
}

// The previous release would refuse a backup that omits a payload.
func TestBackupOmitsNoPayloadBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: previousVersion.getBinary(), Stores: 1, CombineRoles: true, Hosts: 1})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	request := c.deployExample(t, previousVersion, examples.Payment, 1).newRequest("large", workload.Event{}, 1<<20)
	request.IsQueued, request.Delay = true, time.Hour
	_, err = c.client.Enqueue(newContext(t), request)
	require.NoError(t, err)
	for _, node := range []string{"host-0", "core-0"} {
		require.NoError(t, c.Stop(t.Context(), node))
		require.NoError(t, c.RestartWithBinary(t.Context(), node, current.getBinary()))
	}
	require.Eventually(t, func() bool { _, err := c.client.Backup(t.Context(), io.Discard); return err == nil }, waitTimeout, 50*time.Millisecond)
	files, err := filepath.Glob(filepath.Join(c.DataDirectory("core-0"), "raft", "payloads", "*", "*"))
	require.NoError(t, err)
	require.Len(t, files, 1)
	require.NoError(t, os.Remove(files[0]))
	_, err = c.client.Backup(newContext(t), io.Discard)
	require.Error(t, err)

	require.False(t, api.IsIncompleteBackup(err))

	c.finalizeUpgrade(t)
	require.Eventually(t, func() bool { _, err := c.client.Backup(t.Context(), io.Discard); return api.IsIncompleteBackup(err) }, waitTimeout, 50*time.Millisecond)
}
