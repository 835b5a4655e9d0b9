package chunk_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
)

func TestLossCacheForgetsALossAfterItsLifetime(t *testing.T) {
	chunks, store := chunktest.GenerateSet(1, 1, 100), &chunktest.Store{} // The shared encoder's channel must not belong to the bubble.
	synctest.Test(t, func(t *testing.T) {
		cache := chunk.NewLossCache(store)
		_, err := cache.Get(t.Context(), chunks.Hashes[0])
		require.ErrorIs(t, err, chunk.ErrNotFound)
		require.NoError(t, store.Put(t.Context(), chunks.Hashes[0], chunks.Stored[0]))
		_, err = cache.Get(t.Context(), chunks.Hashes[0])
		require.ErrorIs(t, err, chunk.ErrNotFound)

		time.Sleep(chunk.LossLifetime)
		synctest.Wait()
		stored, err := cache.Get(t.Context(), chunks.Hashes[0])
		require.NoError(t, err)
		require.Equal(t, chunks.Stored[0], stored)
	})
}
