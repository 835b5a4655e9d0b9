package dispatch

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/wire"
)

// errTermEnded is not a not-leader error, because the next leader may commit this term's proposals.
var errTermEnded = status.Error(codes.Unavailable, "the shard's leader changed during the call")

// server implements wire.LedgerServer.
type server struct {
	wire.UnimplementedLedgerServer
	service *Service
}

// askLeader runs ask on the loop, and waits for its one reply.
func askLeader[T any](ctx context.Context, l *leader, ask func(reply func(T))) (answer T, err error) {
	answers := make(chan T, 1)
	l.post(func() { ask(func(answer T) { answers <- answer }) })
	select {
	case answer = <-answers:
		return answer, nil
	case <-ctx.Done():
		return answer, status.FromContextError(ctx.Err()).Err()
	case <-l.ctx.Done():
		return answer, errTermEnded
	}
}

// GetShardStatus confirms the leader first, because chunk collection relies on the manifests in use.
func (s *server) GetShardStatus(ctx context.Context, request *wire.ShardStatusRequest) (*wire.ShardStatus, error) {
	l, err := s.service.getConfirmedLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	// The queue is read first, so that a record that is promoted meanwhile is counted at least once.
	backlogs, err := askLeader(ctx, l, func(reply func(map[string]*wire.BacklogStatus)) { reply(l.coordinator.DescribeBacklogs()) })
	if err != nil {
		return nil, err
	}
	shardStatus := l.describeBacklog()
	shardStatus.Backlogs = backlogs
	shardStatus.ResultRetentionMs = l.GetResultRetention().Milliseconds()
	shardStatus.SpaceShortage = l.describeShortages()
	if request.Function != "" {
		shardStatus.FunctionSpaceShortage = l.GetSpaceShortage(request.Function, coordinator.SpaceForArrival)
	}
	return askLeader(ctx, l, func(reply func(*wire.ShardStatus)) {
		l.coordinator.CopyTotals(shardStatus)
		reply(shardStatus)
	})
}

func (s *server) GetActivity(context.Context, *wire.Empty) (*wire.ActivityReport, error) {
	return s.service.activity.ReportRecent(), nil
}

func (s *server) AcquireTokens(ctx context.Context, request *wire.AcquirePermitsRequest) (*wire.PermitGrant, error) {
	l, err := s.service.getLeader(request.OwnerShard)
	if err != nil {
		return nil, err
	}
	return askLeader(ctx, l, func(reply func(*wire.PermitGrant)) { l.coordinator.GrantPermits(request, reply) })
}

func (s *server) RecallTokens(ctx context.Context, request *wire.RecallPermitsRequest) (*wire.PermitHolding, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return askLeader(ctx, l, func(reply func(*wire.PermitHolding)) { reply(l.coordinator.RecallPermits(request)) })
}

func (s *server) CheckCall(ctx context.Context, request *wire.CheckCallRequest) (*wire.CallStatus, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return askLeader(ctx, l, func(reply func(*wire.CallStatus)) { l.coordinator.CheckCall(request, reply) })
}
