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

// ReadFailedEvent withholds an event that is older than the retention, although its bucket may last longer. The
// result of its replay may have expired by then, and a second replay would run.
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
	case event == nil || config.Clock.Now().Sub(time.Unix(0, event.ArrivalUnixNs)) > config.ResultRetention:
		return nil, status.Errorf(codes.NotFound, "function %q has no event for invocation %q; an event is kept if its invocation has failed, for %s, but that of a public URL only if there is room",
			key.Function, key.InvocationID, config.ResultRetention)
	}
	return event, config.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(event.Event))
}
