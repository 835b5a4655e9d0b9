package storeadmin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// Backup writes the state of all shards at one instant, and then of the catalog, to output while the cluster serves.
// It contains every write that was acknowledged before the call. The catalog comes last so that no
// shard refers to a generation or an epoch that the catalog has not yet assigned.
//
// The format is a zstd stream of length-prefixed messages: a wire.BackupHeader, then the
// wire.SnapshotPart messages of each group. After a leader's failure groups start again, and the last copy counts.
// After an api.IncompleteBackupError, output has the whole stream.
func Backup(ctx context.Context, routes *router.Router, output io.Writer) error {
	if err := routes.WaitReady(ctx); err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	defer compressor.Reset(nil) // stops its goroutines without ending the stream of a failed backup
	header := &wire.BackupHeader{FormatVersion: routes.GetClusterVersion(), BackupId: rand.Uint64() | 1, ShardCount: uint32(routes.ShardCount())}
	if _, err := protodelim.MarshalTo(compressor, header); err != nil {
		return fmt.Errorf("write backup header: %w", err)
	}
	shardsErr := copyShards(ctx, routes, compressor, exportIdleTimeout)
	if shardsErr != nil && !api.IsIncompleteBackup(shardsErr) {
		return shardsErr
	}
	if err := copyCatalog(ctx, routes, compressor, exportIdleTimeout); err != nil {
		return fmt.Errorf("back up the catalog: %w", err)
	}
	return cmp.Or(compressor.Close(), shardsErr)
}

// copyCatalog fails if no leader sends a message for idleTimeout. The time in which output blocks does not count.
func copyCatalog(ctx context.Context, routes *router.Router, output io.Writer, idleTimeout time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("no leader has sent a message for %v", idleTimeout)) })
	defer idleTimer.Stop()
	err := routes.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := wire.NewStoreAdminClient(conn).ExportGroup(ctx, &wire.ExportGroupRequest{Group: router.CatalogGroup})
		if err != nil {
			return err
		}
		for {
			part, err := stream.Recv()
			if err != nil {
				return err
			}
			idleTimer.Stop()
			if _, err := protodelim.MarshalTo(output, part); err != nil || part.IsLast {
				return err
			}
			idleTimer.Reset(idleTimeout)
		}
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
