package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestOneCorruptReadRepairsEveryChunkOfARunningStore(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks := chunktest.GenerateSet(1, 100, 4<<10)
	cluster.Upload(chunks)
	cluster.WaitFullyReplicated()
	for index, node := range cluster.Nodes {
		require.NoError(t, chunklog.Corrupt(node.Directory))
		require.Zero(t, countCopies(t, cluster, index, chunks.Hashes[:1]))
		cluster.WaitFullyReplicated()
	}
	for index := range cluster.Nodes {
		require.Equal(t, len(chunks.Hashes), countCopies(t, cluster, index, chunks.Hashes))
	}
}
