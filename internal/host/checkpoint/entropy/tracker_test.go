package entropy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessThatExhaustsABreakpointOfTheCLibraryIsRefused(t *testing.T) {
	for _, index := range []int{getrandomBreakpoint, getentropyBreakpoint, srandomBreakpoint} {
		tracker := Tracker{observer: &libcObserver{}}
		tracker.hitCounts[index] = tracker.observer.getHitLimit(index) - 1
		_, callSites := tracker.Finish(StoppedProcess{})
		require.Empty(t, callSites)
		tracker.hitCounts[index]++
		_, callSites = tracker.Finish(StoppedProcess{})
		require.Len(t, callSites, 1)
		require.Contains(t, callSites[0].State, "not observed")
	}
}
