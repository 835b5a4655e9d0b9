package dispatch

import (
	"context"

	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

func (s *Service) getFenceShard(groupID uint32) (*fence.Shard, error) {
	l, err := s.getLeader(groupID)
	if err != nil {
		return nil, err
	}
	return l.fence, nil
}

// CommitFence implements fence.Storage.
func (l *leader) CommitFence(ctx context.Context, raised *wire.Fence) error {
	return l.commitCommand(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_RaiseFence{RaiseFence: raised}})
}

// ReadFence implements fence.Storage.
func (l *leader) ReadFence(ctx context.Context) (*wire.Fence, error) {
	if err := l.group.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	// A follower may discard its state, so the fence counts only if the term has outlasted the read.
	if current := l.ledger.GetFence(); l.isCurrent() {
		return current, nil
	}
	return nil, router.NotLeaderError(l.groupID)
}
