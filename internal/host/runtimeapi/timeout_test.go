package runtimeapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallLossExtendsTheTimeoutUntilItProvesToBeProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, reportTime, finalLoss = 3 * time.Second, 4 * time.Second, 2 * time.Second
		startedAt, expiredAt := time.Now(), make(chan time.Time)
		getCallLoss := func() time.Duration {
			if elapsed := time.Since(startedAt); elapsed < reportTime {
				return elapsed
			}
			return finalLoss
		}
		defer startTimeout(timeout, func() time.Duration { return time.Hour }, getCallLoss, func() { expiredAt <- time.Now() })()
		require.Equal(t, timeout+finalLoss, (<-expiredAt).Sub(startedAt))
	})
}
