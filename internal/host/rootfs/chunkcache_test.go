package rootfs

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// flakySource fails its first call.
type flakySource struct{ callCount int }

func (s *flakySource) Get(context.Context, chunk.Hash) ([]byte, error) {
	if s.callCount++; s.callCount == 1 {
		return nil, chunk.ErrNotFound
	}
	return []byte("stored"), nil
}

func TestChunkCacheKeepsChunksAndNoFailures(t *testing.T) {
	source := &flakySource{}
	cache := NewChunkCache(source)
	_, err := cache.Get(t.Context(), chunk.Hash{})
	require.ErrorIs(t, err, chunk.ErrNotFound)
	for range 2 {
		stored, err := cache.Get(t.Context(), chunk.Hash{})
		require.NoError(t, err)
		require.Equal(t, "stored", string(stored))
	}
	require.Equal(t, 2, source.callCount)
}
