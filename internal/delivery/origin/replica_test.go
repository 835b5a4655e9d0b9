package origin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

func TestBusyReplicaDropsACancelledRetain(t *testing.T) {
	r, err := openReplica(t.TempDir(), newMetrics(nil))
	require.NoError(t, err)
	defer r.log.Close()
	hashes := []chunk.Hash{{1}}
	require.NoError(t, r.retains.Acquire(t.Context(), maxConcurrentRetains))

	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	_, err = r.findMissing(ctx, hashes, true)
	require.ErrorIs(t, err, context.Canceled)

	r.retains.Release(1)
	missing, err := r.findMissing(t.Context(), hashes, true)
	require.NoError(t, err)
	require.Equal(t, hashes, missing)
}

func TestRetainVerifiesAChunkEveryTime(t *testing.T) {
	hash, stored := chunk.Encode([]byte("shared"))
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		r, err := openReplica(directory, newMetrics(nil))
		require.NoError(t, err)
		defer r.log.Close()
		hashes := []chunk.Hash{hash}
		require.NoError(t, r.log.Append(hash, stored, 0))
		require.False(t, r.log.IsDurable(hash))
		missing, err := r.findMissing(t.Context(), hashes, true)
		require.NoError(t, err)
		require.Empty(t, missing)
		require.True(t, r.log.IsDurable(hash))

		require.NoError(t, chunklog.Corrupt(directory))
		missing, err = r.findMissing(t.Context(), hashes, true)
		require.NoError(t, err)
		require.Equal(t, hashes, missing)
	})
}

func TestRetainOfAVerifiedChunkPostponesItsCollection(t *testing.T) {
	hash, stored := chunk.Encode([]byte("shared"))
	synctest.Test(t, func(t *testing.T) {
		r, err := openReplica(t.TempDir(), newMetrics(nil))
		require.NoError(t, err)
		defer r.log.Close()
		hashes := []chunk.Hash{hash}
		require.NoError(t, r.write([]storedChunk{{hash: hash, stored: stored}}, false))
		retain := func() []chunk.Hash {
			missing, err := r.findMissing(t.Context(), hashes, true)
			require.NoError(t, err)
			return missing
		}
		sweep := func() {
			r.removeGarbage(time.Now().Add(-time.Second), func(chunk.Hash) bool { return true })
			require.NoError(t, r.compactSegments(t.Context(), false))
		}
		retain()
		time.Sleep(5 * time.Second)
		retain()
		sweep()
		require.Empty(t, retain())

		time.Sleep(5 * time.Second)
		sweep()
		require.Equal(t, hashes, retain())
	})
}
