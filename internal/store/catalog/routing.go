package catalog

import (
	"context"
	"fmt"

	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A function's routing reaches the shards with its current version, so a change of it has the guarantee of a deploy.

func (s server) ChangeRouting(ctx context.Context, change *wire.RoutingChange) (*wire.Empty, error) {
	_, err := s.commitFunctionChange(ctx, change.Function, &wire.CatalogCommand{Operation: &wire.CatalogCommand_ChangeRouting{ChangeRouting: change}})
	return &wire.Empty{}, err
}

// describeRoutingChange gives a pause a subject of its own, so that it supersedes no deploy of a fix.
func describeRoutingChange(id uint64, change *wire.RoutingChange) changeRequest {
	return changeRequest{id: id, description: fmt.Sprintf("set paused of %s to %t", change.Function, change.GetSetPaused()), subjects: []string{"pause/" + change.Function}}
}

func (s *state) changeRouting(store kv.ReadWriter, change *wire.RoutingChange) outcome {
	function := s.functions.copyRow(change.Function)
	if len(function.Versions) == 0 {
		return outcome{err: newUnknownFunctionError(change.Function)}
	}
	function.IsPaused = change.GetSetPaused()
	s.advanceSequence(function)
	s.saveFunction(store, change.Function, function)
	return outcome{sequence: function.Sequence}
}

// buildRouting accepts a nil function.
func buildRouting(function *wire.CatalogFunction) *wire.FunctionRouting {
	return &wire.FunctionRouting{Sequence: function.GetSequence(), IsPaused: function.GetIsPaused()}
}
