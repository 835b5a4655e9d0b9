package dispatch

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/wire"
)

func (l *leader) CancelRun(slot *wire.LedgerSlot, run *wire.RunID) {
	if link := l.service.hosts[slot.HostEpoch]; link != nil && link.stream != nil {
		l.service.loop.send(link.stream, &wire.RunCommands{Cancellations: []*wire.ReleaseRequest{{Run: run, ReservationId: slot.ReservationId}}})
	}
}

// cancelSupersededRuns ends those of a host's runs whose cancellation was lost with a leader or a stream.
func (s *Service) cancelSupersededRuns(link *hostLink, runs []*wire.ReleaseRequest) {
	for _, run := range runs {
		if l := s.findLeader(run.Run.GetShard()); l != nil && !l.coordinator.IsCurrentRun(link.epoch, run) {
			s.loop.send(link.stream, &wire.RunCommands{Cancellations: []*wire.ReleaseRequest{run}})
		}
	}
}

func (s *server) Cancel(ctx context.Context, request *wire.CancelRequest) (*wire.CancelResponse, error) {
	if request.Sequence != 0 {
		l, err := s.service.getConfirmedLeader(ctx, request.Shard)
		if err != nil {
			return nil, err
		}
		return &wire.CancelResponse{CancelledCount: l.ledger.CountCancelled(request.Function, request.Sequence)}, nil
	}
	if request.ChangeId = change.GetID(ctx); request.ChangeId == 0 && request.InvocationId == "" {
		return nil, status.Errorf(codes.InvalidArgument, "cancel the queue of function %q: the call has no change ID", request.Function)
	}
	if request.InvocationId == "" && s.service.config.Endpoint.GetClusterVersion() >= clusterversion.V8 { // The catalog may have had a later try.
		return nil, status.Errorf(codes.Unavailable, "cancel the queue of function %q: the upgrade was finalized meanwhile; send the request again", request.Function)
	}
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return askLeader(ctx, l, func(reply func(*wire.CancelResponse)) { l.coordinator.Cancel(request, reply) })
}
