package network

import (
	"sync/atomic"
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

func TestBusyHostCreatesItsSparesLater(t *testing.T) {
	t.Parallel()
	server, pool := startServer(t, echoAfterEOF), openPool(t)
	countSpares := func() int {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		return len(pool.idle)
	}
	var checkCount, earlySpareCount atomic.Int64
	pool.SetBusyCheck(func() bool {
		if checkCount.Add(1) == 2 {
			earlySpareCount.Store(int64(countSpares()))
		}
		return checkCount.Load() == 1
	})
	_, err := exchange(t, openNetwork(t, pool, server.String()), server, "query")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return countSpares() == sparesPerUsedNamespace }, time.Minute, 10*time.Millisecond)
	require.Zero(t, earlySpareCount.Load())
	require.EqualValues(t, 1+sparesPerUsedNamespace, checkCount.Load())
}
