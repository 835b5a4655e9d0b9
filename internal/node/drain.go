package node

import (
	"context"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

// shutdownTimeout outlasts the longest wait for a result.
const shutdownTimeout = api.MaxWait + transferTimeout

const drainCheckInterval = 100 * time.Millisecond

// followDrain keeps drainStart and openDrainID. While the node is no member, the last state holds.
func (n *node) followDrain(ctx context.Context) error {
	var lastID uint64
	n.members.Follow(ctx, func(view *membership.View) {
		member := view.Member(n.config.Name)
		if member == nil {
			return
		}
		if !member.Draining {
			n.drainStart.Store(nil)
		} else if n.drainStart.Load() == nil || member.OpenDrainId != 0 && member.OpenDrainId != lastID {
			n.drainStart.Store(new(time.Now()))
		}
		lastID = member.OpenDrainId
		n.openDrainID.Store(lastID)
	})
	return nil
}

// reportFinishedDrains runs on a gateway.
func (n *node) reportFinishedDrains(ctx context.Context) error {
	for clock.Sleep(ctx, drainCheckInterval) {
		n.reportFinishedDrain(ctx)
	}
	return nil
}

// reportFinishedDrain closes the open drain, if there is one and its requests have ended. After a failure it stays open.
func (n *node) reportFinishedDrain(ctx context.Context) {
	id := n.openDrainID.Load() // followDrain stores it last.
	if drainStart := n.drainStart.Load(); id != 0 && drainStart != nil && n.limiter.CountRequestsBefore(*drainStart) == 0 {
		if err := membership.FinishDrain(ctx, n.router, n.config.Name, id); err != nil && ctx.Err() == nil {
			n.logger.Warn("cannot report that the drain has finished", "error", err)
		}
	}
}

// GetDrainState leaves out the requests that began during the drain. They may never end, because a client or a proxy need not read /healthz,
// and finishRequests waits for them.
func (s infoServer) GetDrainState(context.Context, *wire.Empty) (*wire.DrainState, error) {
	n := s.node
	drainStart := n.drainStart.Load()
	if drainStart == nil {
		return &wire.DrainState{RemainingWork: "it has not learned of the drain yet"}, nil
	}
	count := n.limiter.CountRequestsBefore(*drainStart)
	if count > 0 && n.config.HasRole(api.RoleGateway) {
		return &wire.DrainState{RemainingWork: fmt.Sprintf("it serves %d requests that began before the drain", count)}, nil
	}
	if n.describeHostWork != nil {
		return &wire.DrainState{RemainingWork: n.describeHostWork()}, nil
	}
	return &wire.DrainState{}, nil
}

// finishRuns lets a host finish its runs before it stops.
func (n *node) finishRuns(ctx context.Context) {
	if n.leaveAsHost != nil {
		ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
		defer cancel()
		n.leaveAsHost(ctx)
	}
}

// finishRequests lets a draining gateway answer its open requests before it stops.
func (n *node) finishRequests(ctx context.Context) {
	if shutDown := n.shutDownHTTP.Load(); shutDown != nil && n.drainStart.Load() != nil && n.config.HasRole(api.RoleGateway) {
		n.logger.Info("finishing open requests; a second signal stops the node at once")
		ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
		defer cancel()
		(*shutDown)(ctx)
		n.reportFinishedDrain(ctx)
	}
}
