package dispatch

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

func (s *server) ListInvocations(ctx context.Context, request *wire.ListInvocationsRequest) (*wire.InvocationList, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	if !l.isVersion2() {
		return nil, status.Error(codes.Unimplemented, "results are not indexed before cluster version 2")
	}
	if err := l.group.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	list := &wire.InvocationList{IsFunctionDeployed: l.ledger.GetVersion(request.Function) != nil}
	if !l.readState(func(state kv.Reader) { list.Summaries, err = l.ledger.ListInvocations(state, request) }) {
		return nil, errTermEnded
	}
	return list, err
}
