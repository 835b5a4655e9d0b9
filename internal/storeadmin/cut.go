package storeadmin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A leader ends a hold by itself after the attempt's timeout, and that attempt fails. Each further one doubles it.
	firstHoldTimeout = 250 * time.Millisecond
	cutAttemptCount  = 6
	// The delay between attempts lets commits proceed while leaders move.
	minCutRetryDelay, maxCutRetryDelay = 20 * time.Millisecond, time.Second
	// exportIdleTimeout bounds the wait for one message of a leader. For the first, it includes the search for the leader.
	exportIdleTimeout = 30 * time.Second
)

// copyShards writes the state that all shards had at one instant. After a failure of a leader, all of them start again.
// Only the attempts that have outlasted a hold or enlarged the output are limited. One store's return moves many leaders.
func copyShards(ctx context.Context, routes *router.Router, output io.Writer, idleTimeout time.Duration) error {
	for attempt, delays := 0, retry.NewBackoff(minCutRetryDelay, maxCutRetryDelay); ; {
		err := tryCopyShards(ctx, routes, output, firstHoldTimeout<<attempt, idleTimeout)
		failure, isExportError := errors.AsType[exportError](err)
		if !failure.isLeaderChange {
			attempt++
		}
		if !isExportError || attempt == cutAttemptCount || !delays.Sleep(ctx) {
			return err
		}
	}
}

// exportError is a failure of a leader, and not of the output.
type exportError struct {
	error
	// isLeaderChange is set if a leadership has ended before anything was written.
	isLeaderChange bool
}

// shardExport is the client's end of ExportShard.
type shardExport struct {
	groupID     uint32
	stream      wire.ShardExport_ExportShardClient
	cancel      context.CancelFunc
	idleTimeout time.Duration
}

func (x *shardExport) receive(hasWritten bool) (*wire.SnapshotPart, error) {
	defer time.AfterFunc(x.idleTimeout, x.cancel).Stop()
	part, err := x.stream.Recv()
	if err != nil {
		return nil, exportError{fmt.Errorf("back up group %d: %w", x.groupID, err), !hasWritten && status.Code(err) == codes.Unavailable}
	}
	return part, nil
}

// startStep ignores the error of Send, because the next receive returns its cause.
func (x *shardExport) startStep() { _ = x.stream.Send(&wire.ShardExportStep{}) }

// openExport returns a stream that ends with streamCtx. It outlives its leader's term, as the view does.
func openExport(ctx, streamCtx context.Context, routes *router.Router, request *wire.ShardExportStep, idleTimeout time.Duration) (*shardExport, error) {
	ctx, cancelOpening := context.WithTimeout(ctx, idleTimeout)
	defer cancelOpening()
	export := &shardExport{groupID: request.Group, idleTimeout: idleTimeout}
	return export, routes.Call(ctx, request.Group, func(callCtx context.Context, conn grpc.ClientConnInterface) (err error) {
		attemptCtx, cancel := context.WithCancel(streamCtx)
		export.cancel = cancel
		defer context.AfterFunc(callCtx, cancel)()
		if export.stream, err = wire.NewShardExportClient(conn).ExportShard(attemptCtx); err != nil {
			return err
		}
		_ = export.stream.Send(request) // Recv returns the cause of a failure.
		_, err = export.stream.Recv()
		return err
	})
}

func tryCopyShards(ctx context.Context, routes *router.Router, output io.Writer, holdTimeout, idleTimeout time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	exports := make([]*shardExport, routes.ShardCount())
	opening, openingCtx := errgroup.WithContext(ctx)
	for index := range exports {
		opening.Go(func() (err error) {
			request := &wire.ShardExportStep{Group: uint32(index + 1), HoldTimeoutMs: uint32(holdTimeout.Milliseconds())}
			if exports[index], err = openExport(openingCtx, ctx, routes, request, idleTimeout); err != nil {
				return fmt.Errorf("back up group %d: %w", request.Group, err)
			}
			return nil
		})
	}
	if err := opening.Wait(); err != nil {
		return err
	}
	headers, err := runStep(exports)
	if err == nil {
		_, err = runStep(exports)
	}
	if err != nil {
		return err
	}
	omittedCount := 0
	for index, export := range exports {
		export.startStep()
		for part := headers[index]; ; {
			if _, err := protodelim.MarshalTo(output, part); err != nil {
				return err
			}
			if omittedCount += int(part.OmittedPayloadCount); part.IsLast {
				break
			}
			if part, err = export.receive(true); err != nil {
				return err
			}
		}
	}
	if omittedCount > 0 {
		return api.IncompleteBackupError{OmittedCount: omittedCount}
	}
	return nil
}

// runStep runs the next step on all shards at once, and returns their answers.
func runStep(exports []*shardExport) (answers []*wire.SnapshotPart, err error) {
	for _, export := range exports {
		export.startStep()
	}
	answers = make([]*wire.SnapshotPart, len(exports))
	for index, export := range exports {
		if answers[index], err = export.receive(false); err != nil {
			return nil, err
		}
	}
	return answers, nil
}
