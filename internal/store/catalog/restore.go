package catalog

import (
	"maps"
	"slices"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// restoredChangeIDGap exceeds the number of change IDs that a cluster issues after a backup. A token's ID is that of its creation.
const restoredChangeIDGap = 1_000_000_000

// AccessFilter decides which tokens and function URLs of a backup outlast its restore.
type AccessFilter interface {
	KeepsToken(token *wire.Token) bool
	// KeepsURL receives the newest version of a function that has a URL.
	KeepsURL(version *wire.Version) bool
}

// AmendRestored changes a catalog restored from a backup so that its first leader writes every function
// into the shards again. It ends the intents, whose chunks the backup lacks, the removals of the old stores,
// and the epochs of the old nodes, which may still run.
// It removes the tokens and URLs that filter does not keep.
// A URL is removed from every version, so that no rollback reopens it.
func AmendRestored(restored kv.Reader, store kv.ReadWriter, filter AccessFilter) error {
	s := newState()
	if err := s.Load(restored); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(s.functions.rows)) {
		function := s.functions.rows[name]
		withURL := slices.DeleteFunc(listRollbackTargets(function), func(version *wire.Version) bool { return version.GetConfig().GetUrl() == nil })
		if len(withURL) > 0 && !filter.KeepsURL(withURL[0]) {
			for _, version := range withURL {
				if url := version.Config.Url; len(url.CorsOrigins) > 0 || url.CorsCredentials {
					version.Config.DisabledUrl = &wire.FunctionURL{CorsOrigins: url.CorsOrigins, CorsCredentials: url.CorsCredentials}
				}
				version.Config.Url = nil
			}
		}
		function.PropagatedSequence = 0
		s.functions.set(store, name, function)
	}
	for _, id := range slices.Sorted(maps.Keys(s.tokens.rows)) {
		if !filter.KeepsToken(s.tokens.rows[id]) {
			s.tokens.delete(store, id)
		}
	}
	for name := range s.storeRemovals.rows {
		s.storeRemovals.delete(store, name)
	}
	epochs := slices.Sorted(maps.Keys(s.members.rows))
	s.recordLastMembers(store, epochs, 0)
	s.endEpochs(store, epochs)
	for id := range s.intents.rows {
		s.intents.delete(store, id)
	}
	if s.counters.HasIssuedChange { // Under the earlier rules, the counter also decides which IDs are valid.
		s.counters.LastChangeId += restoredChangeIDGap
	}
	s.counters.IsNewlyRestored = true
	store.Set([]byte(countersKey), encodeRow(s.counters))
	return nil
}

// skipIDsOfOtherRestores precedes the first change of a restored cluster. Every store must write the same amendment, so only a
// command can set this restore's IDs apart from those of another one of the same backup, which has issued less than one in each millisecond.
func (s *state) skipIDsOfOtherRestores(unixMs int64) {
	if s.counters.IsNewlyRestored {
		s.counters.IsNewlyRestored = false
		s.counters.LastChangeId += uint64(max(unixMs, 0))
	}
}

// listRollbackTargets returns every version that a rollback can make current, newest first. They share their settings with function.
func listRollbackTargets(function *wire.CatalogFunction) []*wire.Version {
	targets := slices.Clone(function.Versions)
	if len(targets) > 0 && function.PreviousConfig != nil {
		targets = slices.Insert(targets, 1, &wire.Version{Function: targets[0].Function, Config: function.PreviousConfig})
	}
	return targets
}
