package catalog

import (
	"maps"
	"slices"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/settinglimits"
	"github.com/burst-runtime/burst/internal/wire"
)

func listConfigs(function *wire.CatalogFunction) []*wire.FunctionConfig {
	configs := []*wire.FunctionConfig{function.PreviousConfig}
	for _, version := range slices.Concat(function.Versions, function.RetiredVersions) {
		configs = append(configs, version.Config)
	}
	return configs
}

func hasOversizedSetting(function *wire.CatalogFunction) bool {
	return slices.ContainsFunc(listConfigs(function), settinglimits.IsOversized)
}

// listOversized returns the rows with a setting above its limit, which only an earlier release can have stored.
func (s *state) listOversized() (names []string, changeIDs, intentIDs []uint64) {
	for name, function := range s.functions.rows {
		if hasOversizedSetting(function) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	changeIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(s.changes.rows)), func(id uint64) bool {
		return !settinglimits.IsOversized(s.changes.rows[id].Version.GetConfig())
	})
	intentIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(s.intents.rows)), func(id uint64) bool {
		return !settinglimits.IsOversized(s.intents.rows[id].CommittedVersion.GetConfig())
	})
	return names, changeIDs, intentIDs
}

// shortenSettings keeps each version's generation, with which a shard replaces its copy.
func (s *state) shortenSettings(store kv.ReadWriter) outcome {
	names, changeIDs, intentIDs := s.listOversized()
	for _, name := range names {
		function := s.functions.copyRow(name)
		for _, config := range listConfigs(function) {
			settinglimits.Shorten(config)
		}
		s.advanceSequence(function)
		s.saveFunction(store, name, function)
	}
	for _, id := range changeIDs {
		saved := s.changes.copyRow(id)
		settinglimits.Shorten(saved.Version.Config)
		s.changes.set(store, id, saved)
	}
	for _, id := range intentIDs {
		intent := s.intents.copyRow(id)
		settinglimits.Shorten(intent.CommittedVersion.Config)
		s.intents.set(store, id, intent)
	}
	return outcome{}
}

// shortenStoredSettings fails only if the state may still have an oversized setting.
func (l *leader) shortenStoredSettings() error {
	l.state.mu.RLock()
	names, changeIDs, intentIDs := l.state.listOversized()
	l.state.mu.RUnlock()
	if len(names)+len(changeIDs)+len(intentIDs) == 0 {
		return nil
	}
	l.config.Logger.Warn("shortening egress addresses and handlers that exceed their limits", "functions", names)
	_, err := l.propose(l.termCtx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_ShortenSettings{ShortenSettings: &wire.Empty{}}})
	return err
}
