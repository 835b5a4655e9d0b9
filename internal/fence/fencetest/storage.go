// Package fencetest keeps a shard's fence in memory.
package fencetest

import (
	"context"
	"sync"

	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/wire"
)

// Storage implements fence.Storage for a leadership that never ends. The zero value is ready.
type Storage struct {
	mu      sync.Mutex
	current *wire.Fence
}

// CommitFence implements fence.Storage.
func (s *Storage) CommitFence(_ context.Context, raised *wire.Fence) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current = fence.Merge(s.current, raised)
	return nil
}

// ReadFence implements fence.Storage.
func (s *Storage) ReadFence(context.Context) (*wire.Fence, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current, nil
}
