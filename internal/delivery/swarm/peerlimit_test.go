package swarm

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/membership"
)

// largeFleet has 16 cells, so that each is the top of a tree.
var largeFleet = simulationConfig{seed: 1, hostCount: 256, cellSize: 16, chunkCounts: []int{2000}, connectsOnDemand: true}

func TestHostThatReachesNoPeerTriesFewOfThem(t *testing.T) {
	simulateFleet(t, largeFleet, func(f *simulatedFleet) {
		host := f.hosts[0]
		for _, other := range f.hosts[1:] {
			other.injectFault(dropPackets)
		}
		ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Second)
		defer cancel()
		_ = host.Fill(ctx, f.versions[0].id, f.versions[0].Hashes, fillAhead) // Only the connections matter.
		require.Less(f.t, host.countDialedAddresses(), 2*maxNewPeerBurst)
	})
}

func TestSurvivorsOfAShrunkFleetWaitForNoConnection(t *testing.T) {
	simulateFleet(t, largeFleet, func(f *simulatedFleet) {
		host, deployed := f.hosts[0], f.versions[0]
		// Of the first cell, only host stays.
		remaining := f.listed[:1:1]
		for _, member := range f.listed {
			if member.Cell != f.listed[0].Cell {
				remaining = append(remaining, member)
			}
		}
		f.members.SetView(membership.NewView(remaining))
		host.updateTopology()
		startTime := time.Now()
		require.NoError(f.t, host.Fill(f.t.Context(), deployed.id, deployed.Hashes, FillNow))
		require.Greater(f.t, host.countDialedAddresses(), tree.MaxNeighborCount)
		require.Less(f.t, time.Since(startTime), 5*time.Second)
	})
}
