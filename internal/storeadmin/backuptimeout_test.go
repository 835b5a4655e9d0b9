package storeadmin

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// silentExportService never answers for a shard, and sends only partCount parts of the catalog.
type silentExportService struct {
	wire.UnimplementedShardExportServer
	wire.UnimplementedStoreAdminServer
	partCount int
}

func (*silentExportService) ExportShard(stream wire.ShardExport_ExportShardServer) error {
	<-stream.Context().Done()
	return stream.Context().Err()
}

func (s *silentExportService) ExportGroup(_ *wire.ExportGroupRequest, stream wire.StoreAdmin_ExportGroupServer) error {
	for range s.partCount {
		if err := stream.Send(&wire.SnapshotPart{}); err != nil {
			return err
		}
	}
	<-stream.Context().Done()
	return stream.Context().Err()
}

func TestBackupFailsIfALeaderStaysSilent(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		copyState func(context.Context, *router.Router, io.Writer, time.Duration) error
		partCount int
	}{
		"opening of a shard":     {copyShards, 0},
		"opening of the catalog": {copyCatalog, 0},
		"within the catalog":     {copyCatalog, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service := &silentExportService{partCount: testCase.partCount}
			routes := startExportLeader(t, service, service)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			defer time.AfterFunc(time.Minute, cancel).Stop()
			require.Error(t, testCase.copyState(ctx, routes, io.Discard, 200*time.Millisecond))
			require.NoError(t, ctx.Err(), "only the caller's context ended the copy")
		})
	}
}
