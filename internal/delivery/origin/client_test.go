package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// startClusterWithReusedAddress returns a cluster in which store-1 has the address of the stopped store-2.
func startClusterWithReusedAddress(t *testing.T) *origintest.Cluster {
	cluster := origintest.StartCluster(t, origintest.Config{})
	cluster.Nodes[2].Stop()
	cluster.SetListedAddress(2, cluster.Nodes[1].Endpoint.Address())
	return cluster
}

func TestStoreAtAReusedAddressCountsAsOneReplica(t *testing.T) {
	t.Parallel()
	cluster, chunks := startClusterWithReusedAddress(t), chunktest.GenerateSet(1, 1, 100)
	cluster.Nodes[0].Stop()
	stream, err := wire.NewOriginClient(cluster.Client.Conn(cluster.Nodes[1].Endpoint.Address(), transport.ClassBulk)).Upload(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&wire.ChunkBatch{Hashes: chunk.JoinHashes(chunks.Hashes), Stored: chunks.Stored}))
	_, err = stream.CloseAndRecv()
	require.ErrorContains(t, err, "fewer than 2 replicas")
	require.ErrorContains(t, err, "is store-1, expected store-2")
}

func TestStoreAtAReusedAddressReportsOnlyItsOwnMiss(t *testing.T) {
	t.Parallel()
	cluster, hash := startClusterWithReusedAddress(t), chunktest.GenerateSet(1, 1, 100).Hashes[0]
	_, err := origin.NewReplicaSource(cluster.Client, cluster).Get(t.Context(), hash)
	require.ErrorContains(t, err, "is store-1, expected store-2")
	require.NotErrorIs(t, err, chunk.ErrNotFound)
	requireOutage(t, origin.CheckReadable(t.Context(), cluster.Client, cluster, hash))
}

func TestUploadsSucceedBesideAReusedAddress(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithReusedAddress(t)
	for chunkCount := 1; chunkCount <= 12; chunkCount++ { // Each uploader chooses its coordinating store.
		chunks := chunktest.GenerateSet(1, chunkCount, 100)
		cluster.Upload(chunks)
		require.Equal(t, 2*chunkCount, countCopies(t, cluster, 0, chunks.Hashes)+countCopies(t, cluster, 1, chunks.Hashes))
	}
}
