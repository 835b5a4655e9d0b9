package gateway

import (
	"context"
	"maps"
	"slices"

	"github.com/burst-runtime/burst/internal/gateway/health"
	"github.com/burst-runtime/burst/internal/wire"
)

// queryCacheShortage runs after the schedulers have answered. It reads the catalog only while a host evicts
// chunks that it owns.
func (s *statusCollector) queryCacheShortage(ctx context.Context) {
	hosts := slices.Collect(maps.Values(s.hosts))
	if !slices.ContainsFunc(hosts, (*wire.HostStatus).GetIsEvictingOwnedChunks) {
		return
	}
	// An unreachable catalog is a finding of its own.
	current, _ := callCatalog(ctx, s.Router, wire.CatalogClient.ListVersions, &wire.VersionKey{})
	s.observation.OverflowingCells = health.ListOverflowingCells(hosts, current.GetVersions())
}
