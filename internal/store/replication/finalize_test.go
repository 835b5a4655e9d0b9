package replication_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/storeadmin"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestStoresRollBackUntilTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	const earlier, later = clusterversion.Latest, clusterversion.Latest + 1
	var nextVersion uint32 = earlier
	useNextVersion := func(config *transport.Config) { config.SupportedVersion = nextVersion }
	c := startCluster(t, replicationtest.Config{EndpointOptions: []transporttest.Option{useNextVersion}}, func(*replicationtest.Store) {})
	restartAt := func(version uint32, indexes ...int) {
		nextVersion = version
		for _, index := range indexes {
			c.Stop(index)
			c.Restart(index)
			c.WaitForStatus("the store has returned", func(status *wire.StoreClusterStatus) bool {
				return status.FullyReplicated && status.Stores[index].SupportedVersion == version
			})
			c.writeAll(byte(index), []byte{byte(version)})
		}
	}
	endpoint, routes := c.NewClient("gateway", transporttest.WithSupportedVersion(later))
	c.routes = routes
	waitForFinalization := func(memberVersion uint32, expectedError string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			version, err := storeadmin.FinalizeUpgrade(ctx, routes, map[string]uint32{"gateway": memberVersion})
			if expectedError != "" {
				require.ErrorContains(collect, err, expectedError)
			} else {
				require.NoError(collect, err)
				require.EqualValues(collect, later, version)
			}
		}, time.Minute, 10*time.Millisecond)
	}

	restartAt(later, 0, 1)
	waitForFinalization(later, "store-2 supports up to")
	restartAt(earlier, 0, 1)
	restartAt(later, 0, 1, 2)
	waitForFinalization(earlier, "gateway supports up to")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := storeadmin.FinalizeUpgrade(t.Context(), routes, map[string]uint32{"store-1": earlier})
		require.ErrorContains(collect, err, "store-1 supports up to", "a host's process has the name of a store")
	}, time.Minute, 10*time.Millisecond)
	restartAt(earlier, 2) // The leader may not have noticed the stop at the first request.
	c.Stop(2)
	waitForFinalization(later, "store-2 is down")
	restartAt(later, 2)
	require.EqualValues(t, earlier, c.Store(0).Endpoint.GetClusterVersion())

	waitForFinalization(later, "")
	waitForFinalization(later, "")
	for _, endpoint := range []*transport.Endpoint{endpoint, c.Store(0).Endpoint, c.Store(1).Endpoint, c.Store(2).Endpoint} {
		require.Eventually(t, func() bool { return endpoint.GetClusterVersion() == later }, time.Minute, 10*time.Millisecond, endpoint.Name())
	}
	// With store 1 stopped, store 0 has synced a write that follows the finalization.
	c.Stop(1)
	c.writeAll(9, []byte("finalized"))
	c.requireAll(2, []byte{later})
	nextVersion = earlier
	c.Stop(0)
	c.Restart(0)
	require.ErrorContains(t, c.WaitForExit(0), "unsupported format")
}
