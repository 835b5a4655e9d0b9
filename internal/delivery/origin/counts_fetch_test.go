package origin_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestReadCountSurvivesTheLossOfEachStoreInTurn(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks := chunktest.GenerateSet(1, 1, 1000)
	cluster.Upload(chunks)
	cluster.WaitFullyReplicated()
	requestChunks(t, cluster, cluster.Stores()[0], chunks)
	waitForCount := func(index int) {
		require.Eventually(t, func() bool {
			byteCount, err := origin.GetReadBytes(t.Context(), cluster.Client, storeList(cluster.Stores()[index:index+1]), chunks.Hashes[0])
			return err == nil && int64(byteCount) == chunks.StoredBytes
		}, origintest.WaitTimeout, 20*time.Millisecond, "store %d", index)
	}
	waitForCount(1)
	for index, node := range cluster.Nodes {
		node.Stop()
		cluster.Wipe(index)
		cluster.Restart(index)
		waitForCount(index)
	}
}

// A copy of a running store's file is what SIGKILL leaves.
func TestReadCountSurvivesAKillOfAllStores(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks := chunktest.GenerateSet(1, 1, 1000)
	cluster.Upload(chunks)
	cluster.WaitFullyReplicated()
	requestChunks(t, cluster, cluster.Stores()[0], chunks)
	path := filepath.Join(cluster.Nodes[0].Directory, "origin-read-counts")
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(path) // It may not exist yet.
		return bytes.Contains(content, chunks.Hashes[0][:])
	}, origintest.WaitTimeout/2, pollInterval)
	content, err := os.ReadFile(path)
	require.NoError(t, err)

	for index, node := range cluster.Nodes {
		node.Stop()
		cluster.Wipe(index)
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	cluster.Restart(0)
	require.Equal(t, chunks.StoredBytes, cluster.GetReadBytes(chunks.Hashes[0]))
}
