package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// The first host runs catalog and has a full CPU queue. The second runs only reviews, and its queue is within the limit.
func TestSaturatedHostBeginsNoFillOutsideThePlan(t *testing.T) {
	for name, test := range map[string]struct {
		isSearch, isAwaiting bool
		queueLength          int
		expectedCount        int
	}{
		"runs await a fill":  {isSearch: true, isAwaiting: true},
		"runs wait for CPUs": {isSearch: true, queueLength: 2},
		"idle CPUs":          {isSearch: true, expectedCount: 1},
		"lookup":             {isAwaiting: true, queueLength: 2, expectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			w, catalog, reviews := newWorld(t, 1, 2, 1000), newTestVersion("catalog"), newTestVersion("reviews")
			catalog.StoredBytes, reviews.StoredBytes = 100<<20, 100<<20
			w.publishVersions(catalog, reviews)
			for index, version := range []*wire.Version{catalog, reviews} {
				h := w.hosts[index]
				h.runningCounts, h.idleCounts, h.cpuLoad = map[*wire.Version]int{version: 40}, map[*wire.Version]int{}, 4
				h.usage = &wire.VersionUsage{RunCount: 140, EndedCount: 100, CpuUs: 100 * 100_000, IsAwaited: []bool{test.isSearch, test.isAwaiting}[index]}
			}
			w.setCPUQueues(40, test.queueLength)

			w.submitAll(&wire.PlaceRequest{Version: catalog}, 1)
			require.Equal(t, test.expectedCount, w.hosts[1].runningCounts[catalog])
		})
	}
}
