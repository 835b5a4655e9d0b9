package origin_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestChunkThatAMoveLeftBehindIsAnOutageUntilTheBucketIsComplete(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	copyObjects := func(keyPrefix string) {
		for _, key := range bucket.ListKeys(keyPrefix) {
			bucket.SetObject("moved"+strings.TrimPrefix(key, "prefix"), bucket.GetObject(key))
		}
	}
	restartStores := func(collectionGrace time.Duration) {
		for _, node := range cluster.Nodes {
			node.Stop()
		}
		cluster.SetCollectionGrace(collectionGrace)
		for index := range cluster.Nodes {
			cluster.Restart(index)
		}
	}
	checkReadable := func(hash chunk.Hash) error { return origin.CheckReadable(t.Context(), cluster.Client, cluster, hash) }
	early, _ := buildVersion(t, cluster, 1)
	copyObjects("prefix/")
	late, _ := buildVersion(t, cluster, 2)
	cluster.SetRoots(listRoots(early, late))

	cluster.SetURL(bucket.GetURL("moved"))
	for _, collectionGrace := range []time.Duration{time.Hour, shortGrace} {
		restartStores(collectionGrace)
		waitForProblem(t, cluster, "are missing")
		require.NoError(t, checkReadable(chunk.Hash(early.Manifest)))
		require.ErrorContains(t, checkReadable(chunk.Hash(late.Manifest)), "/bucket/prefix/v1 again")
	}
	for index := range cluster.Nodes {
		waitForCollections(t, cluster, index)
	}
	requireOutage(t, checkReadable(chunk.Hash(late.Manifest)))

	copyObjects(chunkKeyPrefix)
	require.NoError(t, checkReadable(chunk.Hash(late.Manifest)))
	require.Eventually(t, func() bool { return errors.Is(checkReadable(chunk.Hash{}), chunk.ErrNotFound) }, origintest.WaitTimeout, pollInterval)
}
