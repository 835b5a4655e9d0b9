package storeadmin

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// failingExportService loses its leadership in place of the answer with failingIndex, in its first failureCount exports.
type failingExportService struct {
	wire.UnimplementedShardExportServer
	failingIndex, failureCount int
	exportCount                atomic.Int64
}

func (s *failingExportService) ExportShard(stream wire.ShardExport_ExportShardServer) error {
	isFailing := s.exportCount.Add(1) <= int64(s.failureCount)
	for index, answer := range []*wire.SnapshotPart{{}, {Header: &wire.SnapshotHeader{Group: 1}}, {}, {IsLast: true}} {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if isFailing && index == s.failingIndex {
			return router.NotLeaderError(1)
		}
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
	return nil
}

// fixedAnnouncer repeats one announcement.
type fixedAnnouncer struct {
	wire.UnimplementedStoreRoutingServer
	announcement *wire.LeaderAnnouncement
}

func (a *fixedAnnouncer) WatchLeaders(_ *wire.WatchLeadersRequest, stream wire.StoreRouting_WatchLeadersServer) error {
	for {
		if err := stream.Send(a.announcement); err != nil || !clock.Sleep(stream.Context(), router.AnnouncementInterval) {
			return err
		}
	}
}

// startExportLeader returns a router whose one store leads shard 1 and the catalog with the given services.
func startExportLeader(t *testing.T, service wire.ShardExportServer, admin wire.StoreAdminServer) *router.Router {
	endpoint := transporttest.NewEndpoint(t, "store")
	stores := []*wire.Store{{Name: "store", Address: endpoint.Address()}}
	announcement := &wire.LeaderAnnouncement{ClusterId: 1, DirectoryVersion: 1, ShardCount: 1, Terms: map[uint32]uint64{1: 1, router.CatalogGroup: 1}, Stores: stores}
	wire.RegisterStoreRoutingServer(endpoint, &fixedAnnouncer{announcement: announcement})
	wire.RegisterShardExportServer(endpoint, service)
	wire.RegisterStoreAdminServer(endpoint, admin)
	routes, err := router.New(router.Config{Endpoint: transporttest.NewEndpoint(t, "client"), Seeds: []string{endpoint.Address()}})
	require.NoError(t, err)
	transporttest.Start(t, endpoint.Serve, routes.Run)
	require.NoError(t, routes.WaitReady(t.Context()))
	return routes
}

func copyFailingShard(t *testing.T, service *failingExportService) error {
	return copyShards(t.Context(), startExportLeader(t, service, wire.UnimplementedStoreAdminServer{}), io.Discard, exportIdleTimeout)
}

func TestBackupOutlastsLeaderChangesBeforeItsCopy(t *testing.T) {
	t.Parallel()
	require.NoError(t, copyFailingShard(t, &failingExportService{failingIndex: 2, failureCount: cutAttemptCount + 1}))
}

func TestBackupLimitsTheCopiesThatItWrites(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, copyFailingShard(t, &failingExportService{failingIndex: 3, failureCount: 2 * cutAttemptCount}), "not the leader")
}
