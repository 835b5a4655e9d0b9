package origin_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/delivery/tree"
)

func TestThirdStoreGrantsAReadOnlyIfAnotherIsDown(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(failed, third *origintest.Node){
		"killed":      func(failed, _ *origintest.Node) { failed.Stop() },
		"unreachable": func(failed, third *origintest.Node) { third.Endpoint.SetIsolatedFrom(failed.Endpoint.Address(), true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, chunks := origintest.StartCluster(t, origintest.Config{}), chunktest.GenerateSet(1, 1, 100)
			cluster.Upload(chunks)
			cluster.WaitFullyReplicated()
			stores := tree.RankStores(cluster.Stores(), chunks.Hashes[0])
			getNode := func(rank int) *origintest.Node { return cluster.Nodes[slices.Index(cluster.Stores(), stores[rank])] }
			// Like a starved store, an isolated one accepts connections and answers nothing.
			getNode(0).Endpoint.SetIsolated(true)
			getNode(1).Endpoint.SetIsolated(true)
			require.Empty(t, requestChunks(t, cluster, stores[2], chunks)[0].Stored)

			fail(getNode(1), getNode(2))
			defer getNode(2).Endpoint.SetIsolatedFrom(stores[1].Address, false) // A blocked connection delays the shutdown.
			require.Equal(t, chunks.Stored[0], requestChunks(t, cluster, stores[2], chunks)[0].Stored)
		})
	}
}
