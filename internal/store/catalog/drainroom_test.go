package catalog

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// sizedDisk has 8 GiB and so a margin of 1 GiB. It reports freeBytes, whatever it holds.
type sizedDisk struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: d.freeBytes.Load()}, nil
}

func TestDrainIsRefusedUntilTheOtherStoresHaveRoom(t *testing.T) {
	var freeBytes atomic.Uint64
	freeBytes.Store(2 << 30) // That is above the reserve, and below the limit of admission.
	f := startFixture(t, longLease, func(store *replicationtest.Store) {
		store.Config.FileSystem = sizedDisk{store.Config.FileSystem, &freeBytes}
	})
	index := f.AddStore()
	request := &wire.SetDrainingRequest{Draining: true}
	// Any store may lead the catalog, and each decides by the reports that it has received.
	for _, address := range f.Addresses() {
		f.waitUntil(func() bool {
			status, err := wire.NewStoreAdminClient(f.endpoint.Conn(address, transport.ClassControl)).GetStatus(t.Context(), &wire.Empty{})
			for _, store := range status.GetStores() {
				if len(subtractControlGroups(store.Groups)) == shardCount {
					request.Name = store.Entry.Name
				}
			}
			return err == nil && len(status.Stores) > index && status.FullyReplicated &&
				!slices.ContainsFunc(status.Stores, func(store *wire.StoreStatus) bool { return int(store.ReplicaCount) != len(store.Groups) })
		})
	}
	_, err := call(f, wire.CatalogClient.SetDraining, request)
	require.ErrorContains(t, err, "the other stores lack room for its replicas")

	freeBytes.Store(8 << 30)
	f.waitUntil(func() bool {
		_, err := call(f, wire.CatalogClient.SetDraining, request)
		return err == nil
	})
	f.WaitForStatus("the store is removed", func(status *wire.StoreClusterStatus) bool {
		return slices.ContainsFunc(status.Stores, func(store *wire.StoreStatus) bool { return store.Entry.State == wire.StoreState_STORE_STATE_REMOVED })
	})
}

func subtractControlGroups(groupIDs []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(groupIDs), func(id uint32) bool { return id == router.CatalogGroup || id == router.DirectoryGroup })
}
