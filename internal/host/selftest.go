package host

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const catalogTimeout = 5 * time.Second

// restoreAndKill returns nil once a copy has asked for an event, or has failed or hangs in the function's own code.
func (h *Host) restoreAndKill(ctx context.Context, version *wire.Version) error {
	restored, err := h.versions.Restore(ctx, version)
	if err != nil {
		return err
	}
	defer restored.WaitExit()
	defer restored.Kill()
	return restored.CheckStart(ctx)
}

// drawCurrentVersion returns nil if the catalog does not answer.
func (h *Host) drawCurrentVersion(ctx context.Context, excluded *wire.Version) *wire.Version {
	current, _ := membership.CallCatalog(ctx, h.config.Router, catalogTimeout, wire.CatalogClient.ListVersions, &wire.VersionKey{})
	candidates := slices.DeleteFunc(current.GetVersions(), func(version *wire.Version) bool {
		return bytes.Equal(version.Manifest, excluded.Manifest) || !h.canRun(version)
	})
	if len(candidates) == 0 {
		return nil
	}
	return candidates[rand.IntN(len(candidates))]
}

func (h *Host) checkStores(ctx context.Context) error {
	return origin.RunWhileReachable(ctx, h.config.Endpoint, h.config.Router, func(context.Context) error { return nil })
}
