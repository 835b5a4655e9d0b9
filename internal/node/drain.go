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

// drainReportDuration outlasts the interval between two polls of `burst drain`, also if each waits for a silent node.
const drainReportDuration = 3 * time.Second

// followDrain keeps drainStart. While the node is no member, the last state holds.
func (n *node) followDrain(ctx context.Context) error {
	n.members.Follow(ctx, func(view *membership.View) {
		if member := view.Member(n.config.Name); member.GetDraining() {
			n.drainStart.CompareAndSwap(nil, new(time.Now()))
		} else if member != nil {
			n.drainStart.Store(nil)
		}
	})
	return nil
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
	n.hasReportedRequests.Store(count > 0)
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
		hadReportedRequests := n.hasReportedRequests.Load()
		(*shutDown)(ctx)
		// A drain waits for a gateway whose last answer to it reported requests, so it needs another answer.
		if hadReportedRequests || n.hasReportedRequests.Load() {
			clock.Sleep(ctx, drainReportDuration)
		}
	}
}
