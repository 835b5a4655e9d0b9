package origin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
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
