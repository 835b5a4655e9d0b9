package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// unknownIntentAge stands for the age of an intent while the clock is unconfirmed. It keeps every chunk from being collected.
const unknownIntentAge = 365 * 24 * time.Hour

func isBackupIntent(intent *wire.CatalogIntent) bool { return intent.Function == wire.BackupIntentName }

// ListRoots also removes the expired intents and the retired versions that it leaves out.
func (s server) ListRoots(ctx context.Context, _ *wire.Empty) (*wire.Roots, error) {
	l, err := s.getConfirmedLeader(ctx)
	if err != nil {
		return nil, err
	}
	// One snapshot covers both tables, so a deploy that commits meanwhile is in one or the other.
	var functions map[string]*wire.CatalogFunction
	var intents map[uint64]*wire.CatalogIntent
	roots := &wire.Roots{}
	if err := l.readState(func(state *state) error {
		functions, intents = maps.Clone(state.functions.rows), maps.Clone(state.intents.rows)
		roots.Versions = state.listRuntimeRootsLocked()
		return nil
	}); err != nil {
		return nil, err
	}

	// The shards are asked after the snapshot. A function that was propagated by then accepts no new
	// invocation on a retired version, so one that is unused now stays unused.
	inUse, err := s.listManifestsInUse(ctx)
	if err != nil {
		return nil, err
	}
	isBackupRunning := slices.ContainsFunc(slices.Collect(maps.Values(intents)), isBackupIntent)
	for name, function := range functions {
		roots.Versions = append(roots.Versions, function.Versions...)
		unused := &wire.CatalogCommand_ForgetRetired{Function: name}
		for _, version := range function.RetiredVersions {
			if inUse[string(version.Manifest)] || !isPropagated(function) || isBackupRunning {
				roots.Versions = append(roots.Versions, version)
			} else {
				unused.Generations = append(unused.Generations, version.Generation)
			}
		}
		if len(unused.Generations) > 0 {
			if _, err := l.propose(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_ForgetRetired_{ForgetRetired: unused}}); err != nil {
				return nil, err
			}
		}
	}
	roots.OldestIntentAgeMs, err = l.expireIntents(ctx, intents)
	return roots, err
}

// expireIntents deletes the intents past their lifetime, and returns the age of the oldest open
// upload. An expired intent still counts this once, because its commit may have overtaken the deletion.
func (l *leader) expireIntents(ctx context.Context, intents map[uint64]*wire.CatalogIntent) (oldestAgeMs int64, err error) {
	isConfirmed := l.config.Clock.IsConfirmed()
	for id, intent := range intents {
		age := unknownIntentAge
		if isConfirmed {
			age = l.config.Clock.Now().Sub(time.UnixMilli(intent.CreatedUnixMs))
		}
		if intent.CommittedVersion == nil && !isBackupIntent(intent) {
			oldestAgeMs = max(oldestAgeMs, age.Milliseconds(), 1)
		}
		if isConfirmed && age > intentLifetime {
			command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_DeleteIntent{DeleteIntent: &wire.DeployIntent{Id: id}}}
			if _, err := l.propose(ctx, command); err != nil {
				return 0, err
			}
		}
	}
	return oldestAgeMs, nil
}

func (s *Service) listManifestsInUse(ctx context.Context) (map[string]bool, error) {
	var mu sync.Mutex
	inUse := make(map[string]bool)
	err := s.callEveryShard(ctx, func(ctx context.Context, client wire.LedgerClient, shard uint32) error {
		shardStatus, err := client.GetShardStatus(ctx, &wire.ShardStatusRequest{Shard: shard})
		mu.Lock()
		defer mu.Unlock()
		for _, manifest := range shardStatus.GetManifestsInUse() {
			inUse[string(manifest)] = true
		}
		return err
	})
	return inUse, err
}
