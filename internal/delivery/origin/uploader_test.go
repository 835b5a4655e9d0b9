package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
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
