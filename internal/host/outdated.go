package host

import (
	"context"
	"errors"
	"time"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	minOutdatedPollInterval = 250 * time.Millisecond
	// outdatedPollSpacing is the mean time between two polls of a large fleet.
	outdatedPollSpacing = 2 * time.Millisecond
	// outdatedCallTimeout bounds the try on one path. It exceeds a failover of the catalog.
	outdatedCallTimeout = time.Second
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
		response, err := h.listOutdated(ctx, &wire.OutdatedRequest{HostEpoch: h.lease.State().Epoch, Functions: functions})
		if err != nil {
			h.config.Logger.Debug("cannot list outdated versions", "error", err)
		}
		h.slots.Retire(response.GetGenerations())
	}
}

// listOutdated asks the catalog's leader: directly, and then through each scheduler of the host's cell.
func (h *Host) listOutdated(ctx context.Context, request *wire.OutdatedRequest) (*wire.OutdatedResponse, error) {
	callCtx, cancel := context.WithTimeout(ctx, outdatedCallTimeout)
	response, directErr := router.CallMethod(callCtx, h.config.Router, router.CatalogGroup, wire.NewVersionAgeClient, wire.VersionAgeClient.ListOutdated, request)
	if cancel(); directErr == nil {
		return response, nil
	}
	errs, view := []error{directErr}, h.config.Members.View()
	for _, scheduler := range view.ListRelays(view.MemberByEpoch(request.HostEpoch).GetCell(), h.config.Endpoint.Address()) {
		callCtx, cancel := context.WithTimeout(ctx, outdatedCallTimeout)
		response, err := wire.NewRunRelayClient(h.config.Endpoint.Conn(scheduler.Address, transport.ClassControl)).ListOutdated(callCtx, request)
		if cancel(); err == nil {
			return response, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}
