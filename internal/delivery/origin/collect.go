package origin

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/store/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const listRootsTimeout = time.Minute

// marker is the mark phase of one collection.
//
// A deploy commits an intent before it uploads or retains a chunk. When the roots are listed, such a
// chunk therefore belongs to a listed version, or was retained after the oldest open intent began.
type marker struct {
	service *Service
	// walked holds the manifest and working sets of each version whose chunks are in live.
	walked map[string]struct{}
	live   map[chunk.Hash]struct{}
	// cutoff is the time before which a chunk must have been last uploaded to be garbage.
	cutoff        time.Time
	hasOpenIntent bool
}

func (m *marker) isLive(hash chunk.Hash) bool {
	_, found := m.live[hash]
	return found
}

// update lists the roots and marks those that are new since the previous call.
func (m *marker) update(ctx context.Context) error {
	listTime := time.Now()
	var roots *wire.Roots
	listCtx, cancel := context.WithTimeout(ctx, listRootsTimeout)
	defer cancel()
	err := m.service.config.Router.Call(listCtx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		roots, err = wire.NewCatalogClient(conn).ListRoots(ctx, &wire.Empty{})
		return err
	})
	if err != nil {
		return fmt.Errorf("list roots: %w", err)
	}
	m.cutoff = listTime.Add(-m.service.config.CollectionGrace - time.Duration(roots.OldestIntentAgeMs)*time.Millisecond)
	m.hasOpenIntent = roots.OldestIntentAgeMs != 0
	for _, version := range roots.Versions {
		key := fmt.Sprintf("%x %x", version.Manifest, version.WorkingSets)
		if _, found := m.walked[key]; found {
			continue
		}
		if err := manifest.WalkChunks(ctx, m.service.backend, version, func(hash chunk.Hash) { m.live[hash] = struct{}{} }); err != nil {
			return fmt.Errorf("mark version %x of function %q: %w", version.Manifest, version.Function, err)
		}
		m.walked[key] = struct{}{}
	}
	return nil
}

// collect deletes unreferenced chunks. It deletes nothing unless every root could be marked.
func (s *Service) collect(ctx context.Context) error {
	current := &marker{service: s, walked: map[string]struct{}{}, live: map[chunk.Hash]struct{}{}}
	if err := current.update(ctx); err != nil {
		return err
	}
	if !current.hasOpenIntent {
		s.counts.removeUnless(current.isLive)
	}
	return s.backend.sweep(ctx, current)
}

func (s *Service) collectPeriodically(ctx context.Context) {
	for membership.SleepWithJitter(ctx, s.config.CollectionGrace) {
		if err := s.collect(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("chunk collection failed", "error", err)
		}
	}
}
