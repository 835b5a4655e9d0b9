package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/wire"
)

// joinFraction is the part of the load's duration after which the empty hosts are started.
const joinFraction = 0.3

// checkZones fails if the run would lose a zone that the cluster cannot lose.
func checkZones(options Options, status api.Status) error {
	if options.Settings.Profile != report.ProfileNational || options.KillHost == nil || options.Part > 1 || len(status.Zones) >= wire.MinZoneCount {
		return nil
	}
	return errors.New("the national profile needs a cluster with three zones, or --crash-at 0")
}

// joinHosts starts the empty hosts.
func (o *observer) joinHosts(ctx context.Context, start time.Time) error {
	settings := o.options.Settings
	if !sleepUntil(ctx, start.Add(time.Duration(joinFraction*float64(settings.Duration)))) {
		return nil
	}
	o.observations.Join = &report.Join{AtMs: report.ToMilliseconds(time.Since(start)), HostCount: settings.JoiningHostCount}
	for _, node := range o.scraper.nodes {
		if slices.Contains(node.Roles, api.RoleHost) {
			o.observations.Join.EarlierHosts = append(o.observations.Join.EarlierHosts, node.Name)
		}
	}
	if err := o.options.JoinHosts(ctx); err != nil {
		return fmt.Errorf("start the joining hosts: %w", err)
	}
	return nil
}
