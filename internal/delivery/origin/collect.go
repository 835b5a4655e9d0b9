package origin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const catalogTimeout = time.Minute

// ListRoots returns the versions whose chunks must be kept.
func ListRoots(ctx context.Context, groups router.GroupCaller) (roots *wire.Roots, err error) {
	roots, err = membership.CallCatalog(ctx, groups, catalogTimeout, wire.CatalogClient.ListRoots, &wire.Empty{})
	if err != nil {
		return nil, fmt.Errorf("list roots: %w", err)
	}
	return roots, nil
}

// marker is the mark phase of one collection.
//
// A deploy commits an intent before it uploads or retains a chunk. When the
// roots are listed, such a chunk therefore belongs to a listed version, or was retained after the oldest open
// intent began.
type marker struct {
	service *Service
	live    manifest.ChunkSet
	// cutoff is the time before which a chunk must have been last uploaded to be garbage.
	cutoff        time.Time
	hasOpenIntent bool
}

// update lists the roots and marks those that are new since the previous call.
func (m *marker) update(ctx context.Context) error {
	listTime := time.Now()
	roots, err := ListRoots(ctx, m.service.config.Router)
	if err != nil {
		return err
	}
	m.cutoff = listTime.Add(-m.service.config.CollectionGrace - time.Duration(roots.OldestIntentAgeMs)*time.Millisecond)
	m.hasOpenIntent = roots.OldestIntentAgeMs != 0
	for _, version := range roots.Versions {
		if _, err := m.live.AddVersion(ctx, m.service.backend, version); err != nil {
			if errors.Is(err, chunk.ErrNotFound) {
				m.service.backend.advanceGeneration() // The audit then names the version.
			}
			return fmt.Errorf("mark version %x of function %q: %w", version.Manifest, version.Function, err)
		}
	}
	return nil
}

// collect deletes unreferenced chunks. It deletes nothing unless every root could be marked.
func (s *Service) collect(ctx context.Context) error {
	current := &marker{service: s}
	if err := current.update(ctx); err != nil {
		return err
	}
	if !current.hasOpenIntent {
		s.counts.removeUnless(current.live.Has)
	}
	return s.backend.sweep(ctx, current)
}

func (s *Service) collectPeriodically(ctx context.Context) {
	// Until the database has bound the process to its cluster, the router may follow the catalog of another.
	if _, err := s.config.Endpoint.WaitForClusterID(ctx); err != nil {
		return
	}
	for membership.SleepWithJitter(ctx, s.config.CollectionGrace) {
		if err := s.finishMove(ctx); err != nil {
			s.config.Logger.Warn("cannot record that the move of the origin is complete", "error", err)
		}
		if err := s.collect(ctx); err == nil {
			s.metrics.collections.WithLabelValues("completed").Inc()
		} else if ctx.Err() == nil {
			s.metrics.collections.WithLabelValues("failed").Inc()
			s.config.Logger.Warn("chunk collection failed", "error", err)
		}
	}
}
