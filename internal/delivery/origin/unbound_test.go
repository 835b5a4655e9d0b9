package origin_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestStoreCollectsOnlyAfterItKnowsItsCluster(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{Roots: &wire.Roots{}})
	endpoint, metrics := transporttest.NewEndpoint(t, "unbound"), prometheus.NewRegistry()
	service, err := origin.New(origin.Config{
		Endpoint: endpoint, Router: cluster, DataDirectory: t.TempDir(), CollectionGrace: 10 * time.Millisecond,
		Logger: slog.New(slog.DiscardHandler), Metrics: metrics,
	})
	require.NoError(t, err)
	transporttest.Start(t, endpoint.Serve, service.Run)
	hasCollected := func() bool { return origintest.SumMetric(t, metrics, "burst_origin_collections_total") > 0 }
	require.Never(t, hasCollected, 500*time.Millisecond, 20*time.Millisecond)
	endpoint.SetClusterID(cluster.ID)
	require.Eventually(t, hasCollected, origintest.WaitTimeout, 20*time.Millisecond)
}
