package swarm

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChunkThatAReaderWaitedForInVainIsRecorded(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 1})
	deployed, host := f.deploy(1, 2, 100), f.hosts[0]
	for _, store := range f.origin.Nodes {
		store.Stop()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := host.Source(deployed.id).Get(ctx, deployed.Hashes[1])
	require.Error(t, err)
	actual, found := host.GetLastFailedChunk(deployed.id)
	require.True(t, found)
	require.Equal(t, deployed.Hashes[1], actual)
}

func TestChunkIsAwaitedUntilItsReadEnds(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 1})
	deployed, host := f.deploy(1, 2, 100), f.hosts[0]
	for _, store := range f.origin.Nodes {
		store.Stop()
	}
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for ctx.Err() == nil {
			_, _ = host.Source(deployed.id).Get(ctx, deployed.Hashes[1])
		}
	})
	require.Eventually(t, func() bool {
		actual, found := host.GetOldestAwaitedChunk(deployed.id)
		return found && actual == deployed.Hashes[1]
	}, time.Minute, time.Millisecond)
	cancel()
	reader.Wait()
	_, found := host.GetOldestAwaitedChunk(deployed.id)
	require.False(t, found)
}

func TestArrivalTimeChangesOnlyWithAFetch(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 1})
	deployed, host := f.deploy(1, 2, 100), f.hosts[0]
	require.Zero(t, host.GetLastArrivalTime(deployed.id))
	for _, isFetched := range []bool{true, false} {
		startedAt := time.Now()
		_, err := host.Source(deployed.id).Get(t.Context(), deployed.Hashes[1])
		require.NoError(t, err)
		require.Equal(t, isFetched, host.GetLastArrivalTime(deployed.id).After(startedAt))
	}
}
