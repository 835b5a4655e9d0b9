package replication_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

// A leader may hand over at any time and fail its remaining batches. Each term is checked up to that point, and the
// test ends with a term that has applied them all.
func TestReplicatedBatchesGetTheirOwnResultsInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	const batchCount, maxTermCount = 50, 50
	type outcome struct {
		results []any
		err     error
	}
	isCompleteInOneTerm := func() bool {
		group, _ := c.waitForGroup(1)
		outcomes, submittedCount := make(chan outcome, batchCount), 0
		for ; submittedCount < batchCount; submittedCount++ {
			commands := slices.Repeat([][]byte{makeRequest(1, operationWrite, 1, make([]byte, 1000))}, submittedCount+1)
			if err := group.SubmitBatch(commands, func(results []any, err error) { outcomes <- outcome{results, err} }); err != nil {
				require.True(t, isNotLeader(err), "%v", err)
				break
			}
		}
		appliedCount := 0
		for size := 1; size <= submittedCount; size++ {
			actual := <-outcomes
			if actual.err != nil {
				return false
			}
			if size == 1 { // An earlier term may have applied commands.
				appliedCount = actual.results[0].(int) - 1
			}
			require.Len(t, actual.results, size)
			for _, result := range actual.results {
				appliedCount++
				require.Equal(t, appliedCount, result)
			}
		}
		return submittedCount == batchCount
	}
	for termCount := 1; !isCompleteInOneTerm(); termCount++ {
		require.Less(t, termCount, maxTermCount)
	}
}
