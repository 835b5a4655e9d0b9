package origin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

// The bound on the duration is a lower one, so a slow machine cannot break it.
func TestRepairFromSeveralSendersLeavesHalfOfTheReceiversLink(t *testing.T) {
	t.Parallel()
	const bitsPerSecond, senderCount, chunkCount = 40e6, 2, 96
	cluster := origintest.StartCluster(t, origintest.Config{})
	cluster.RestartWithLinkRate(bitsPerSecond)
	// The senders get their chunks while no store is listed, so neither has a copy of the other's.
	for index := range cluster.Nodes {
		cluster.RemoveStore(index)
	}
	var byteCount int64
	for index := range senderCount {
		cluster.RestartUnlisted(index)
		chunks := chunktest.GenerateSet(uint64(index), chunkCount, chunk.Size)
		writeReplica(t, cluster, index, chunks)
		byteCount += chunks.StoredBytes
	}

	startTime := time.Now()
	cluster.Restart(senderCount)
	require.Eventually(t, func() bool {
		return origintest.SumMetric(t, cluster.Nodes[senderCount].Metrics, "burst_origin_stored_bytes") >= byteCount
	}, origintest.WaitTimeout, pollInterval)
	require.Greater(t, time.Since(startTime).Seconds(), 2*float64(byteCount)*8/bitsPerSecond)
}
