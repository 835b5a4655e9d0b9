package runtimeapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutExpiresOnlyAfterItsStallIsMeasured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, initialStall, measuredStall = 3 * time.Second, time.Second, 2 * time.Second
		var stall, measureCount atomic.Int64
		stall.Store(int64(initialStall))
		measureStall := func() {
			measureCount.Add(1)
			stall.Store(int64(initialStall + measuredStall))
		}
		startedAt, expiredAt := time.Now(), make(chan time.Time)
		defer startTimeout(timeout, func() time.Duration { return time.Duration(stall.Load()) }, measureStall, func() { expiredAt <- time.Now() })()
		require.Equal(t, timeout+measuredStall, (<-expiredAt).Sub(startedAt))
		require.EqualValues(t, 2, measureCount.Load())
	})
}
