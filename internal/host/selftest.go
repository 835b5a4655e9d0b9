package host

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	catalogTimeout = 5 * time.Second
	// selfTestHookTimeout is short, because reaching the hooks is all that the test needs.
	selfTestHookTimeout = 100 * time.Millisecond
)

// restoreAndKill returns nil once a copy has asked for an event, or has failed or hangs in the function's own code.
func (h *Host) restoreAndKill(ctx context.Context, version *wire.Version) error {
	restored, err := h.versions.Restore(ctx, version)
	if err != nil {
		return err
	}
	defer restored.WaitExit()
	defer restored.Kill()
	err = restored.WaitIdle(ctx, selfTestHookTimeout, func() time.Duration { return 0 })
	if _, isInHooks := errors.AsType[*sandbox.InitError](err); isInHooks || errors.Is(err, context.DeadlineExceeded) && restored.IsRunningItsOwnCode() {
		return nil
	}
	return err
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
