package exchange

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchdogWaitsForAPeerThatHasNotStarted(t *testing.T) {
	now := time.Now()
	peer := &Peer{client: NewClient(ClientConfig{Congestion: new(Congestion)})}
	peer.health.Store(int32(Silent))
	peer.client.mu.Lock()
	defer peer.client.mu.Unlock()
	defer peer.stopWatchdogLocked()
	peer.watchdog.deadline = now
	require.False(t, peer.advanceWatchdogLocked(now))
	require.Equal(t, now.Add(maxSilence), peer.watchdog.deadline)
}
