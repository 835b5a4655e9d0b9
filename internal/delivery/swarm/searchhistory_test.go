package swarm

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

func faultInOrder(ctx context.Context, host *testHost, deployed version) error {
	for index, hash := range deployed.Hashes {
		if stored, err := host.Source(deployed.id).Get(ctx, hash); err != nil || !bytes.Equal(stored, deployed.Stored[index]) {
			return fmt.Errorf("chunk %d is wrong or missing: %w", index, err)
		}
	}
	return nil
}

func TestOnlyAVersionThatEveryCacheHasLostIsReadWithoutSearches(t *testing.T) {
	t.Parallel()
	const chunkCount = 256
	f := startFleet(t, fleetConfig{hostCount: 2, disableHedges: true})
	deployed := f.deploy(1, chunkCount, 100)
	redirectCount := 0
	for range 3 {
		for _, host := range f.hosts {
			require.NoError(t, host.Cache().Clear())
		}
		redirectCount = f.origin.CountVerdicts()["redirect"]
		f.runReads(f.hosts[:1], deployed, faultInOrder)
	}
	require.Less(t, f.origin.CountVerdicts()["redirect"]-redirectCount, chunkCount/2)

	// The first host has every chunk. The next search that the second one makes ends its assumption.
	ratio := f.getOriginRatio(deployed)
	require.NoError(t, f.hosts[1].Cache().Clear())
	f.runReads(f.hosts[1:], deployed, faultInOrder)
	require.Less(t, f.getOriginRatio(deployed)-ratio, 2.0*searchSamplingInterval/chunkCount)
}

func TestSearchesAreSkippedOnlyAfterRecentEmptyOnes(t *testing.T) {
	history, version, now := newSearchHistory(), chunk.Hash{1}, time.Now()
	countSkips := func(version chunk.Hash, at time.Time) (count int) {
		for range searchSamplingInterval {
			if history.admitSkip(version, at) {
				count++
			}
		}
		return count
	}
	for range minEmptySearchCount {
		require.Zero(t, countSkips(version, now))
		history.recordEmpty(version, now)
	}
	require.Equal(t, searchSamplingInterval-1, countSkips(version, now))
	require.Zero(t, countSkips(chunk.Hash{2}, now))
	require.Zero(t, countSkips(version, now.Add(2*searchLifetime)))
	history.recordFound(version)
	require.Zero(t, countSkips(version, now))
}
