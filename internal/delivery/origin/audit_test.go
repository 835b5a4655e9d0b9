package origin_test

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const pollInterval = 20 * time.Millisecond

func listRoots(versions ...*wire.Version) *wire.Roots { return &wire.Roots{Versions: versions} }

// waitForProblem also checks that the origin does not count as replicated.
func waitForProblem(t *testing.T, cluster *origintest.Cluster, expected string) {
	require.Eventually(t, func() bool {
		replication := cluster.GetReplication()
		return !replication.IsReplicated && strings.Contains(strings.Join(replication.Problems, "\n"), expected)
	}, origintest.WaitTimeout, pollInterval)
}

// waitForCollections returns when a store has ended a collection that began after the call.
func waitForCollections(t *testing.T, cluster *origintest.Cluster, storeIndex int) {
	getCount := func() int64 {
		return origintest.SumMetric(t, cluster.Nodes[storeIndex].Metrics, "burst_origin_collections_total")
	}
	expected := getCount() + 2
	require.Eventually(t, func() bool { return getCount() >= expected }, origintest.WaitTimeout, pollInterval)
}

func writeReplica(t *testing.T, cluster *origintest.Cluster, storeIndex int, chunks chunktest.Set) {
	client := wire.NewOriginClient(cluster.Client.Conn(cluster.Nodes[storeIndex].Endpoint.Address(), transport.ClassBulk))
	_, err := client.WriteReplica(t.Context(), &wire.ChunkBatch{Hashes: chunk.JoinHashes(chunks.Hashes), Stored: chunks.Stored})
	require.NoError(t, err)
}

// The replaced stores leave the list before they have copied any chunk.
func TestUnlistedStoresKeepTheOnlyCopiesAndDelayReplication(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{CollectionGrace: 100 * time.Millisecond})
	live, hashes := buildVersion(t, cluster, 1)
	cluster.SetRoots(listRoots(live))
	cluster.WaitFullyReplicated()
	for index := range 3 {
		cluster.RemoveStore(index)
	}
	for range 4 {
		cluster.AddStore()
	}
	waitForProblem(t, cluster, "are missing")

	cluster.RestartUnlisted(0)
	cluster.WaitFullyReplicated()
	garbage := chunktest.GenerateSet(2, 1, 100)
	writeReplica(t, cluster, 0, garbage)
	require.Eventually(t, func() bool { return countCopies(t, cluster, 0, garbage.Hashes) == 0 }, origintest.WaitTimeout, pollInterval)
	waitForCollections(t, cluster, 0)
	require.Equal(t, len(hashes), countCopies(t, cluster, 0, hashes), "an unlisted store deleted live chunks")
	copyCount := 0
	for index := 3; index < len(cluster.Nodes); index++ {
		copyCount += countCopies(t, cluster, index, hashes)
	}
	require.Equal(t, 3*len(hashes), copyCount)
}

func TestStoreRecoversTheChunksOfAVersionThatItHasCollected(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	live, hashes := buildVersion(t, cluster, 1)
	cluster.WaitFullyReplicated()
	cluster.Nodes[0].Stop()
	cluster.SetCollectionGrace(100 * time.Millisecond)
	cluster.Restart(0)
	cluster.WaitFullyReplicated()
	cluster.SetRoots(listRoots())
	require.Eventually(t, func() bool { return countCopies(t, cluster, 0, hashes) == 0 }, origintest.WaitTimeout, pollInterval)
	cluster.WaitFullyReplicated()

	cluster.SetRoots(listRoots(live))
	cluster.WaitFullyReplicated()
	require.Equal(t, len(hashes), countCopies(t, cluster, 0, hashes))
}

func TestUploadLeavesTheReservedSpace(t *testing.T) {
	t.Parallel()
	var reservedBytes atomic.Int64
	cluster := origintest.StartCluster(t, origintest.Config{GetReservedBytes: func(bool) int64 { return reservedBytes.Load() }})
	known, unknown := chunktest.GenerateSet(1, 4, 100), chunktest.GenerateSet(2, 4, 100)
	cluster.Upload(known)
	cluster.WaitFullyReplicated()

	reservedBytes.Store(math.MaxInt64)
	require.Zero(t, cluster.Upload(known))
	_, err := origintest.UploadSets(t.Context(), origin.NewUploader(cluster.Client, cluster), unknown)
	require.ErrorContains(t, err, "has no room for new chunks")
	for index := range cluster.Nodes {
		require.Zero(t, countCopies(t, cluster, index, unknown.Hashes))
	}
}

func TestChangedKindOfOriginIsRefused(t *testing.T) {
	url := origintest.StartMemoryBucket(t).GetURL("prefix")
	for _, urls := range [][2]string{{"", url}, {url, ""}} {
		cluster := origintest.StartCluster(t, origintest.Config{URL: urls[0]})
		cluster.Upload(chunktest.GenerateSet(1, 1, 100))
		cluster.WaitFullyReplicated()
		cluster.Nodes[0].Stop()
		_, err := origin.New(origin.Config{Endpoint: cluster.Nodes[0].Endpoint, DataDirectory: cluster.Nodes[0].Directory, URL: urls[1]})
		require.ErrorContains(t, err, "take a backup and restore it")
	}
}

func TestVersionThatEveryStoreHasLostIsReported(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	live, hashes := buildVersion(t, cluster, 1)
	cluster.SetRoots(listRoots(live))
	cluster.WaitFullyReplicated()
	lastHash := hashes[len(hashes)-1]
	stored, err := origin.NewReplicaSource(cluster.Client, cluster).Get(t.Context(), lastHash)
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	for index, node := range cluster.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.Directory, "origin", "*.chunks"))
		require.NoError(t, err)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		content[strings.Index(string(content), string(stored))] ^= 1
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		cluster.Restart(index)
	}
	waitForProblem(t, cluster, "are missing")

	cluster.Upload(chunktest.Set{Hashes: []chunk.Hash{lastHash}, Stored: [][]byte{stored}})
	cluster.WaitFullyReplicated()
}

func TestChunksOfARefusedUploadDoNotDelayReplication(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	for index, node := range cluster.Nodes {
		node.Stop()
		if index == 1 {
			cluster.SetReservedBytes(math.MaxInt64)
		}
		cluster.Restart(index)
	}
	writeReplica(t, cluster, 0, chunktest.GenerateSet(1, 4, 100))
	cluster.WaitFullyReplicated()
}

func TestRestartedStoreDemandsASearchBeforeItsFirstRead(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	cluster.WaitFullyReplicated()
	live, hashes := buildVersion(t, cluster, 1)
	cluster.SetRoots(listRoots(live))
	cluster.WaitFullyReplicated()
	root := chunktest.Set{Hashes: hashes[:1]}
	require.Equal(t, wire.ChunkStatus_CHUNK_STATUS_OK, requestChunks(t, cluster, cluster.Stores()[0], root)[0].Status)

	for index, node := range cluster.Nodes {
		node.Stop()
		cluster.Restart(index)
	}
	cluster.WaitFullyReplicated()
	require.Equal(t, wire.ChunkStatus_CHUNK_STATUS_SEARCH, requestChunks(t, cluster, cluster.Stores()[0], root)[0].Status)
}

func TestStoreWithoutRoomForDeploysRecoversLiveChunks(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	cluster.Nodes[0].Stop()
	cluster.SetReservedBytes(math.MaxInt64)
	cluster.Restart(0)
	live, hashes := buildVersion(t, cluster, 1)
	cluster.SetRoots(listRoots(live))
	cluster.WaitFullyReplicated()
	require.Equal(t, len(hashes), countCopies(t, cluster, 0, hashes))
}

func TestChunkIsMissingOnlyIfEveryStoreSaysSo(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	source := origin.NewReplicaSource(cluster.Client, cluster)
	_, err := source.Get(t.Context(), chunk.Hash{})
	require.ErrorIs(t, err, chunk.ErrNotFound)
	cluster.Nodes[0].Stop()
	_, err = source.Get(t.Context(), chunk.Hash{})
	require.ErrorContains(t, err, "store-0")
	require.NotErrorIs(t, err, chunk.ErrNotFound)
}
