package catalog

import (
	"context"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	maxConcurrentPropagations = 64
	propagationRetryDelay     = 100 * time.Millisecond
	// shardTimeout bounds one round of calls to the shards.
	shardTimeout = 5 * time.Second
)

// propagateFunctions writes each changed function into every shard's log, until the term ends. The
// changes are replicated state, so a deploy is driven to its end whichever of its caller and its first
// leader survive.
func (l *leader) propagateFunctions() {
	for l.shortenStoredSettings() != nil {
		if !clock.Sleep(l.termCtx, propagationRetryDelay) {
			return
		}
	}
	for {
		changed := l.state.functionsChanged.getChannel()
		l.state.mu.RLock()
		functions := maps.Clone(l.state.unpropagated)
		l.state.mu.RUnlock()
		var round errgroup.Group
		round.SetLimit(maxConcurrentPropagations)
		for name, function := range functions {
			round.Go(func() error { return l.propagateFunction(name, function) })
		}
		if err := round.Wait(); err != nil && clock.Sleep(l.termCtx, propagationRetryDelay) {
			l.config.Logger.Warn("not every shard has every function yet; retrying", "error", err)
		} else if l.waitForChange(l.termCtx, changed) != nil {
			return
		}
	}
}

// buildShardEntry returns a function's entry in the table of a shard.
func buildShardEntry(shard uint32, name string, function *wire.CatalogFunction) *wire.SetFunctionRequest {
	version, isDeleted := &wire.Version{Function: name, Generation: function.Sequence}, true
	if len(function.Versions) > 0 {
		version, isDeleted = function.Versions[0], false
	}
	routing := buildRouting(function)
	routing.Versions, routing.Cancellations = listOtherVersions(function), function.Cancellations
	return &wire.SetFunctionRequest{Shard: shard, Version: version, Deleted: isDeleted, Routing: routing}
}

func (l *leader) propagateFunction(name string, function *wire.CatalogFunction) error {
	err := l.callEveryShard(l.termCtx, func(ctx context.Context, client wire.LedgerClient, shard uint32) error {
		_, err := client.SetFunction(ctx, buildShardEntry(shard, name, function))
		return err
	})
	if err != nil {
		return err
	}
	command := &wire.CatalogCommand_MarkPropagated{Function: name, Sequence: function.Sequence}
	_, err = l.propose(l.termCtx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_MarkPropagated_{MarkPropagated: command}})
	return err
}

// callEveryShard runs call on each shard's leader concurrently. One shard's failure cancels no other.
func (s *Service) callEveryShard(ctx context.Context, call func(context.Context, wire.LedgerClient, uint32) error) error {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	if err := s.config.Router.WaitReady(ctx); err != nil {
		return err
	}
	var calls errgroup.Group
	for index := range s.config.Router.ShardCount() {
		shard := uint32(index + 1)
		calls.Go(func() error {
			return s.config.Router.Call(ctx, shard, func(ctx context.Context, conn grpc.ClientConnInterface) error {
				return call(ctx, wire.NewLedgerClient(conn), shard)
			})
		})
	}
	return calls.Wait()
}

// commitAndPropagate commits a change to a function, and returns once every shard has it or a later one.
func (s *Service) commitAndPropagate(ctx context.Context, name string, command *wire.CatalogCommand) (outcome, error) {
	l, err := s.getLeader()
	if err != nil {
		return outcome{}, err
	}
	result, err := l.propose(ctx, command)
	if err == nil {
		err = l.waitForPropagation(ctx, name, result.sequence)
	}
	if err != nil {
		return outcome{}, err
	}
	return result, nil
}

// waitForPropagation returns once every shard has the function's change with the given sequence, or a later one.
func (l *leader) waitForPropagation(ctx context.Context, name string, sequence uint64) (err error) {
	for err == nil {
		changed := l.state.functionsChanged.getChannel()
		function := l.state.getFunction(name)
		// The state is reloaded only on a follower, so it is trusted only if the term outlasts the read.
		if (function == nil || function.PropagatedSequence >= sequence) && l.termCtx.Err() == nil {
			return nil
		}
		err = l.waitForChange(ctx, changed)
	}
	return err
}
