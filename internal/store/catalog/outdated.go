package catalog

import (
	"cmp"
	"context"
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// ListOutdated does not confirm the leadership, because an older state only gives a shorter list.
func (s server) ListOutdated(_ context.Context, request *wire.OutdatedRequest) (*wire.OutdatedResponse, error) {
	if _, err := s.getLeader(); err != nil {
		return nil, err
	}
	s.state.mu.RLock()
	defer s.state.mu.RUnlock()
	response := &wire.OutdatedResponse{}
	for generation, name := range request.Functions {
		if s.state.isOutdatedLocked(name, generation) {
			response.Generations = append(response.Generations, generation)
		}
	}
	return response, nil
}

// isOutdatedLocked reports whether every shard has a deploy, rollback or deletion that follows generation.
func (s *state) isOutdatedLocked(name string, generation uint64) bool {
	function := s.functions.rows[name]
	if function == nil {
		return generation < s.counters.LastSequence
	}
	if slices.ContainsFunc(function.Versions, func(version *wire.Version) bool {
		return version.Generation == generation && isRouted(function, version)
	}) {
		return false
	}
	changedAt := function.Sequence
	if len(function.Versions) > 0 {
		changedAt = cmp.Or(function.SnapshotGeneration, function.Versions[0].Generation)
	}
	return generation < changedAt && changedAt <= function.PropagatedSequence
}
