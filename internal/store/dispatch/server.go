package dispatch

import (
	"context"
	"crypto/sha256"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// errTermEnded is not a not-leader error, because the next leader may commit this term's proposals.
var errTermEnded = status.Error(codes.Unavailable, "the shard's leader changed during the call")

// server implements wire.LedgerServer.
type server struct {
	wire.UnimplementedLedgerServer
	service *Service
}

// subscription connects a gRPC handler to the coordinator's replies.
type subscription struct {
	coordinator.Caller
	leader  *leader
	states  chan *wire.InvocationState
	isFinal bool
}

func newSubscription(l *leader, key ledger.Key, wait bool) *subscription {
	s := &subscription{leader: l, states: make(chan *wire.InvocationState, 2)}
	s.Caller = coordinator.Caller{Key: key, Wait: wait, Reply: func(state *wire.InvocationState) { s.states <- state }}
	return s
}

func (s *subscription) receiveState(ctx context.Context) (*wire.InvocationState, error) {
	state, err := receiveInTerm(ctx, s.leader, s.states)
	s.isFinal = err == nil && s.IsFinal(state)
	return state, err
}

func (s *subscription) close() {
	if !s.isFinal {
		s.leader.startStep(func() { s.leader.coordinator.Detach(&s.Caller) })
	}
}

// receiveInTerm waits for a coordinator's reply.
func receiveInTerm[T any](ctx context.Context, l *leader, replies <-chan T) (reply T, err error) {
	select {
	case reply = <-replies:
		return reply, nil
	case <-ctx.Done():
		return reply, status.FromContextError(ctx.Err()).Err()
	case <-l.ctx.Done():
		return reply, errTermEnded
	}
}

// askCoordinator runs ask on a shard's coordinator and waits for its one reply.
func askCoordinator[T any](ctx context.Context, s *server, groupID uint32, ask func(*coordinator.Coordinator, chan<- *T)) (*T, error) {
	l, err := s.service.getLeader(groupID)
	if err != nil {
		return nil, err
	}
	replies := make(chan *T, 1)
	l.startStep(func() { ask(l.coordinator, replies) })
	return receiveInTerm(ctx, l, replies)
}

func (s *server) Submit(request *wire.SubmitRequest, stream wire.Ledger_SubmitServer) error {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return err
	}
	if err := stream.Context().Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	replies := newSubscription(l, ledger.Key{Function: request.Function, InvocationID: request.InvocationId}, request.Wait)
	if kind := request.CallerKind; kind != wire.CallerKind_CALLER_KIND_UNSPECIFIED && !ledger.AdmitsCaller(l.ledger.GetVersion(request.Function), kind) {
		// Admission checks only new IDs, and a URL that is turned off returns no saved result either.
		return stream.Send(&wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION})
	}
	switch {
	case request.RequestHash != nil:
		replies.EventHash = request.RequestHash
	case request.OfferedEventHash != nil:
		replies.EventHash = request.OfferedEventHash
	default:
		eventHash := sha256.Sum256(request.Event)
		replies.EventHash = eventHash[:]
	}
	defer replies.close()
	if !l.isVersion2() {
		request.TraceId = ""
	}
	l.startStep(func() { l.coordinator.Submit(request, &replies.Caller) })
	// The request outlives the wait for the result, but only the coordinator's budget may hold the event.
	request.Event = nil
	for !replies.isFinal {
		state, err := replies.receiveState(stream.Context())
		if err != nil {
			return err
		}
		if state, err = l.selectBodyForm(replies.Key, state, request.AcceptsBodyReference); err != nil {
			return err
		}
		if err := stream.Send(state); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) Get(ctx context.Context, request *wire.GetRequest) (*wire.InvocationState, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	replies := newSubscription(l, ledger.Key{Function: request.Function, InvocationID: request.InvocationId}, request.WaitMs > 0)
	defer replies.close()
	l.startStep(func() { l.coordinator.Get(&replies.Caller) })
	state, err := replies.receiveState(ctx)
	if err == nil && !replies.isFinal {
		waitCtx, cancel := context.WithTimeout(ctx, time.Duration(request.WaitMs)*time.Millisecond)
		defer cancel()
		pending := state
		if state, err = replies.receiveState(waitCtx); status.Code(err) == codes.DeadlineExceeded {
			return pending, nil
		}
	}
	if err != nil {
		return nil, err
	}
	return l.selectBodyForm(replies.Key, state, request.AcceptsBodyReference)
}

func (s *server) Complete(ctx context.Context, request *wire.CompleteRequest) (*wire.Empty, error) {
	if request.Run == nil {
		return nil, status.Error(codes.InvalidArgument, "complete: the request names no run")
	}
	return askCoordinator(ctx, s, request.Run.Shard, func(c *coordinator.Coordinator, replies chan<- *wire.Empty) {
		c.Complete(request, func() { replies <- &wire.Empty{} })
	})
}

func (s *server) SetFunction(_ context.Context, request *wire.SetFunctionRequest) (*wire.Empty, error) {
	if request.Version.GetFunction() == "" {
		return nil, status.Error(codes.InvalidArgument, "set function: the version names no function")
	}
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	if _, err := l.commitCommand(&wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: request}}); err != nil {
		return nil, err
	}
	return &wire.Empty{}, nil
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
	l.startStep(func() { l.coordinator.CopyTotals(shardStatus) })
	return shardStatus, nil
}

func (s *server) GetActivity(context.Context, *wire.Empty) (*wire.ActivityReport, error) {
	return s.service.activity.ReportRecent(), nil
}

func (s *server) AcquireTokens(ctx context.Context, request *wire.AcquireTokensRequest) (*wire.TokenGrant, error) {
	return askCoordinator(ctx, s, request.OwnerShard, func(c *coordinator.Coordinator, replies chan<- *wire.TokenGrant) {
		c.GrantTokens(request, func(grantedCount uint32) { replies <- &wire.TokenGrant{Count: grantedCount} })
	})
}

func (s *server) RecallTokens(ctx context.Context, request *wire.RecallTokensRequest) (*wire.TokenHolding, error) {
	return askCoordinator(ctx, s, request.Shard, func(c *coordinator.Coordinator, replies chan<- *wire.TokenHolding) {
		replies <- c.RecallTokens(request.Function)
	})
}
