package origin_test

import (
	"net/http"
	"slices"
	"strings"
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

// startBucketWithVersion returns a fully replicated cluster, and the chunks of its one version. The manifest is the first.
func startBucketWithVersion(t *testing.T, scrubInterval time.Duration) (*origintest.MemoryBucket, *origintest.Cluster, []chunk.Hash) {
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix"), BucketScrubInterval: scrubInterval})
	cluster.WaitFullyReplicated()
	live, hashes := buildVersion(t, cluster, 1)
	cluster.SetRoots(listRoots(live))
	cluster.WaitFullyReplicated()
	return bucket, cluster, hashes
}

// refuseRequests answers each request whose path contains pathPart with statusCode.
func refuseRequests(bucket *origintest.MemoryBucket, pathPart string, statusCode int) {
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if strings.Contains(request.URL.Path, pathPart) {
			writer.WriteHeader(statusCode)
			return
		}
		server.ServeHTTP(writer, request)
	})
}

func TestDamagedObjectIsReportedWithoutARead(t *testing.T) {
	bucket, cluster, hashes := startBucketWithVersion(t, pollInterval)
	for _, hash := range []chunk.Hash{hashes[0], hashes[len(hashes)-1]} {
		stored, err := origin.NewReplicaSource(cluster.Client, cluster).Get(t.Context(), hash)
		require.NoError(t, err)
		flipped := slices.Clone(stored)
		flipped[len(flipped)-1] ^= 1
		for _, damaged := range [][]byte{flipped, nil} {
			bucket.SetObject(chunkKeyPrefix+hash.String(), damaged)
			waitForProblem(t, cluster, "are missing")
			cluster.Upload(chunktest.Set{Hashes: []chunk.Hash{hash}, Stored: [][]byte{stored}})
			cluster.WaitFullyReplicated()
		}
	}
}

func TestRestartedStoresAreNotReplicatedWithACorruptObject(t *testing.T) {
	bucket, cluster, hashes := startBucketWithVersion(t, time.Hour)
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	bucket.SetObject(chunkKeyPrefix+hashes[len(hashes)-1].String(), []byte("corrupt"))
	for index := range cluster.Nodes {
		cluster.Restart(index)
	}
	require.False(t, cluster.IsFullyReplicated())
	waitForProblem(t, cluster, "are missing")
}

func TestScrubReadsNeitherUnchangedNorCollectedChunks(t *testing.T) {
	bucket, cluster, hashes := startBucketWithVersion(t, pollInterval)
	var listCount, readCount atomic.Int64
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if strings.HasSuffix(request.URL.Query().Get("prefix"), "/chunks/") {
			listCount.Add(1)
		} else if strings.Contains(request.URL.Path, "/chunks/") {
			readCount.Add(1)
		}
		server.ServeHTTP(writer, request)
	})
	waitForRoundsWithoutReads := func() {
		expectedReadCount, firstListCount := int64(-1), int64(0)
		require.Eventually(t, func() bool {
			if count := readCount.Load(); count != expectedReadCount {
				expectedReadCount, firstListCount = count, listCount.Load()
			}
			return listCount.Load() > firstListCount+12
		}, origintest.WaitTimeout, pollInterval)
	}
	waitForRoundsWithoutReads()

	cluster.SetRoots(listRoots())
	for _, hash := range hashes {
		bucket.SetObject(chunkKeyPrefix+hash.String(), nil)
	}
	waitForRoundsWithoutReads()
	cluster.WaitFullyReplicated()
}

// A host repeats a start without using an attempt for as long as CheckReadable reports an outage for the manifest.
func TestRefusalOfOneObjectIsNotAnOutage(t *testing.T) {
	bucket, cluster, hashes := startBucketWithVersion(t, time.Hour)
	refuseRequests(bucket, hashes[0].String(), http.StatusForbidden)
	require.ErrorIs(t, origin.CheckReadable(t.Context(), cluster.Client, cluster, hashes[0]), chunk.ErrNotFound)
	for _, store := range cluster.Stores() {
		require.Equal(t, wire.ChunkStatus_CHUNK_STATUS_MISS, requestChunks(t, cluster, store, chunktest.Set{Hashes: hashes[:1]})[0].Status)
	}
	waitForProblem(t, cluster, hashes[0].String()+": Access Denied")

	refuseRequests(bucket, "/chunks/", http.StatusForbidden)
	requireOutage(t, origin.CheckReadable(t.Context(), cluster.Client, cluster, hashes[0]))

	refuseRequests(bucket, "no such path", http.StatusForbidden)
	cluster.WaitFullyReplicated()
}

func TestObjectThatTheBucketFailsToSendIsReported(t *testing.T) {
	bucket, cluster, hashes := startBucketWithVersion(t, time.Hour)
	refuseRequests(bucket, hashes[0].String(), http.StatusNotImplemented) // The client does not repeat this one.
	requireOutage(t, origin.CheckReadable(t.Context(), cluster.Client, cluster, hashes[0]))
	waitForProblem(t, cluster, "cannot complete version")
}
