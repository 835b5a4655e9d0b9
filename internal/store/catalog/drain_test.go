package catalog

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/router"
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
	f.waitUntil(func() bool { // The drain is refused until the store that the catalog asks sees the full replication too.
		_, err := call(f, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: "store-0", Draining: true})
		if err != nil {
			assert.ErrorContains(t, err, "cannot keep its disk")
		}
		return err == nil
	})
	waitForState(wire.StoreState_STORE_STATE_REMOVED)
}

func TestDrainThatCannotKeepTheDiskOfAReplacedStoreIsRefused(t *testing.T) {
	f := startFixture(t, longLease, func(store *replicationtest.Store) { store.Config.DeadStoreTimeout = 2 * time.Second })
	f.Kill(0)
	f.AddStore()
	f.WaitForStatus("store-0 has been replaced", func(status *wire.StoreClusterStatus) bool {
		return status.Stores[0].Entry.State == wire.StoreState_STORE_STATE_DEAD
	})
	f.WaitFullyReplicated()
	f.Kill(1)
	f.WaitForStatus("store-1 is down", func(status *wire.StoreClusterStatus) bool { return !status.Stores[1].IsLive && !status.FullyReplicated })
	_, err := call(f, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: "store-0", Draining: true})
	require.ErrorContains(t, err, "cannot keep its disk")
	_, err = call(f, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: "store-0"})
	assert.ErrorContains(t, err, "start it again with its data directory", "an undo must not advise to erase the disk")
	changeID := mustCall(f, wire.CatalogClient.BeginChange, &wire.Change{}).Id
	repeatDrain := func(isDiskLost bool) error {
		_, err := call(f, func(client wire.CatalogClient, ctx context.Context, request *wire.SetDrainingRequest, options ...grpc.CallOption) (*wire.Empty, error) {
			return client.SetDraining(change.WithID(ctx, changeID), request, options...)
		}, &wire.SetDrainingRequest{Name: "store-0", Draining: true, IsDiskLost: isDiskLost})
		return err
	}
	require.Error(t, repeatDrain(false))
	require.ErrorContains(t, repeatDrain(true), "was used to")
	mustCall(f, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: "store-0", Draining: true, IsDiskLost: true})
	f.WaitForStatus("store-0 is removed", func(status *wire.StoreClusterStatus) bool {
		return status.Stores[0].Entry.State == wire.StoreState_STORE_STATE_REMOVED
	})
	require.ErrorContains(t, repeatDrain(false), "was refused", "the first answer to a change is final")
}

// The request's first attempt finds no leader while store-3 is live. store-3 crashes before the router's next attempt.
func TestDrainThatWaitsForALeaderKeepsTheDiskOfAStoreThatCrashes(t *testing.T) {
	f := startFixture(t, longLease)
	index := f.AddStore()
	var entry *wire.StoreEntry
	waitForStore := func(description string, isSatisfied func(isLive, isActive bool) bool) {
		f.WaitForStatus(description, func(status *wire.StoreClusterStatus) bool {
			if len(status.Stores) <= index {
				return false
			}
			entry = status.Stores[index].Entry
			return isSatisfied(status.Stores[index].IsLive, entry.State == wire.StoreState_STORE_STATE_ACTIVE)
		})
	}
	waitForStore("store-3 is active", func(isLive, isActive bool) bool { return isLive && isActive })
	f.WaitFullyReplicated()
	var firstAttempt sync.Once
	mustCall(f, func(client wire.CatalogClient, ctx context.Context, request *wire.SetDrainingRequest, options ...grpc.CallOption) (_ *wire.Empty, err error) {
		firstAttempt.Do(func() {
			f.Kill(index)
			waitForStore("store-3 is down", func(isLive, _ bool) bool { return !isLive })
			err = router.NotLeaderError(router.CatalogGroup)
		})
		if err != nil {
			return nil, err
		}
		return client.SetDraining(ctx, request, options...)
	}, &wire.SetDrainingRequest{Name: "store-3", Draining: true})
	waitForStore("the drain has begun", func(_, isActive bool) bool { return !isActive })
	// The mark ends with the store's removal, which may precede the status.
	require.False(t, entry.IsLost, "store-3 was live when the request began")
}

func TestDrainOfARemovedStoreCanBeRepeated(t *testing.T) {
	f := startFixture(t, longLease)
	index := f.AddStore()
	waitForState := func(expected wire.StoreState) {
		f.WaitForStatus("store-3 is "+expected.String(), func(status *wire.StoreClusterStatus) bool {
			return len(status.Stores) > index && status.Stores[index].Entry.State == expected
		})
	}
	waitForState(wire.StoreState_STORE_STATE_ACTIVE)
	f.WaitFullyReplicated()
	request := &wire.SetDrainingRequest{Name: "store-3", Draining: true}
	mustCall(f, wire.CatalogClient.SetDraining, request)
	waitForState(wire.StoreState_STORE_STATE_REMOVED)
	mustCall(f, wire.CatalogClient.SetDraining, request)
	waitForState(wire.StoreState_STORE_STATE_REMOVED)
}
