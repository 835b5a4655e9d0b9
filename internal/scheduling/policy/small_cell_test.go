package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// The recursions descend in lockstep and hold their slots. They are deadlocked unless one of them reaches maxDepth.
func TestParallelRecursionsThatFitInASmallCellDoNotDeadlock(t *testing.T) {
	const maxDepth = 10
	countDeepestRuns := func(runCount int) int {
		w, version := newWorld(t, 1, 2, 32), newCallerVersion("self", "self")
		w.publishVersions(version)
		for depth := uint32(0); depth <= maxDepth && runCount > 0; depth++ {
			o := w.submitAll(&wire.PlaceRequest{Version: version, CallDepth: depth, Accepted: depth > 0}, runCount)
			w.advanceTime(2 * QueueTimeout)
			if depth == 0 {
				require.Equal(t, runCount, o.acceptedCount)
			}
			runCount = o.acceptedCount
		}
		return runCount
	}
	require.Equal(t, 2, countDeepestRuns(2))
	deepestRunCount := countDeepestRuns(4)
	require.Positive(t, deepestRunCount, "4 recursions need 44 of 64 slots, and none reached depth %d", maxDepth)
}
