package catalog

import (
	"testing"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestCatalogReachesShardsWhileALinkBetweenStoresIsDown(t *testing.T) {
	f := startFixture(t, longLease)
	// Each of the three groups has a leader of its own once the leaderships have settled.
	var catalogIndex, shardIndex int
	f.waitUntil(func() bool {
		catalogIndex, shardIndex = f.Leader(router.CatalogGroup), f.Leader(1)
		return catalogIndex != shardIndex
	})

	f.SetLinkFailed(catalogIndex, shardIndex, true)
	f.deploy(1)
	f.requireOnEveryShard(1)
	mustCall(f, wire.CatalogClient.ListRoots, &wire.Empty{})

	// The direct path must be in use again, because the detour's relay is gone.
	f.SetLinkFailed(catalogIndex, shardIndex, false)
	f.WaitFullyReplicated()
	f.Kill(3 - catalogIndex - shardIndex)
	f.deploy(2)
	f.requireOnEveryShard(2)
}
