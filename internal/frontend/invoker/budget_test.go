package invoker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySlowTransfersOfLargerAccountsAreEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(100)
		var aborted []string
		startTransfer := func(account, name string, byteCount int64) *reservation {
			l := &reservation{budget: budget, account: account, abort: func() { aborted = append(aborted, name) }}
			require.True(t, l.resize(byteCount), name)
			time.Sleep(time.Millisecond)
			return l
		}
		startTransfer("small", "slow, of a smaller account", 4)
		require.True(t, startTransfer("f", "complete", 10).endTransfer())
		fast, slowest := startTransfer("f", "fast", 10), startTransfer("f", "slowest", 10)
		startTransfer("f", "slow", 10)
		requester := &reservation{budget: budget, account: "f"}
		require.False(t, requester.resize(20), "no transfer is slow yet")

		time.Sleep(slowTransferTime)
		fast.recordProgress(progressStepBytes)
		slowest.recordProgress(progressStepBytes - 1)
		require.True(t, requester.resize(20))
		require.Equal(t, []string{"slowest"}, aborted)
		require.False(t, slowest.resize(11))
		require.False(t, slowest.endTransfer())
		slowest.release()
		require.False(t, requester.resize(60))
		require.Equal(t, []string{"slowest", "slow"}, aborted)
		require.EqualValues(t, 100-4-10-10-20, budget.freeBytes)
	})
}

// An upload is released before its transfer ends if it is shed, as it is when its buffer must grow after its eviction.
func TestReleasedTransferReportsItsEviction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(100)
		evicted, requester := &reservation{budget: budget, abort: func() {}}, &reservation{budget: budget}
		require.True(t, evicted.resize(40))
		time.Sleep(2 * slowTransferTime)
		require.True(t, requester.resize(40))
		evicted.release()
		requester.release()
		require.False(t, evicted.endTransfer())
		require.True(t, requester.endTransfer())
	})
}
