package catalog

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// FetchShardEntries returns a shard's entry of every function, by calls that a catalog of cluster version 7 serves too.
func FetchShardEntries(ctx context.Context, routes router.GroupCaller, shard uint32) ([]*wire.SetFunctionRequest, error) {
	listVersions := func(ctx context.Context, name string) (*wire.VersionList, error) {
		return router.CallMethod(ctx, routes, router.CatalogGroup, wire.NewCatalogClient, wire.CatalogClient.ListVersions, &wire.VersionKey{Function: name})
	}
	current, err := listVersions(ctx, "")
	if err != nil {
		return nil, fmt.Errorf("list the functions: %w", err)
	}
	entries := make([]*wire.SetFunctionRequest, len(current.Versions))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentPropagations)
	for index, version := range current.Versions {
		calls.Go(func() error {
			retained, err := listVersions(ctx, version.Function)
			if status.Code(err) == codes.NotFound { // It has just been deleted.
				return nil
			} else if err != nil {
				return fmt.Errorf("list the versions of function %q: %w", version.Function, err)
			}
			routing := retained.Routings[version.Function]
			entries[index] = buildShardEntry(shard, version.Function, &wire.CatalogFunction{
				Versions: retained.Versions, Sequence: routing.GetSequence(), IsPaused: routing.GetIsPaused(), Canary: routing.GetCanary(), Aliases: routing.GetAliases(),
			})
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(entries, func(entry *wire.SetFunctionRequest) bool { return entry == nil }), nil
}
