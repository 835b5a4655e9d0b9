package host

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/scheduler/relay"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	minOutdatedPollInterval = 250 * time.Millisecond
	// outdatedPollSpacing is the mean time between two polls of a large fleet.
	outdatedPollSpacing = 2 * time.Millisecond
)

// retireOutdatedVersions ends the sandboxes of replaced and deleted versions, until ctx ends. It polls,
// so there is no notice that a host could miss. See journal/outdated-versions.md.
func (h *Host) retireOutdatedVersions(ctx context.Context) {
	getInterval := func() time.Duration {
		return max(minOutdatedPollInterval, time.Duration(len(h.config.Members.View().Hosts()))*outdatedPollSpacing)
	}
	for membership.SleepWithJitter(ctx, getInterval()) {
		functions := h.slots.ListGenerations()
		if len(functions) == 0 {
			continue
		}
		paths := relay.Config{Endpoint: h.config.Endpoint, Router: h.config.Router, Members: h.config.Members}
		response, err := relay.ListOutdated(ctx, paths, &wire.OutdatedRequest{HostEpoch: h.lease.State().Epoch, Functions: functions})
		if err != nil {
			h.config.Logger.Debug("cannot list outdated versions", "error", err)
		}
		h.slots.Retire(response.GetGenerations())
	}
}
