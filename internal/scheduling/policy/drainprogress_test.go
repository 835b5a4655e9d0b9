package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// The draining host's only run is at depth 2, so it cannot have made a call at depth 1. Each such call that it takes prolongs its drain.
func TestDrainingHostTakesNoRecursiveCallOfAnotherHostsRun(t *testing.T) {
	w, crawl := newWorld(t, 1, 2, 32), newCallerVersion("crawl", "crawl")
	w.publishVersions(crawl)
	first := w.submitAll(&wire.PlaceRequest{Version: crawl, CallDepth: 2, Accepted: true}, 1)
	require.Equal(t, 1, first.acceptedCount)
	drainedIndex := first.hostCounts[2]
	cell := w.getActiveScheduler().cells["cell-0"]
	cell.SetDraining(cell.hosts[drainedIndex], true)
	w.hosts[drainedIndex].member.Draining = true
	w.hosts[1-drainedIndex].runningCounts[newTestVersion("report")] = 32
	w.reportAll()
	o := w.submitAll(&wire.PlaceRequest{Version: crawl, CallDepth: 1, Accepted: true}, 1)
	knownfailure.Expect(t, "a recursive function under saturation can prolong a drain", func(t require.TestingT) { require.Zero(t, o.acceptedCount) })
}
