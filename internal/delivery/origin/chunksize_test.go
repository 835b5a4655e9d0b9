package origin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestSizeOfAllChunksIsKnownBeforeMovedOnesAreCollected(t *testing.T) {
	t.Parallel()
	cluster, chunks := origintest.StartCluster(t, origintest.Config{}), chunktest.GenerateSet(1, 1000, 100)
	cluster.Upload(chunks)
	var storedBytes int64
	for _, stored := range chunks.Stored {
		storedBytes += int64(len(stored)) + chunklog.RecordOverhead
	}
	cluster.WaitFullyReplicated()
	cluster.AddStore()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, storedBytes, cluster.Nodes[0].Service.GetChunkSize().GetStoredBytes())
		for _, node := range cluster.Nodes {
			require.InEpsilon(t, storedBytes, node.Service.GetChunkSize().GetDistinctBytes(), 0.1)
		}
	}, origintest.WaitTimeout, 50*time.Millisecond)
}
