package origin_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// countCopies returns how many of hashes a store returns valid bytes for.
func countCopies(t *testing.T, cluster *origintest.Cluster, storeIndex int, hashes []chunk.Hash) (count int) {
	client := wire.NewOriginClient(cluster.Client.Conn(cluster.Nodes[storeIndex].Endpoint.Address(), transport.ClassBulk))
	for _, hash := range hashes {
		if batch, err := client.ReadReplica(t.Context(), &wire.HashList{Hashes: hash[:]}); err == nil && chunk.Verify(hash, batch.Stored[0]) == nil {
			count++
		}
	}
	return count
}

func TestUploadSkipsKnownChunks(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	half, whole := chunktest.GenerateSet(1, 40, chunk.Size), chunktest.GenerateSet(1, 80, chunk.Size)
	require.Equal(t, half.StoredBytes, cluster.Upload(half))
	cluster.WaitFullyReplicated() // With two copies, a slow store makes the next upload send a chunk again.
	require.Equal(t, whole.StoredBytes-half.StoredBytes, cluster.Upload(whole))
	cluster.WaitFullyReplicated()
	for index := range cluster.Nodes {
		require.Equal(t, 80, countCopies(t, cluster, index, whole.Hashes))
	}
}

func TestUploadRejectsCorruptChunk(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks := chunktest.GenerateSet(1, 2, 100)
	uploader := origin.NewUploader(cluster.Client, cluster)
	require.NoError(t, uploader.Put(t.Context(), chunks.Hashes[0], chunks.Stored[1]))
	_, err := uploader.Flush(t.Context())
	require.ErrorContains(t, err, "does not match its hash")
}

func TestUploadNeedsAMajority(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	cluster.Nodes[0].Stop()
	cluster.Nodes[1].Stop()
	chunks := chunktest.GenerateSet(1, 1, 100)
	uploader := origin.NewUploader(cluster.Client, cluster)
	require.NoError(t, uploader.Put(t.Context(), chunks.Hashes[0], chunks.Stored[0]))
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := uploader.Flush(ctx)
	require.Error(t, err)

	cluster.Restart(1)
	_, err = uploader.Flush(t.Context())
	require.NoError(t, err)
	require.Equal(t, 2, countCopies(t, cluster, 1, chunks.Hashes)+countCopies(t, cluster, 2, chunks.Hashes))
}

func TestUploadWithOneStoreDownIsRepaired(t *testing.T) {
	failures := map[string]func(*origintest.Cluster) (restore func()){
		"killed": func(cluster *origintest.Cluster) func() {
			cluster.Nodes[2].Stop()
			return func() { cluster.Restart(2) }
		},
		"silent": func(cluster *origintest.Cluster) func() {
			cluster.Nodes[2].Endpoint.SetIsolated(true)
			return func() { cluster.Nodes[2].Endpoint.SetIsolated(false) }
		},
	}
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := origintest.StartCluster(t, origintest.Config{})
			cluster.WaitFullyReplicated()
			restore := fail(cluster)
			chunks := chunktest.GenerateSet(1, 64, chunk.Size)
			cluster.Upload(chunks)
			require.Equal(t, 128, countCopies(t, cluster, 0, chunks.Hashes)+countCopies(t, cluster, 1, chunks.Hashes))
			require.False(t, cluster.IsFullyReplicated())
			restore()
			cluster.WaitFullyReplicated()
			require.Equal(t, 64, countCopies(t, cluster, 2, chunks.Hashes))
		})
	}
}

// Each store loses its chunks in turn. Had IsFullyReplicated been true too early, some would be gone.
func TestRollingLossOfEveryStoreLosesNothing(t *testing.T) {
	losses := map[string]func(t *testing.T, cluster *origintest.Cluster, index int){
		"wiped": func(_ *testing.T, cluster *origintest.Cluster, index int) {
			cluster.Wipe(index)
			cluster.Restart(index)
		},
		"corrupted": func(t *testing.T, cluster *origintest.Cluster, index int) {
			require.NoError(t, chunklog.Corrupt(cluster.Nodes[index].Directory))
			cluster.Restart(index)
		},
		"replaced": func(_ *testing.T, cluster *origintest.Cluster, index int) {
			cluster.RemoveStore(index)
			cluster.AddStore()
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := origintest.StartCluster(t, origintest.Config{})
			chunks := chunktest.GenerateSet(1, 300, 4<<10)
			cluster.Upload(chunks)
			for index := range 3 {
				cluster.WaitFullyReplicated()
				cluster.Nodes[index].Stop()
				lose(t, cluster, index)
			}
			cluster.WaitFullyReplicated()
			for index := len(cluster.Nodes) - 3; index < len(cluster.Nodes); index++ {
				require.Equal(t, 300, countCopies(t, cluster, index, chunks.Hashes))
			}
		})
	}
}

// buildVersion uploads a snapshot of one file and returns it with all of its chunks.
func buildVersion(t *testing.T, cluster *origintest.Cluster, seed uint64) (*wire.Version, []chunk.Hash) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "state"), slices.Concat(chunktest.GenerateSet(seed, 16, chunk.Size).Stored...), 0o644))
	var local chunktest.Store
	summary, err := manifesttest.NewBuilder(t, chunk.Size).Build(t.Context(), directory, &local)
	require.NoError(t, err)
	version := &wire.Version{Manifest: summary.Hash[:]}
	var chunks chunktest.Set
	hashes, err := manifest.ListChunks(t.Context(), &local, version)
	require.NoError(t, err)
	chunks.Hashes = append(chunks.Hashes, hashes...)
	for _, hash := range chunks.Hashes {
		stored, err := local.Get(t.Context(), hash)
		require.NoError(t, err)
		chunks.Stored = append(chunks.Stored, stored)
	}
	cluster.Upload(chunks)
	return version, chunks.Hashes
}

// checkCollection checks that garbage outlives an open intent and a root that cannot be marked, and is
// deleted afterwards.
func checkCollection(t *testing.T, cluster *origintest.Cluster) {
	live, liveHashes := buildVersion(t, cluster, 1)
	garbage := chunktest.GenerateSet(2, 32, chunk.Size)
	cluster.Upload(garbage)
	cluster.WaitFullyReplicated()
	for _, roots := range []*wire.Roots{
		{Versions: []*wire.Version{live}, OldestIntentAgeMs: time.Hour.Milliseconds()},
		{Versions: []*wire.Version{live, {Manifest: make([]byte, chunk.HashSize)}}},
	} {
		cluster.SetRoots(roots)
		time.Sleep(1500 * time.Millisecond) // several collections, past the grace period
		require.Equal(t, 32, countCopies(t, cluster, 0, garbage.Hashes))
	}

	cluster.SetRoots(&wire.Roots{Versions: []*wire.Version{live}})
	for index := range cluster.Nodes {
		require.Eventually(t, func() bool { return countCopies(t, cluster, index, garbage.Hashes) == 0 }, origintest.WaitTimeout, 50*time.Millisecond)
		require.Equal(t, len(liveHashes), countCopies(t, cluster, index, liveHashes))
	}
}

func TestCollectionDeletesOnlyGarbage(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{CollectionGrace: 100 * time.Millisecond})
	checkCollection(t, cluster)
	require.Eventually(t, func() bool {
		return origintest.SumMetric(t, cluster.Nodes[0].Metrics, "burst_origin_stored_bytes") < 24*chunk.Size
	}, origintest.WaitTimeout, 50*time.Millisecond)
}

func TestAddedStoresTakeOverTheirShare(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{CollectionGrace: 100 * time.Millisecond})
	live, hashes := buildVersion(t, cluster, 1)
	cluster.AddStore()
	cluster.AddStore()
	cluster.SetRoots(&wire.Roots{Versions: []*wire.Version{live}})
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(hashes, func(hash chunk.Hash) bool {
			copyCount := 0
			for index := range cluster.Nodes {
				copyCount += countCopies(t, cluster, index, []chunk.Hash{hash})
			}
			return copyCount != 3
		}) && countCopies(t, cluster, 4, hashes) > 0
	}, origintest.WaitTimeout, 50*time.Millisecond)
}

// requestChunks returns the replies of store to a reader that asks no other store. The first hash names the version.
func requestChunks(t *testing.T, cluster *origintest.Cluster, store *wire.Store, chunks chunktest.Set) (replies []*wire.ChunkReply) {
	conn, err := cluster.Client.DialFrames(t.Context(), store.Address, exchange.StoreService.GetLaneName(false))
	require.NoError(t, err)
	defer conn.Close()
	request := &wire.ChunkRequest{Version: chunks.Hashes[0][:], Hashes: chunk.JoinHashes(chunks.Hashes)}
	require.NoError(t, conn.Send(&wire.ChunkRequests{Reader: "reader of " + store.Name, Requests: []*wire.ChunkRequest{request}}))
	for len(replies) < len(chunks.Hashes) {
		var message wire.ChunkReplies
		_, err := conn.Receive(&message)
		require.NoError(t, err)
		replies = append(replies, message.Replies...)
	}
	return replies
}

func TestReadCountSurvivesStoreLoss(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks := chunktest.GenerateSet(1, 1, 1000)
	cluster.Upload(chunks)
	cluster.WaitFullyReplicated()
	version := chunks.Hashes[0]
	require.Equal(t, chunks.Stored[0], requestChunks(t, cluster, cluster.Stores()[0], chunks)[0].Stored)

	require.Eventually(t, func() bool {
		shared, err := origin.GetReadBytes(t.Context(), cluster.Client, storeList(cluster.Stores()[1:]), version)
		return err == nil && int64(shared) == chunks.StoredBytes
	}, origintest.WaitTimeout, 20*time.Millisecond)
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	cluster.Restart(1)
	cluster.Restart(2)
	require.Equal(t, chunks.StoredBytes, cluster.GetReadBytes(version))
}

type storeList []*wire.Store

func (l storeList) Stores() []*wire.Store { return l }

func TestInvalidOriginURLIsRejected(t *testing.T) {
	for url, expected := range map[string]string{
		"http://bucket":                       "s3://BUCKET",
		"s3://":                               "s3://BUCKET",
		"s3://bucket?endpoint=localhost:9000": "must start with http://",
	} {
		_, err := origin.New(origin.Config{Endpoint: transporttest.NewEndpoint(t, "store"), DataDirectory: t.TempDir(), URL: url})
		require.ErrorContains(t, err, expected, url)
	}
}

// Each reader takes a different store for the only one that answers.
func TestStoresShareOneReadBudget(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks := chunktest.GenerateSet(1, 64, 100)
	cluster.Upload(chunks)
	cluster.WaitFullyReplicated()
	for _, store := range cluster.Stores() {
		requestChunks(t, cluster, store, chunks)
	}
	require.Less(t, cluster.GetReadBytes(chunks.Hashes[0]), 2*chunks.StoredBytes)
}

func TestSilentUploadersDoNotBlockAStore(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	const slotCount = 16
	for _, node := range cluster.Nodes {
		client := wire.NewOriginClient(cluster.Client.Conn(node.Endpoint.Address(), transport.ClassBulk))
		for range slotCount {
			stream, err := client.Upload(t.Context())
			require.NoError(t, err)
			_, err = stream.Header()
			require.NoError(t, err)
		}
	}
	chunks := chunktest.GenerateSet(1, 4, 100)
	require.Equal(t, chunks.StoredBytes, cluster.Upload(chunks))
}
