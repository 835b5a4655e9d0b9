package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGapHistoryLearnsOnlyFromRepeatedGaps(t *testing.T) {
	var history gapHistory
	addGap := func(quietTicks, gapTicks int) int {
		for range quietTicks + gapTicks {
			history.tick()
		}
		history.observe(gapTicks)
		return history.learnedTicks
	}
	require.Zero(t, addGap(0, 40), "a single gap")
	require.Zero(t, addGap(gapRepeatTicks+1, 30), "gaps far apart")
	require.Zero(t, addGap(1, maxLearnedGapTicks+1), "an outage")
	require.Equal(t, 20, addGap(5, 20), "the shorter of two close gaps")
	require.Zero(t, addGap(20*gapDecayTicks, 20), "after the decay")
}
