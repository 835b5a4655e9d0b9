package host

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/store/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	publishTimeout  = time.Minute
	maxPublishDelay = 2 * time.Second

	workingSetIntentName = "(working set)"
)

// drawPublishDelay returns a delay whose density grows exponentially. If all hostCount hosts learn the
// same working set at once, about one publishes without delay, and the others find that it has.
func drawPublishDelay(hostCount int) time.Duration {
	fraction := 1 + math.Log(1-rand.Float64())/math.Log(float64(hostCount+1))
	return time.Duration(max(0, fraction) * float64(maxPublishDelay))
}

// publishWorkingSet uploads a learned working set, unless another host has published one first.
func (h *Host) publishWorkingSet(ctx context.Context, version *wire.Version, tree *manifest.Manifest, pages []manifest.Page) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	select {
	case <-time.After(drawPublishDelay(max(1, len(h.config.Members.View().Hosts())))):
	case <-ctx.Done():
		return ctx.Err()
	}
	key := &wire.VersionKey{Function: version.Function, Manifest: version.Manifest}
	var current *wire.Version
	err := h.config.Router.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		current, err = wire.NewCatalogClient(conn).GetVersion(ctx, key)
		return err
	})
	if err != nil || len(current.WorkingSets) != len(version.WorkingSets) {
		return err
	}
	intent, err := origin.OpenIntent(ctx, h.config.Router, workingSetIntentName)
	if err != nil {
		return err
	}
	defer intent.Close(ctx)
	uploader := origin.NewUploader(h.config.Endpoint, h.config.Router)
	hash, storedBytes, err := tree.BuildWorkingSet(ctx, pages, uploader)
	if err != nil {
		return err
	}
	if _, err := uploader.Flush(ctx); err != nil {
		return fmt.Errorf("upload working set: %w", err)
	}
	h.config.Logger.Info("working set learned", "function", version.Function, "pages", len(pages), "stored_bytes", storedBytes)
	return h.config.Router.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := wire.NewCatalogClient(conn).AddWorkingSet(ctx, &wire.AddWorkingSetRequest{
			Key: key, WorkingSet: hash[:], StoredBytes: uint64(storedBytes), KnownCount: uint32(len(version.WorkingSets)), IntentId: intent.ID,
		})
		return err
	})
}
