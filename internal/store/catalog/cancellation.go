package catalog

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A cancellation is part of its function's state, so it reaches each shard once, as a deploy does, whichever of its caller
// and the leaders survive. See wire.Cancellations.

// CancelQueue also serves a deleted function, whose retries and runs outlast it.
func (s server) CancelQueue(ctx context.Context, request *wire.CancelRequest) (*wire.CancelResponse, error) {
	if version := s.config.Endpoint.GetClusterVersion(); version < clusterversion.V8 {
		return nil, status.Errorf(codes.Unavailable, "the catalog's leader is still at cluster version %d; send the request again", version)
	}
	if _, err := s.getLeader(); err != nil {
		return nil, err
	}
	name := request.Function
	var hasInvocations atomic.Bool
	if err := s.callEveryShard(ctx, func(ctx context.Context, client wire.LedgerClient, shard uint32) error {
		if len(s.state.getFunction(name).GetVersions()) > 0 {
			hasInvocations.Store(true) // The function may be deleted before the commit.
			return nil
		}
		shardStatus, err := client.GetShardStatus(ctx, &wire.ShardStatusRequest{Shard: shard})
		hasInvocations.CompareAndSwap(false, shardStatus.GetUnfinishedCounts()[name] > 0)
		return err
	}); err != nil {
		return nil, err
	}
	cancel := &wire.CatalogCommand_CancelQueue{Function: name, IncludesRunning: request.IncludesRunning, HasInvocations: hasInvocations.Load()}
	command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_CancelQueue_{CancelQueue: cancel}}
	result, err := s.commitFunctionChange(ctx, name, command)
	if err != nil {
		return nil, err
	}
	var cancelledCount atomic.Int64
	err = s.callEveryShard(ctx, func(ctx context.Context, client wire.LedgerClient, shard uint32) error {
		response, err := client.Cancel(ctx, &wire.CancelRequest{Shard: shard, Function: name, Sequence: result.sequence})
		cancelledCount.Add(response.GetCancelledCount())
		return err
	})
	if err != nil {
		return nil, err
	}
	save := &wire.CatalogCommand_SaveCancelledCount{ChangeId: command.ChangeId, CancelledCount: cancelledCount.Load()}
	result, err = s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_SaveCancelledCount_{SaveCancelledCount: save}})
	return &wire.CancelResponse{CancelledCount: result.cancelledCount}, err
}

// saveCancelledCount keeps the first count of a change, because the shards forget theirs after a few later cancellations.
func (s *state) saveCancelledCount(store kv.ReadWriter, save *wire.CatalogCommand_SaveCancelledCount) outcome {
	saved := proto.CloneOf(s.changes.rows[save.ChangeId])
	if saved == nil { // The change has just expired.
		return outcome{cancelledCount: save.CancelledCount}
	}
	if saved.CancelledCount == nil {
		saved.CancelledCount = new(save.CancelledCount)
		s.changes.set(store, save.ChangeId, saved)
	}
	return outcome{cancelledCount: *saved.CancelledCount}
}

func describeCancellation(id uint64, cancel *wire.CatalogCommand_CancelQueue) changeRequest {
	description := fmt.Sprintf("cancel the queue of %s with running %t", cancel.Function, cancel.IncludesRunning)
	return changeRequest{id: id, description: description, subjects: []string{"cancel/" + cancel.Function}}
}

func (s *state) cancelQueue(store kv.ReadWriter, changeID uint64, cancel *wire.CatalogCommand_CancelQueue) outcome {
	if len(s.functions.rows[cancel.Function].GetVersions()) == 0 && !cancel.HasInvocations {
		return outcome{err: newUnknownFunctionError(cancel.Function)}
	}
	return s.updateRouting(store, cancel.Function, nil, func(function *wire.CatalogFunction) {
		cancellations := cmp.Or(function.Cancellations, &wire.Cancellations{})
		if cancellations.WaitingSequence, cancellations.WaitingChangeId = function.Sequence, changeID; cancel.IncludesRunning {
			cancellations.RunningSequence, cancellations.RunningChangeId = function.Sequence, changeID
		}
		function.Cancellations = cancellations
	})
}

// recordDeletion keeps a deletion in the function's state, which a deploy may replace before the shards have it.
func recordDeletion(function *wire.CatalogFunction, commandVersion uint32) {
	if commandVersion >= clusterversion.V8 {
		function.Cancellations = cmp.Or(function.Cancellations, &wire.Cancellations{})
		function.Cancellations.DeletionSequence = function.Sequence
	}
}

// recordCreation follows a function's first deploy. It stands for an earlier deletion of that name, whose row may be gone.
func (s *state) recordCreation(store kv.ReadWriter, name string, commandVersion uint32) {
	if commandVersion >= clusterversion.V8 {
		function := s.functions.copyRow(name)
		function.Cancellations = cmp.Or(function.Cancellations, &wire.Cancellations{})
		function.Cancellations.CreationSequence = function.Sequence
		s.saveFunction(store, name, function)
	}
}
