package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestCommitIsRefusedIfRemovedStoresMayHoldEveryCopy(t *testing.T) {
	f := startFixture(t, longLease)
	f.deploy(1)
	f.waitUntil(func() bool { return len(f.router.Stores()) == 3 })
	first, second := f.router.Stores()[0].Name, f.router.Stores()[1].Name

	for _, uploadStores := range [][]string{{"removed-1"}, {first, "removed-1", "removed-2"}} {
		request := f.beginDeploy(2)
		request.UploadStores = uploadStores
		_, err := call(f, wire.CatalogClient.CommitDeploy, request)
		require.Equal(t, codes.Aborted, status.Code(err))
		require.ErrorContains(t, err, "removed-1")
		f.requireOnEveryShard(1)
	}

	request := f.beginDeploy(3)
	request.UploadStores = []string{first, second, "removed-1"}
	committed := mustCall(f, wire.CatalogClient.CommitDeploy, request)
	f.requireOnEveryShard(3)

	// A repeat that arrives after another store has left gets the first outcome.
	request.UploadStores[1] = "removed-2"
	require.Equal(t, committed.Generation, mustCall(f, wire.CatalogClient.CommitDeploy, request).Generation)
}

func TestCommitIsRefusedIfRemovedStoresHaveJoinedAgain(t *testing.T) {
	f := startFixture(t, longLease)
	indexes := []int{f.AddStore(), f.AddStore()}
	listKeys := func(index int) []string { return wire.ListMemberKeys(f.Store(index).Router.Stores()) }
	waitForStoreCount := func(count int) {
		for index := range count {
			f.waitUntil(func() bool { return len(listKeys(index)) == count && slices.Equal(listKeys(index), listKeys(0)) })
		}
		f.WaitFullyReplicated()
	}
	waitForStoreCount(5)
	request := f.beginDeploy(1)
	request.UploadStores = listKeys(0)
	for _, index := range indexes {
		require.NoError(t, replication.RemoveStore(t.Context(), f.router, f.Store(index).Endpoint.Name()))
	}
	waitForStoreCount(3)
	for _, index := range indexes {
		f.Kill(index)
		f.Wipe(index)
		f.Restart(index)
	}
	waitForStoreCount(5)
	_, err := call(f, wire.CatalogClient.CommitDeploy, request)
	require.Equal(t, codes.Aborted, status.Code(err))
	require.ErrorContains(t, err, "store-3, store-4 left")

	request = f.beginDeploy(2)
	request.UploadStores = listKeys(0)
	mustCall(f, wire.CatalogClient.CommitDeploy, request)
	f.requireOnEveryShard(2)
}
