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

// ReadFailedEvent returns an event for as long as its result is kept. One that an earlier release saved has no record
// of its replay, whose result may have expired after the retention, so it is withheld from then on.
func (s *server) ReadFailedEvent(ctx context.Context, request *wire.GetRequest) (event *wire.FailedEvent, err error) {
	l, err := s.service.getConfirmedLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	key, config := ledger.Key{Function: request.Function, InvocationID: request.InvocationId}, s.service.config
	switch {
	case !l.readState(func(state kv.Reader) { event, err = l.ledger.FindFailedEvent(state, key) }):
		return nil, errTermEnded
	case err != nil:
		return nil, err
	case event == nil || event.IsReplayed == nil && config.Clock.Now().Sub(time.Unix(0, event.ArrivalUnixNs)) > l.GetResultRetention():
		return nil, status.Errorf(codes.NotFound, "function %q has no event for invocation %q; an event is kept if its invocation has failed, for as long as the result",
			key.Function, key.InvocationID)
	}
	return event, config.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(event.Event))
}

func (s *server) MarkReplayed(ctx context.Context, request *wire.MarkReplayedRequest) (*wire.Empty, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, l.commitCommand(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_MarkReplayed{MarkReplayed: request}})
}
