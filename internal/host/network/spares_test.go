package network

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuietPoolCreatesSparesForItsSandboxes(t *testing.T) {
	t.Parallel()
	server, pool := startServer(t, echoAfterEOF), openPool(t)
	for usedCount := 1; usedCount <= 2; usedCount++ {
		_, err := exchange(t, openNetwork(t, pool, server.String()), server, "query")
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			pool.mu.Lock()
			defer pool.mu.Unlock()
			return pool.spareTimer == nil && len(pool.idle) == usedCount*sparesPerUsedNamespace
		}, time.Minute, 10*time.Millisecond)
	}
}
