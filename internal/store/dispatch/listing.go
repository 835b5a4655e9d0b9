package dispatch

import (
	"context"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

func (s *server) ListInvocations(ctx context.Context, request *wire.ListInvocationsRequest) (*wire.InvocationList, error) {
	l, err := s.service.getConfirmedLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	list := &wire.InvocationList{IsFunctionDeployed: l.ledger.GetVersion(request.Function) != nil}
	if !l.readState(func(state kv.Reader) { list.Summaries, err = l.ledger.ListInvocations(state, request) }) {
		return nil, errTermEnded
	}
	return list, err
}
