package entropy

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestExhaustedBreakpointIsABarrier(t *testing.T) {
	for index := range len(breakpoints{}) {
		tracker := Tracker{observer: &libcObserver{}}
		tracker.hitCounts[index] = maxHitCount - 1
		require.Empty(t, tracker.Finish(StoppedProcess{}).Barriers)
		tracker.hitCounts[index]++
		require.Len(t, tracker.Finish(StoppedProcess{}).Barriers, 1)
	}
}

func TestSeedsWithoutABarrierAreAllKeptOrAllRenewed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fingerprints := rapid.SliceOfN(rapid.Map(rapid.IntRange(0, 5), strconv.Itoa), 1, 4)
		reference, recurringCount, isRenewable := fingerprints.Draw(t, "first"), 0, true
		var generators []seededGenerator
		for index, fingerprint := range fingerprints.Draw(t, "second") {
			generator := seededGenerator{"generator", fingerprint, []Span{{uint64(index), 1}}, false}
			if rapid.Bool().Draw(t, "hasNoState") {
				generator.state, isRenewable = nil, false
			}
			if generators = append(generators, generator); slices.Contains(reference, fingerprint) {
				recurringCount++
			}
		}
		var findings Findings
		findings.compareSeeds(reference, generators)
		switch {
		case recurringCount == len(generators):
			require.Empty(t, findings.Barriers)
			require.Empty(t, findings.Renewed)
		case recurringCount == 0 && isRenewable:
			require.Empty(t, findings.Barriers)
			require.Len(t, findings.Renewed, len(generators))
		default:
			require.NotEmpty(t, findings.Barriers)
		}
	})
}
