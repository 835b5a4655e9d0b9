package dispatch

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// ReadFailedEvent returns an event for as long as its result is kept, unless it may have an unrecorded replay that has expired.
func (s *server) ReadFailedEvent(ctx context.Context, request *wire.GetRequest) (event *wire.FailedEvent, err error) {
	l, err := s.service.getConfirmedLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	key, config := ledger.Key{Function: request.Function, InvocationID: request.InvocationId}, s.service.config
	var result *wire.Result
	switch {
	case !l.readState(func(state kv.Reader) {
		if event, err = l.ledger.FindFailedEvent(state, key); event.GetCallContext().GetRequestId() != "" {
			result = l.ledger.FindResult(state, key).GetState().GetResult()
			event.CallContext.CallIds = result.GetCallIds()
		}
	}):
		return nil, errTermEnded
	case err != nil:
		return nil, err
	case event == nil || mayHaveExpiredReplay(event, result, config.Clock.Now().Add(-l.GetResultRetention())):
		return nil, status.Errorf(codes.NotFound, "function %q has no event for invocation %q; an event is kept if its invocation has failed, for as long as the result",
			key.Function, key.InvocationID)
	}
	return event, config.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(event.Event))
}

// mayHaveExpiredReplay applies to the events whose replays are not all recorded: an earlier release recorded none, and
// a caller repeats a call without a record. The replay completed after result, and is kept if that was after retainedSince.
func mayHaveExpiredReplay(event *wire.FailedEvent, result *wire.Result, retainedSince time.Time) bool {
	earliestCompletionUnixNs := max(event.ArrivalUnixNs, result.GetStartedUnixNs()+result.GetHandlerTimeNs())
	return (event.IsReplayed == nil || event.CallContext.GetRequestId() != "") && earliestCompletionUnixNs < retainedSince.UnixNano()
}

func (s *server) MarkReplayed(ctx context.Context, request *wire.MarkReplayedRequest) (*wire.Empty, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, l.commitCommand(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_MarkReplayed{MarkReplayed: request}})
}
