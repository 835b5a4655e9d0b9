package origin_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestChunksAreUploadedAgainAfterTheirStoresHaveLeft(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks, source := chunktest.GenerateSet(1, 40, chunk.Size), new(chunktest.Store)
	uploader := origin.NewUploader(cluster.Client, cluster)
	_, err := origintest.UploadSets(t.Context(), uploader, chunks)
	require.NoError(t, err)
	storeNames, err := uploader.ConfirmChunks(t.Context(), source)
	require.NoError(t, err, "an unchanged list of stores needs no chunk of source")
	require.Equal(t, []string{"store-0", "store-1", "store-2"}, storeNames)

	for index := range 3 {
		cluster.RemoveStore(index)
	}
	for range 3 {
		cluster.AddStore()
	}
	for index, hash := range chunks.Hashes {
		require.NoError(t, source.Put(t.Context(), hash, chunks.Stored[index]))
	}
	storeNames, err = uploader.ConfirmChunks(t.Context(), source)
	require.NoError(t, err)
	require.Equal(t, []string{"store-3", "store-4", "store-5"}, storeNames)
	for _, hash := range chunks.Hashes {
		copyCount := 0
		for index := 3; index < 6; index++ {
			copyCount += countCopies(t, cluster, index, []chunk.Hash{hash})
		}
		require.GreaterOrEqual(t, copyCount, 2, "chunk %s", hash)
	}
}

// storeListerFunc implements origin.StoreLister.
type storeListerFunc func() []*wire.Store

func (f storeListerFunc) Stores() []*wire.Store { return f() }

func newChunkSource(t *testing.T, chunks chunktest.Set) chunk.Source {
	source := new(chunktest.Store)
	for index, hash := range chunks.Hashes {
		require.NoError(t, source.Put(t.Context(), hash, chunks.Stored[index]))
	}
	return source
}

// requireTwoCopies requires two copies of each chunk on the stores with the indexes 0 to 2.
func requireTwoCopies(t *testing.T, cluster *origintest.Cluster, hashes []chunk.Hash) {
	t.Helper()
	for _, hash := range hashes {
		copyCount := 0
		for index := range 3 {
			copyCount += countCopies(t, cluster, index, []chunk.Hash{hash})
		}
		require.GreaterOrEqual(t, copyCount, 2, "chunk %s", hash)
	}
}

func TestStoreWithAnotherListAcknowledgesNoChunk(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	for range 3 {
		cluster.AddStore()
	}
	// Only Retain can acknowledge the first set, and the second needs Upload.
	uploaded, added := chunktest.GenerateSet(1, 40, 100), chunktest.GenerateSet(2, 40, 100)
	cluster.Upload(uploaded)
	remaining := cluster.Stores()[:3]
	var listCount atomic.Int64
	uploader := origin.NewUploader(cluster.Client, storeListerFunc(func() []*wire.Store { listCount.Add(1); return remaining }))
	results := make(chan error, 1)
	go func() {
		_, err := origintest.UploadSets(t.Context(), uploader, uploaded, added)
		results <- err
	}()
	// Each attempt reads the list, so the stores learn of the drains after the upload or after several attempts.
	require.Eventually(t, func() bool { return len(results) > 0 || listCount.Load() > 4 }, origintest.WaitTimeout, 10*time.Millisecond)
	for index := 3; index < 6; index++ {
		cluster.RemoveStore(index)
	}
	require.NoError(t, <-results)
	storeNames, err := uploader.ConfirmChunks(t.Context(), new(chunktest.Store))
	require.NoError(t, err)
	require.Equal(t, []string{"store-0", "store-1", "store-2"}, storeNames)
	requireTwoCopies(t, cluster, slices.Concat(uploaded.Hashes, added.Hashes))
}

func TestChunksAreUploadedAgainAfterTheListHasChangedBack(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks := chunktest.GenerateSet(1, 40, 100)
	uploader := origin.NewUploader(cluster.Client, cluster)
	for range 3 {
		cluster.AddStore()
	}
	_, err := origintest.UploadSets(t.Context(), uploader, chunks)
	require.NoError(t, err)
	// Stopping them first leaves them no time to copy their chunks.
	for _, node := range cluster.Nodes[3:] {
		node.Stop()
	}
	for index := 3; index < 6; index++ {
		cluster.RemoveStore(index)
	}
	_, err = uploader.ConfirmChunks(t.Context(), newChunkSource(t, chunks))
	require.NoError(t, err)
	requireTwoCopies(t, cluster, chunks.Hashes)
}

func TestChunksAreUploadedAgainAfterTheirStoresHaveJoinedAgain(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks := chunktest.GenerateSet(1, 40, 100)
	uploader := origin.NewUploader(cluster.Client, cluster)
	_, err := origintest.UploadSets(t.Context(), uploader, chunks)
	require.NoError(t, err)
	for index, node := range cluster.Nodes {
		cluster.RemoveStore(index)
		cluster.Wipe(index)
		node.RejoinVersion = 7
	}
	for index := range cluster.Nodes {
		cluster.Restart(index)
	}
	_, err = uploader.ConfirmChunks(t.Context(), newChunkSource(t, chunks))
	require.NoError(t, err)
	requireTwoCopies(t, cluster, chunks.Hashes)
}
