package catalog

import (
	"testing"
	"time"

	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestStoreThatWasReplacedCanBeRemoved(t *testing.T) {
	f := startFixture(t, longLease, func(store *replicationtest.Store) { store.Config.DeadStoreTimeout = 2 * time.Second })
	waitForState := func(expected wire.StoreState) {
		f.WaitForStatus("store 0 is "+expected.String(), func(status *wire.StoreClusterStatus) bool { return status.Stores[0].Entry.State == expected })
	}
	f.Kill(0)
	f.AddStore()
	waitForState(wire.StoreState_STORE_STATE_DEAD)
	f.WaitFullyReplicated()
	mustCall(f, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: "store-0", Draining: true})
	waitForState(wire.StoreState_STORE_STATE_REMOVED)
}
