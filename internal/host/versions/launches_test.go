package versions

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALongAndSlowLaunchQueueIsCongested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue launchQueue
		removeOldest := queue.add()
		time.Sleep(2 * maxLaunchDelay)
		require.False(t, queue.isCongested())
		for range 100 {
			queue.add()
		}
		require.True(t, queue.isCongested())
		removeOldest()
		require.False(t, queue.isCongested())
	})
}
