package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// functionPausePerRow keeps the comparison of all functions for one watcher to about a hundredth of a core.
const functionPausePerRow = 10 * time.Microsecond

func (s server) WatchFunctions(_ *wire.Empty, stream wire.Functions_WatchFunctionsServer) error {
	ctx := stream.Context()
	l, err := s.getConfirmedLeader(ctx)
	sent := make(map[string]*wire.CatalogFunction)
	for isFirst := true; err == nil; isFirst = false {
		changed := s.state.functionsChanged.getChannel()
		update := &wire.FunctionUpdate{IsComplete: isFirst, Functions: s.state.listChangedFunctions(sent)}
		for _, changed := range update.Functions {
			changed.RereadVersions = listRereadVersions(sent[changed.Name], s.config.IsReread)
		}
		if l.termCtx.Err() != nil { // the state may have been discarded since
			return router.NotLeaderError(router.CatalogGroup)
		}
		if isFirst || len(update.Functions) > 0 {
			if err := stream.Send(update); err != nil {
				return err
			}
		}
		clock.Sleep(ctx, time.Duration(len(sent))*functionPausePerRow)
		err = l.waitForChange(ctx, changed)
	}
	return err
}

// listChangedFunctions returns the functions whose version or history differs from known, which it updates.
func (s *state) listChangedFunctions(known map[string]*wire.CatalogFunction) (changed []*wire.FunctionState) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for name := range known {
		if len(s.functions.rows[name].GetVersions()) == 0 {
			changed = append(changed, &wire.FunctionState{Name: name})
			delete(known, name)
		}
	}
	for name, row := range s.functions.rows {
		if old := known[name]; old != row && len(row.Versions) > 0 {
			if old.GetSequence() != row.Sequence || !proto.Equal(old.GetHistory(), row.History) {
				changed = append(changed, &wire.FunctionState{Name: name, Version: row.Versions[0], History: row.History, OtherVersions: listPreseededVersions(row)})
			}
			known[name] = row
		}
	}
	return changed
}

// listRereadVersions returns wire.FunctionState.RereadVersions. Both arguments may be nil.
func listRereadVersions(function *wire.CatalogFunction, isReread func(*wire.Version) bool) (versions []*wire.Version) {
	for index, version := range function.GetVersions() {
		if index > 0 && isReread != nil && isReread(version) {
			versions = append(versions, version)
		}
	}
	return versions
}

func (s server) RecordDemand(ctx context.Context, records *wire.DemandRecords) (*wire.Empty, error) {
	_, err := s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_RecordDemand{RecordDemand: records}})
	return &wire.Empty{}, err
}

func (s *state) recordDemand(store kv.ReadWriter, records *wire.DemandRecords) outcome {
	for _, name := range slices.Sorted(maps.Keys(records.Functions)) {
		if function, history := s.functions.copyRow(name), records.Functions[name]; len(function.Versions) > 0 {
			function.History = &wire.DemandHistory{PeakDemand: max(history.GetPeakDemand(), function.History.GetPeakDemand()), RunVersionKey: history.GetRunVersionKey()}
			s.saveFunction(store, name, function)
		}
	}
	return outcome{}
}
