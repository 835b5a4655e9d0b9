package catalog

import (
	"context"
	"sync"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

// syncShards has each shard compare its function table with the catalog's, once in the term. That repairs what
// propagation cannot know about: a function that only a lost history of the catalog had, or an entry of an earlier release.
func (l *leader) syncShards() {
	var syncedShards sync.Map
	syncShard := func(ctx context.Context, client wire.LedgerClient, shard uint32) error {
		if _, isSynced := syncedShards.Load(shard); isSynced {
			return nil
		}
		_, err := client.SyncFunctions(ctx, &wire.ShardStatusRequest{Shard: shard})
		if err == nil {
			syncedShards.Store(shard, true)
		}
		return err
	}
	for l.callEveryShard(l.termCtx, syncShard) != nil && clock.Sleep(l.termCtx, dutyInterval) {
	}
}

func (s server) ListFunctionDifferences(known *wire.FunctionSequences, stream wire.Catalog_ListFunctionDifferencesServer) error {
	differing := map[string]*wire.CatalogFunction{}
	if err := s.readLatestState(stream.Context(), func(state *state) error {
		for name := range known.Sequences {
			if state.functions.rows[name] == nil { // Every later deploy gets a higher sequence than this deletion.
				differing[name] = &wire.CatalogFunction{Sequence: state.counters.LastSequence}
			}
		}
		for name, function := range state.functions.rows {
			if function.Sequence != known.Sequences[name] {
				differing[name] = function
			}
		}
		return nil
	}); err != nil {
		return err
	}
	for name, function := range differing {
		if err := stream.Send(buildShardEntry(0, name, function)); err != nil {
			return err
		}
	}
	return nil
}
