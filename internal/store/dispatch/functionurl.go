package dispatch

import (
	"context"

	"github.com/burst-runtime/burst/internal/wire"
)

// GetFunctionURL confirms the leader first, so that it reflects every acknowledged deploy.
func (s *server) GetFunctionURL(ctx context.Context, request *wire.GetFunctionURLRequest) (*wire.CurrentURL, error) {
	l, err := s.service.getConfirmedLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	version := l.ledger.GetVersion(request.Function)
	return &wire.CurrentURL{Url: version.GetConfig().GetUrl(), Generation: version.GetGeneration()}, nil
}
