package lambdaapi

import (
	"context"
	"encoding/hex"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/wire"
)

// numberingCatalog has published one manifest under number, and never answers while that is zero.
type numberingCatalog struct {
	wire.CatalogClient
	number, callCount atomic.Uint64
}

func (c *numberingCatalog) ListVersions(ctx context.Context, _ *wire.VersionKey, _ ...grpc.CallOption) (*wire.VersionList, error) {
	if c.callCount.Add(1); c.number.Load() == 0 {
		<-ctx.Done()
	}
	return &wire.VersionList{Labels: &wire.FunctionLabels{PublishedManifests: map[uint64][]byte{c.number.Load(): []byte("manifest")}}}, ctx.Err()
}

func TestOnlyTheFirstResultsOfAVersionWaitForTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, catalog, key, startTime := newNumberCache(), &numberingCatalog{}, numberKey{"shop", "live", "manifest", 1}, time.Now()
		for range 3 {
			require.Zero(t, cache.find(t.Context(), catalog, key))
		}
		require.Equal(t, numberWaitTimeout, time.Since(startTime))

		time.Sleep(numberRetryInterval)
		catalog.number.Store(7)
		cache.find(t.Context(), catalog, key)
		time.Sleep(2 * numberRetryInterval)
		require.EqualValues(t, 7, cache.find(t.Context(), catalog, key))
		require.EqualValues(t, 2, catalog.callCount.Load())

		catalog.number.Store(1)
		require.EqualValues(t, 1, cache.find(t.Context(), catalog, numberKey{"shop", "live", "manifest", 2}))
	})
}

func TestAliasGetsTheNumberOfAVersionThatWasInvokedBeforeItsPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog, state := &numberingCatalog{}, &wire.InvocationState{Manifest: []byte("manifest")}
		h := &handler{Config{Catalog: catalog}, newNumberCache()}
		findVersion := func(qualifier string) string {
			return h.findExecutedVersion(t.Context(), &invokeRequest{function: "shop", qualifier: qualifier}, publishedVersion{}, state)
		}
		id := hex.EncodeToString(state.Manifest)
		require.Equal(t, id, findVersion(id))
		catalog.number.Store(7)
		require.Equal(t, "7", findVersion("live"))
		time.Sleep(numberRetryInterval) // The first lookup ends.
	})
}
