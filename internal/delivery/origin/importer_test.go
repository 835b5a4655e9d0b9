package origin_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/wire"
)

const ownerKeyPrefix = "prefix/v1/owners/"

func importChunks(t *testing.T, bucket *origintest.MemoryBucket, directory string, chunks chunktest.Set) *origin.Importer {
	importer, err := origin.NewImporter(origin.Config{URL: bucket.GetURL("prefix"), DataDirectory: directory})
	require.NoError(t, err)
	require.NoError(t, importer.Import(t.Context(), &wire.ChunkBatch{Hashes: chunk.JoinHashes(chunks.Hashes), Stored: chunks.Stored}))
	return importer
}

func TestSourceDoesNotCollectTheChunksOfARestoreThatHasNotStarted(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	source := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix"), CollectionGrace: shortGrace, Roots: listRoots()})
	source.WaitFullyReplicated()
	importer := importChunks(t, bucket, t.TempDir(), chunktest.GenerateSet(1, 4, 100))
	waitForCollections(t, source, 0)
	require.Len(t, bucket.ListKeys(chunkKeyPrefix), 4)

	require.NoError(t, importer.Abort(t.Context()))
	require.Eventually(t, func() bool { return len(bucket.ListKeys(chunkKeyPrefix)) == 0 }, origintest.WaitTimeout, pollInterval)
}

func TestRestoredClusterReplacesTheOwnersOfItsRestores(t *testing.T) {
	bucket, cluster, hashes := startBucketWithVersion(t, time.Hour)
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	chunks := chunktest.Set{Hashes: hashes}
	for _, hash := range hashes {
		chunks.Stored = append(chunks.Stored, bucket.GetObject(chunkKeyPrefix+hash.String()))
	}
	for _, key := range bucket.ListKeys("") {
		bucket.SetObject(key, nil)
	}
	for _, index := range []int{0, 0, 1, 2} { // The first restore is repeated, as after a crash.
		importChunks(t, bucket, cluster.Nodes[index].Directory, chunks)
	}
	require.Len(t, bucket.ListKeys(ownerKeyPrefix), 3)
	for index := range cluster.Nodes {
		cluster.Restart(index)
	}
	cluster.WaitFullyReplicated()
	require.Equal(t, []string{formatOwnerKey(cluster)}, bucket.ListKeys(ownerKeyPrefix))
	require.Empty(t, cluster.GetReplication().Warnings)
}

func TestImportFailsWhenTheBucketAcceptsNoChunk(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if strings.Contains(request.URL.Path, chunkKeyPrefix) {
			<-t.Context().Done()
		}
		server.ServeHTTP(writer, request)
	})
	importer, err := origin.NewImporter(origin.Config{URL: bucket.GetURL("prefix"), DataDirectory: t.TempDir()})
	require.NoError(t, err)
	importer.SetStallTimeout(200 * time.Millisecond)
	chunks := chunktest.GenerateSet(1, 1, 100)
	require.ErrorContains(t, importer.Import(t.Context(), &wire.ChunkBatch{Hashes: chunks.Hashes[0][:], Stored: chunks.Stored}), "accepted no chunk for 200ms")
}

func TestStoreThatWasRestoredIntoABucketNeedsItsOrigin(t *testing.T) {
	bucket, directory := origintest.StartMemoryBucket(t), t.TempDir()
	importChunks(t, bucket, directory, chunktest.GenerateSet(1, 1, 100))
	_, err := origin.New(origin.Config{DataDirectory: directory})
	require.ErrorContains(t, err, "--origin is empty, but this store has used the bucket")
}
