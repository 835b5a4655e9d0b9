package origin_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestStoreWithoutItsBucketRefusesReadsAtOnceAndIsNamed(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	chunks := chunktest.GenerateSet(1, 8, 100)
	cluster.Upload(chunks)
	var isDown atomic.Bool
	var readCount atomic.Int64
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if strings.Contains(request.URL.Path, "/chunks/") {
			readCount.Add(1)
		}
		if isDown.Load() {
			writer.WriteHeader(http.StatusBadRequest) // The client does not repeat this one.
			return
		}
		server.ServeHTTP(writer, request)
	})

	isDown.Store(true)
	for _, hash := range chunks.Hashes {
		replies := requestChunks(t, cluster, cluster.Stores()[0], chunktest.Set{Hashes: []chunk.Hash{hash}})
		require.Equal(t, wire.ChunkStatus_CHUNK_STATUS_UNAVAILABLE, replies[0].Status)
	}
	require.EqualValues(t, 1, readCount.Load())
	waitForProblem(t, cluster, "store store-0 cannot read chunks")
	requireOutage(t, origin.CheckReadable(t.Context(), cluster.Client, cluster, chunks.Hashes[0]))

	isDown.Store(false)
	cluster.WaitFullyReplicated()
	require.NoError(t, origin.CheckReadable(t.Context(), cluster.Client, cluster, chunks.Hashes[0]))
	require.ErrorIs(t, origin.CheckReadable(t.Context(), cluster.Client, cluster, chunk.Hash{}), chunk.ErrNotFound)
	require.Equal(t, len(chunks.Hashes), countCopies(t, cluster, 0, chunks.Hashes))
}

func TestImportRepeatsARefusedUpload(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	importer, err := origin.NewImporter(origin.Config{URL: bucket.GetURL("prefix"), DataDirectory: t.TempDir()})
	require.NoError(t, err)
	var hasRefused atomic.Bool
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodPut && !hasRefused.Swap(true) {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		server.ServeHTTP(writer, request)
	})
	chunks := chunktest.GenerateSet(1, 1, 100)
	require.NoError(t, importer.Import(t.Context(), &wire.ChunkBatch{Hashes: chunk.JoinHashes(chunks.Hashes), Stored: chunks.Stored}))
	require.Len(t, bucket.ListKeys(chunkKeyPrefix), 1)
}
