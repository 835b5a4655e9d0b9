package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestRestoreOfSixStoresWritesThreeCopiesOfEachChunk(t *testing.T) {
	const storedBytesSeries = "burst_origin_stored_bytes"
	c := startCluster(t, localcluster.Options{Hosts: 2, Stores: 6})
	version := c.deployPython(t, "unique", uniqueResultSource)
	expected := c.invoke(t, "unique", "before-backup", "{}")
	c.waitFullyReplicated(t)
	sourceBytes := c.sumSeries(t, api.RoleStore, storedBytesSeries)
	path := filepath.Join(t.TempDir(), "cluster.backup")
	runCommand(t, c.newCommand(t, "backup", path))

	c.restoreBackup(t, path)
	c.waitFullyReplicated(t)
	require.Less(t, c.sumSeries(t, api.RoleStore, storedBytesSeries), 1.5*sourceBytes, "six copies take twice the bytes of the source")
	require.Equal(t, expected.Body, c.invoke(t, "unique", "before-backup", "{}").Body)
	require.Equal(t, version.Version, c.invoke(t, "unique", "after-restore", "{}").Version)
}
