package dispatch

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// ReadFailedEvent returns an event for as long as its result is kept.
func (s *server) ReadFailedEvent(ctx context.Context, request *wire.GetRequest) (event *wire.FailedEvent, err error) {
	l, err := s.service.getConfirmedLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	key, config := ledger.Key{Function: request.Function, InvocationID: request.InvocationId}, s.service.config
	switch {
	case !l.readState(func(state kv.Reader) {
		if event, err = l.ledger.FindFailedEvent(state, key); event != nil {
			result := l.ledger.FindResult(state, key).GetState().GetResult()
			event.EarliestCompletionUnixNs = max(event.ArrivalUnixNs, result.GetStartedUnixNs()+result.GetHandlerTimeNs())
		}
	}):
		return nil, errTermEnded
	case err != nil:
		return nil, err
	case event == nil:
		return nil, status.Errorf(codes.NotFound, "function %q has no event for invocation %q; an event is kept if its invocation has failed, for as long as the result",
			key.Function, key.InvocationID)
	case event.EventPayload != nil:
		if event.Event, err = l.group.ReadPayload(ctx, event.EventPayload.GetPayload()); err != nil {
			return nil, newPayloadError(err)
		}
		event.EventPayload = nil
	}
	return event, config.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(event.Event))
}

func (s *server) GetExpiryWatermark(ctx context.Context, request *wire.ShardStatusRequest) (*wire.ExpiryWatermark, error) {
	l, err := s.service.getConfirmedLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	return &wire.ExpiryWatermark{UnixNs: l.ledger.GetExpiryWatermark(s.service.config.Clock.Now().UnixNano())}, nil
}

func (s *server) FindEqualCall(ctx context.Context, request *wire.FindEqualCallRequest) (*wire.EqualCall, error) {
	l, err := s.service.getConfirmedLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	call := &wire.EqualCall{}
	if !l.readState(func(state kv.Reader) { call.InvocationId, err = l.ledger.FindEqualCall(ctx, state, request) }) {
		return nil, errTermEnded
	}
	return call, err
}

func (s *server) MarkReplayed(ctx context.Context, request *wire.MarkReplayedRequest) (*wire.Empty, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, l.commitCommand(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_MarkReplayed{MarkReplayed: request}})
}
