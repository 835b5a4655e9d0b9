package runs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutcomeThatNoStoreHasSavedCountsAsWork(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.release(newRequest("saved"))
		finishRuns()
		f.update(func() { f.isLedgerDown = true })
		f.release(newRequest("unsaved"))
		finishRuns()
		runningCount, unacknowledgedCount := f.CountRuns()
		require.Equal(t, []int{0, 1}, []int{runningCount, unacknowledgedCount})
	})
}
