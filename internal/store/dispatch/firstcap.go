package dispatch

import (
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// Invocations that were accepted without a cap hold no permits. When their function gets one, each shard declares them
// to the cap's owner before it acknowledges the change, and the owner withdraws what it has granted without knowing them.

// declareUncappedInvocations may be repeated, also in another term.
func (l *leader) declareUncappedInvocations(ctx context.Context, function string) error {
	holding, err := askLeader(ctx, l, func(reply func(*wire.PermitHolding)) { reply(l.coordinator.CountUncappedInvocations(function)) })
	if err != nil || holding == nil {
		return err
	}
	stores := l.service.config.Router
	if err := stores.WaitReady(ctx); err != nil {
		return err
	}
	request := &wire.AcquirePermitsRequest{OwnerShard: stores.ShardFor(function, ""), Function: function, Holding: holding}
	_, err = router.CallMethod(ctx, stores, request.OwnerShard, wire.NewLedgerClient, wire.LedgerClient.DeclareTokens, request)
	return err
}

func (s *server) DeclareTokens(ctx context.Context, request *wire.AcquirePermitsRequest) (*wire.Empty, error) {
	l, err := s.service.getLeader(request.OwnerShard)
	if err != nil {
		return nil, err
	}
	// A request without a cap is granted nothing, so this only records the holding.
	if err := l.commitCommand(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_GrantPermits_{GrantPermits: &wire.LedgerCommand_GrantPermits{Request: request}}}); err != nil {
		return nil, err
	}
	var recalls errgroup.Group
	for _, held := range l.ledger.GetHoldings(request.Function) {
		if held.Count > 0 && held.Shard != request.Holding.GetShard() {
			recalls.Go(func() error { return s.service.withdrawPermits(ctx, held.Shard, request.Function) })
		}
	}
	return &wire.Empty{}, recalls.Wait()
}

// withdrawPermits returns once a shard uses its permits for no further invocation.
func (s *Service) withdrawPermits(ctx context.Context, shard uint32, function string) error {
	return s.config.Router.Call(ctx, shard, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		statement, err := wire.NewLedgerClient(conn).RecallTokens(ctx, &wire.RecallPermitsRequest{Shard: shard, Function: function, IncludesUsed: true})
		if err == nil && statement.Term == 0 {
			return status.Errorf(codes.Unavailable, "shard %d is acquiring permits of function %q", shard, function)
		}
		return err
	})
}
