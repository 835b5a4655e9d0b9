package catalog

import (
	"maps"
	"slices"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// After an operator has accepted the loss of most replicas, the catalog may lack its last commands. Shards and nodes remember the
// numbers that those issued, and would ignore a deploy that got one of them again.

// lostHistoryGap exceeds the advance of any counter in the commands that a replica lacks.
const lostHistoryGap = 1_000_000_000

// skipLostHistory commits the command of that name if a loss precedes term. It returns false if the term has ended.
func (l *leader) skipLostHistory(term uint64) bool {
	lossTerm := replication.GetLossTerm(term)
	for {
		l.state.mu.RLock()
		isDone := l.state.counters.LastLossTerm >= lossTerm
		l.state.mu.RUnlock()
		if isDone {
			return true
		}
		_, err := l.propose(l.termCtx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_SkipLostHistory{SkipLostHistory: lossTerm}})
		if err != nil && !clock.Sleep(l.termCtx, propagationRetryDelay) {
			return false
		}
	}
}

// skipLostHistory advances every counter, ends the epochs, which may have ended before, and sends every function to the shards again.
func (s *state) skipLostHistory(store kv.ReadWriter, lossTerm uint64, unixMs int64) outcome {
	c := s.counters
	if c.LastLossTerm >= lossTerm {
		return outcome{}
	}
	c.LastLossTerm, s.changedEpochs = lossTerm, nil
	for _, counter := range []*uint64{&c.Revision, &c.LastEpoch, &c.LastSequence, &c.LastIntentId, &c.LastChangeId, &c.TokenRevision} {
		*counter += lostHistoryGap
	}
	for _, name := range slices.Sorted(maps.Keys(s.functions.rows)) {
		function := s.functions.copyRow(name)
		if generation := s.advanceSequence(function); len(function.Versions) > 0 {
			function.Versions[0].Generation, function.SnapshotGeneration = generation, 0
		}
		s.saveFunction(store, name, function)
	}
	epochs := slices.Sorted(maps.Keys(s.members.rows))
	s.recordLastMembers(store, epochs, unixMs)
	return s.endEpochs(store, epochs)
}
