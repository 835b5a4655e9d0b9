package dispatch

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/router"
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

func (s *server) Submit(request *wire.SubmitRequest, stream wire.Ledger_SubmitServer) error {
	return s.runCall(stream.Context(), &wire.LedgerCall{Submit: request}, request.Wait, stream.Send)
}

func (s *server) Get(ctx context.Context, request *wire.GetRequest) (last *wire.InvocationState, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = s.runCall(ctx, &wire.LedgerCall{Get: request}, request.WaitMs > 0, func(state *wire.InvocationState) error {
		last = state
		time.AfterFunc(time.Duration(request.WaitMs)*time.Millisecond, cancel)
		return nil
	})
	if last != nil && ctx.Err() != nil {
		return last, nil
	}
	return last, err
}

// runCall serves a gRPC call as a stream with one call.
func (s *server) runCall(ctx context.Context, message *wire.LedgerCall, wait bool, send func(*wire.InvocationState) error) error {
	states := make(chan *wire.InvocationState, 2)
	gateway := s.service.openGateway(func(reply *wire.LedgerReply) { states <- reply.State })
	defer s.service.closeGateway(gateway)
	s.service.postCalls(gateway, &wire.LedgerCalls{Calls: []*wire.LedgerCall{message}}, time.Now())
	for {
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case state := <-states:
			switch state {
			case stateNotLeader:
				return router.NotLeaderError(0)
			case stateTermEnded, stateShed:
				return errTermEnded
			}
			if err := send(state); err != nil || !wait || state.Status != wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED {
				return err
			}
		}
	}
}

func (s *server) SetFunction(ctx context.Context, request *wire.SetFunctionRequest) (*wire.Empty, error) {
	if request.Version.GetFunction() == "" {
		return nil, status.Error(codes.InvalidArgument, "set function: the version names no function")
	}
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, l.commitCommand(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: request}})
}

// GetShardStatus confirms the leader first, because chunk collection relies on the manifests in use.
func (s *server) GetShardStatus(ctx context.Context, request *wire.ShardStatusRequest) (*wire.ShardStatus, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	if err := l.group.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	shardStatus := l.describeBacklog()
	shardStatus.SpaceShortage = s.service.getSpaceVerdict().shortage
	return askLeader(ctx, l, func(reply func(*wire.ShardStatus)) {
		l.coordinator.CopyTotals(shardStatus)
		reply(shardStatus)
	})
}

func (s *server) GetActivity(context.Context, *wire.Empty) (*wire.ActivityReport, error) {
	return s.service.activity.ReportRecent(), nil
}

func (s *server) AcquireTokens(ctx context.Context, request *wire.AcquireTokensRequest) (*wire.TokenGrant, error) {
	l, err := s.service.getLeader(request.OwnerShard)
	if err != nil {
		return nil, err
	}
	grantedCount, err := askLeader(ctx, l, func(reply func(uint32)) { l.coordinator.GrantTokens(request, reply) })
	return &wire.TokenGrant{Count: grantedCount}, err
}

func (s *server) RecallTokens(ctx context.Context, request *wire.RecallTokensRequest) (*wire.TokenHolding, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return askLeader(ctx, l, func(reply func(*wire.TokenHolding)) { reply(l.coordinator.RecallTokens(request.Function)) })
}
