package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// The runs of the second host wait for pages, so its CPU queue is short although their version's fill saturates it.
func TestSaturatedHostThatAwaitsAVersionOpensNoSecondOne(t *testing.T) {
	w, catalog, reviews := newWorld(t, 1, 2, 1000), newTestVersion("catalog"), newTestVersion("reviews")
	catalog.StoredBytes, reviews.StoredBytes = 100<<20, 100<<20
	w.measureCosts(100*time.Millisecond, catalog, reviews)
	for index, version := range []*wire.Version{catalog, reviews} {
		h := w.hosts[index]
		h.runningCounts, h.idleCounts, h.cpuLoad = map[*wire.Version]int{version: 40}, map[*wire.Version]int{}, 4
	}
	w.hosts[1].usage = &wire.VersionUsage{RunCount: 140, EndedCount: 100, CpuUs: w.hosts[1].usage.CpuUs, IsAwaited: true}
	w.setCPUQueues(40, 2)
	require.Zero(t, w.hosts[1].runningCounts[catalog])

	w.submitAll(&wire.PlaceRequest{Version: catalog}, 1)
	knownfailure.Expect(t, "searches from empty caches spill to saturated hosts", func(t require.TestingT) {
		require.Zero(t, w.hosts[1].runningCounts[catalog])
	})
}
