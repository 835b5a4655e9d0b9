package replication

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// A backup has the state of all shards at one instant, so that it never has an invocation's result without the calls that
// it made in other shards. Each leader holds its commands from before it opens its view until all views are open.
// Package storeadmin has the client.

const holdPollInterval = time.Millisecond

// holdCommands keeps queued commands out of the log until release is called, and returns when all others are applied.
func (g *Group) holdCommands(ctx context.Context) (release func(), err error) {
	addHolds := func(count int) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.holdCount += count
		g.replica.engine.requestRound()
	}
	addHolds(1)
	release = sync.OnceFunc(func() { addHolds(-1) })
	context.AfterFunc(ctx, release)
	for g.hasCommandsInLog() {
		if !clock.Sleep(ctx, holdPollInterval) {
			return release, ctx.Err()
		}
	}
	return release, nil
}

func (g *Group) hasCommandsInLog() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	queuedBytes := 0
	for _, batch := range g.queued {
		queuedBytes += len(batch.data)
	}
	return g.uncommittedBytes > queuedBytes
}

// exportService implements wire.ShardExportServer.
type exportService struct {
	wire.UnimplementedShardExportServer
	node *Node
}

func (s *exportService) ExportShard(stream wire.ShardExport_ExportShardServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	var group *Group
	if err := s.node.callEngine(func(e *engine) error {
		r := e.replicas[request.Group]
		if r == nil || !r.isServing() {
			return router.NotLeaderError(request.Group)
		}
		group = r.leadership.group
		return nil
	}); err != nil {
		return err
	}
	if err := group.ConfirmLeader(stream.Context()); err != nil {
		return err
	}
	// That leaves little to save during the hold.
	if err := group.replica.engine.db.runWhileOpen(func() error { group.replica.applier.save(); return nil }); err != nil {
		return err
	}
	finishStep := func(answer *wire.SnapshotPart) error {
		if err := stream.Send(answer); err != nil {
			return err
		}
		_, err := stream.Recv()
		return err
	}
	if err := finishStep(&wire.SnapshotPart{}); err != nil {
		return err
	}

	holdCtx, cancel := context.WithTimeout(stream.Context(), time.Duration(request.HoldTimeoutMs)*time.Millisecond)
	defer cancel()
	release, err := group.holdCommands(holdCtx)
	if err != nil {
		return err
	}
	e := group.replica.engine
	return e.db.runWhileOpen(func() error {
		return e.exportState(request.Group, func(part *wire.SnapshotPart) error {
			if part.Header == nil {
				return e.sendPart(stream.Context(), part, stream.Send)
			}
			if err := finishStep(part); err != nil {
				return err
			}
			if holdCtx.Err() != nil {
				return status.Errorf(codes.Aborted, "the other shards did not open their views within %d ms", request.HoldTimeoutMs)
			}
			release()
			// No other leader has applied anything during the hold.
			if err := group.ConfirmLeader(stream.Context()); err != nil {
				return err
			}
			return finishStep(&wire.SnapshotPart{})
		})
	})
}
