package imagefs_test

import (
	"context"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/threadstate"
)

func TestWaitersForALostChunkShareItsFailedFetch(t *testing.T) {
	// maxFetchCount allows for the kernel's one retry of a failed readahead.
	const readerCount, maxFetchCount = 8, 2
	f := newFixture(t, time.Hour)
	dataChunks, err := f.ListDataChunks(t.Context(), f.Store)
	require.NoError(t, err)
	released, releaseFetches := context.WithCancel(t.Context())
	defer releaseFetches()
	var fetchCount atomic.Int64
	volume := f.openVolume(imagefs.VolumeConfig{
		Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			if hash != dataChunks[0] {
				return f.Store.Get(ctx, hash)
			}
			fetchCount.Add(1)
			<-released.Done()
			return nil, chunk.ErrNotFound
		}),
	})
	var readers []*exec.Cmd
	for range readerCount {
		reader := newShell(volume.Directory(), "exec head -c 1 memory")
		require.NoError(t, reader.Start())
		readers = append(readers, reader)
	}
	require.Eventually(t, func() bool {
		blockedCount := 0
		for _, reader := range readers {
			if threadstate.ReadThread(reader.Process.Pid).IsBlocked {
				blockedCount++
			}
		}
		// The reader that holds the page lock may wait interruptibly.
		return fetchCount.Load() > 0 && blockedCount >= readerCount-1
	}, waitTimeout, time.Millisecond)
	releasedAt := time.Now()
	releaseFetches()
	for _, reader := range readers {
		require.Error(t, reader.Wait())
	}
	expiryCount := int(time.Since(releasedAt) / chunk.LossLifetime)
	require.LessOrEqual(t, int(fetchCount.Load()), maxFetchCount*(1+expiryCount), "fetches of the lost chunk for %d readers", readerCount)
}
