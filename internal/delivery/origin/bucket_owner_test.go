package origin_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	chunkKeyPrefix = "prefix/v1/chunks/"
	shortGrace     = 100 * time.Millisecond
)

func formatOwnerKey(cluster *origintest.Cluster) string {
	return fmt.Sprintf("prefix/v1/owners/%016x", cluster.ID)
}

func tryUpload(t *testing.T, cluster *origintest.Cluster) error {
	_, err := origintest.UploadSets(t.Context(), origin.NewUploader(cluster.Client, cluster), chunktest.GenerateSet(9, 1, 100))
	return err
}

func TestSecondClusterNeitherUsesNorCollectsAPrefix(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	buildVersion(t, origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")}), 1)
	listKeys := func() []string {
		return append(bucket.ListKeys(chunkKeyPrefix), bucket.ListKeys("prefix/v1/owners/")...)
	}
	keys := listKeys()

	_, err := origin.New(origin.Config{Endpoint: transporttest.NewEndpoint(t, "store"), DataDirectory: t.TempDir(), URL: bucket.GetURL("prefix"), IsNewCluster: true})
	require.ErrorContains(t, err, "belongs to cluster")
	second := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix"), CollectionGrace: shortGrace, Roots: listRoots()})
	waitForProblem(t, second, "belongs to cluster")
	require.ErrorContains(t, tryUpload(t, second), "belongs to cluster")
	waitForCollections(t, second, 0)
	require.Equal(t, keys, listKeys())
}

func TestNewClusterDoesNotCollectChunksWithoutAnOwner(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	chunks := chunktest.GenerateSet(1, 1, 100)
	bucket.SetObject(chunkKeyPrefix+chunks.Hashes[0].String(), chunks.Stored[0])
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix"), CollectionGrace: shortGrace, Roots: listRoots()})
	cluster.WaitFullyReplicated()
	waitForCollections(t, cluster, 0)
	require.Len(t, bucket.ListKeys(chunkKeyPrefix), 1)
}

func TestRestoredClusterSharesAPrefixAndCollectsOnceItIsAlone(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	first := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	shared, sharedHashes := buildVersion(t, first, 1)
	buildVersion(t, first, 2)
	keys := bucket.ListKeys(chunkKeyPrefix)

	restored := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix"), CollectionGrace: shortGrace, Roots: listRoots(shared)})
	require.Eventually(t, func() bool {
		replication := restored.GetReplication()
		return replication.IsReplicated && len(replication.Warnings) == 1 && strings.Contains(replication.Warnings[0], formatOwnerKey(first))
	}, origintest.WaitTimeout, pollInterval)
	waitForCollections(t, restored, 0)
	require.Equal(t, keys, bucket.ListKeys(chunkKeyPrefix))
	require.NoError(t, tryUpload(t, restored))

	for _, node := range first.Nodes {
		node.Stop()
	}
	bucket.SetObject(formatOwnerKey(first), nil)
	require.Eventually(t, func() bool { return len(bucket.ListKeys(chunkKeyPrefix)) == len(sharedHashes) }, origintest.WaitTimeout, pollInterval)
	require.Equal(t, len(sharedHashes), countCopies(t, restored, 0, sharedHashes))
}

func TestPrefixOfAnEarlierReleaseIsClaimed(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	live, _ := buildVersion(t, cluster, 1)
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	bucket.SetObject(formatOwnerKey(cluster), nil)

	upgraded := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix"), Roots: listRoots(live)})
	upgraded.WaitFullyReplicated()
	require.Equal(t, []string{formatOwnerKey(upgraded)}, bucket.ListKeys("prefix/v1/owners/"))
}

func TestPrefixWithoutTheVersionsIsReportedAndTakesNoUpload(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	live, _ := buildVersion(t, origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")}), 1)
	changed := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("other"), Roots: listRoots(live)})
	waitForProblem(t, changed, "holds none of this cluster's versions")
	require.ErrorContains(t, tryUpload(t, changed), "holds none of this cluster's versions")
	require.Empty(t, append(bucket.ListKeys("other/v1/chunks/"), bucket.ListKeys("other/v1/owners/")...))
}

func TestStoreWithAnotherPrefixIsReportedAndTakesNoUpload(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	cluster.Nodes[0].Stop()
	cluster.SetURL(bucket.GetURL("other"))
	cluster.Restart(0)
	waitForProblem(t, cluster, "give every store the same --origin")
	for seed := range uint64(16) {
		cluster.Upload(chunktest.GenerateSet(seed, 1, 100))
	}
	require.Empty(t, bucket.ListKeys("other/"))
}

func TestDamagedObjectIsReportedAndReplacedByTheNextUpload(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	live, hashes := buildVersion(t, cluster, 1)
	cluster.SetRoots(listRoots(live))
	for index, damaged := range [][]byte{[]byte("corrupt"), nil} {
		cluster.WaitFullyReplicated()
		bucket.SetObject(chunkKeyPrefix+hashes[len(hashes)-1-index].String(), damaged)
		require.Equal(t, len(hashes)-1, countCopies(t, cluster, 0, hashes))
		waitForProblem(t, cluster, "are missing")
		buildVersion(t, cluster, 1)
		require.Equal(t, len(hashes), countCopies(t, cluster, 0, hashes))
	}
	cluster.WaitFullyReplicated()
}

func TestLateDeletionRemovesNoChunkOfALaterUpload(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix"), CollectionGrace: shortGrace})
	buildVersion(t, cluster, 1)
	// The first deletion fails at a proxy, and reaches the bucket later. Every other one succeeds.
	lateDeletions, firstDeletion := make(chan func(), 1), make(chan struct{}, 1)
	firstDeletion <- struct{}{}
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.URL.Query().Has("delete") {
			select {
			case <-firstDeletion:
				body, _ := io.ReadAll(request.Body)
				late := request.Clone(context.Background())
				late.Body = io.NopCloser(bytes.NewReader(body))
				lateDeletions <- func() { server.ServeHTTP(httptest.NewRecorder(), late) }
				writer.WriteHeader(http.StatusGatewayTimeout)
				return
			default:
			}
		}
		server.ServeHTTP(writer, request)
	})
	cluster.SetRoots(listRoots())
	executeLateDeletion := <-lateDeletions
	require.Eventually(t, func() bool { return len(bucket.ListKeys(chunkKeyPrefix)) == 0 }, origintest.WaitTimeout, pollInterval)

	intent := listRoots()
	intent.OldestIntentAgeMs = 1
	cluster.SetRoots(intent)
	live, hashes := buildVersion(t, cluster, 1)
	cluster.SetRoots(listRoots(live))
	executeLateDeletion()
	waitForCollections(t, cluster, 0)
	require.Equal(t, len(hashes), countCopies(t, cluster, 0, hashes))
	cluster.WaitFullyReplicated()

	cluster.SetRoots(listRoots())
	require.Eventually(t, func() bool { return len(bucket.ListKeys(chunkKeyPrefix)) == 0 }, origintest.WaitTimeout, pollInterval)
}

func TestRestoreRecordsTheOwnerOfEarlierChunks(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	earlier, restored := chunktest.GenerateSet(1, 1, 100), chunktest.GenerateSet(2, 1, 100)
	bucket.SetObject(chunkKeyPrefix+earlier.Hashes[0].String(), earlier.Stored[0])
	for prefix, expected := range map[string][]string{"prefix": {"prefix/v1/owners/unknown"}, "empty": nil} {
		for range 3 { // Each store is restored.
			importer, err := origin.NewImporter(origin.Config{URL: bucket.GetURL(prefix), DataDirectory: t.TempDir()})
			require.NoError(t, err)
			require.NoError(t, importer.Import(t.Context(), &wire.ChunkBatch{Hashes: restored.Hashes[0][:], Stored: restored.Stored}))
		}
		restoreOwners := bucket.ListKeys(prefix + "/v1/owners/restore-")
		require.Len(t, restoreOwners, 3)
		require.ElementsMatch(t, append(restoreOwners, expected...), bucket.ListKeys(prefix+"/v1/owners/"))
	}
}

func TestStoreWithAnotherServerIsReportedAndTakesNoUpload(t *testing.T) {
	bucket, other := origintest.StartMemoryBucket(t), origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	cluster.Nodes[0].Stop()
	cluster.SetURL(other.GetURL("prefix"))
	cluster.Restart(0)
	waitForProblem(t, cluster, "store store-0: only 1 of 3 stores have written")
	for seed := range uint64(16) {
		cluster.Upload(chunktest.GenerateSet(seed, 1, 100))
	}
	require.Empty(t, other.ListKeys(chunkKeyPrefix))
}
