package swarm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/wire"
)

type listerWithRemovedStores struct {
	origin.StoreLister
	removedStores []*wire.Store
}

func (l listerWithRemovedStores) ListRemovedStores() []*wire.Store { return l.removedStores }

func TestChunkThatOnlyRemovedStoresHaveIsReadable(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 1})
	deployed, host := f.deploy(1, 4, 100), f.hosts[0]
	lister := listerWithRemovedStores{origintest.StartCluster(t, origintest.Config{}), f.origin.Stores()}
	f.restartWithStores(host, lister)
	for _, source := range []chunk.Source{host.Source(deployed.id), origin.NewReplicaSource(f.origin.Client, lister)} {
		for index, hash := range deployed.Hashes {
			stored, err := source.Get(t.Context(), hash)
			require.NoError(t, err)
			require.Equal(t, deployed.Stored[index], stored)
		}
		_, err := source.Get(t.Context(), chunktest.GenerateSet(2, 1, 100).Hashes[0])
		require.ErrorIs(t, err, chunk.ErrNotFound)
	}
}
