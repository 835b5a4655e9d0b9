package catalog

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A runtime is deployed and deleted as a function is, under a wire.FormatRuntimeKey. No shard or scheduler learns of it.

func isRuntimeKey(key string) bool {
	_, isRuntime := wire.ParseRuntimeKey(key)
	return isRuntime
}

// saveRuntime's limit is replicated behavior, so it may change only with the cluster version.
func (s *state) saveRuntime(store kv.ReadWriter, runtime *wire.Version) outcome {
	if s.runtimes.rows[runtime.Function] == nil && len(s.runtimes.rows) >= api.MaxRuntimeCount {
		return outcome{err: status.Errorf(codes.FailedPrecondition, "the cluster has %d runtimes, which is the limit; remove one", api.MaxRuntimeCount)}
	}
	s.retireRuntime(store, runtime.Function)
	s.runtimes.set(store, runtime.Function, runtime)
	return outcome{version: runtime}
}

func (s *state) deleteRuntime(store kv.ReadWriter, key string) outcome {
	if s.runtimes.rows[key] == nil {
		name, _ := wire.ParseRuntimeKey(key)
		return outcome{err: status.Errorf(codes.NotFound, "runtime %q does not exist", name)}
	}
	s.retireRuntime(store, key)
	s.runtimes.delete(store, key)
	return outcome{}
}

// retireRuntime keeps the chunks of a runtime for the builds and backups that may have looked it up, until their intents end.
func (s *state) retireRuntime(store kv.ReadWriter, key string) {
	for _, id := range slices.Sorted(maps.Keys(s.intents.rows)) {
		if runtime, intent := s.runtimes.rows[key], s.intents.copyRow(id); runtime != nil && intent.CommittedVersion == nil {
			intent.RetiredRuntimes = append(intent.RetiredRuntimes, &wire.Version{Function: key, Manifest: runtime.Manifest})
			s.intents.set(store, id, intent)
		}
	}
}

func (s *state) listRuntimesLocked() (runtimes []*wire.Version) {
	for _, key := range slices.Sorted(maps.Keys(s.runtimes.rows)) {
		runtimes = append(runtimes, s.runtimes.rows[key])
	}
	return runtimes
}

// listRuntimeRootsLocked includes the retired runtimes.
func (s *state) listRuntimeRootsLocked() []*wire.Version {
	roots := s.listRuntimesLocked()
	for _, id := range slices.Sorted(maps.Keys(s.intents.rows)) {
		roots = append(roots, s.intents.rows[id].RetiredRuntimes...)
	}
	return roots
}

func (s server) ListRuntimes(ctx context.Context, _ *wire.Empty) (*wire.VersionList, error) {
	list := &wire.VersionList{}
	return list, s.readLatestState(ctx, func(state *state) error {
		list.Versions = state.listRuntimesLocked()
		return nil
	})
}
