package e2e

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// If the other host lost its disk now, the origin would have to send the version again. The copy takes about 8 s.
func TestFullyReplicatedWaitsForTheCopiesOfAWipedHost(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2, NodeFlags: []string{"--store-ahead-mbit", "25"}})
	version := c.deployPython(t, "echo", echoSource)
	require.NoError(t, c.Kill(t.Context(), "host-0"))
	require.NoError(t, c.Wipe(t.Context(), "host-0"))
	require.NoError(t, c.Restart(t.Context(), "host-0"))
	c.waitFullyReplicated(t)

	var cachedBytes int64
	require.NoError(t, filepath.WalkDir(c.DataDirectory("host-0"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".chunks") {
			if info, err := entry.Info(); err == nil {
				cachedBytes += info.Size()
			}
		}
		return nil // Files of a running host may vanish.
	}))
	require.GreaterOrEqual(t, cachedBytes, int64(version.StoredBytes))
}
