package slots

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// slowExitSandbox exits when its channel is closed, and not when it is killed.
type slowExitSandbox chan struct{}

func (slowExitSandbox) Kill()       {}
func (slowExitSandbox) Freeze()     {}
func (s slowExitSandbox) WaitExit() { <-s }

func TestKilledSandboxOfACappedFunctionCountsUntilItsExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exits, manifest := make(slowExitSandbox), chunk.Hash{1}
		version := &wire.Version{Manifest: manifest[:], Config: &wire.FunctionConfig{MaxConcurrency: 4}}
		pool := New(Config[slowExitSandbox]{
			Capacity: 8, OnChange: func(chunk.Hash) {},
			Restore: func(context.Context, *wire.Version) (slowExitSandbox, error) { return exits, nil },
		})
		defer pool.Close()
		pool.Reserve(1, version, 0)
		pool.Prewarm(version, 3, time.Minute)
		synctest.Wait()
		pool.Cancel(1)
		for range 2 {
			pool.TrimIdle(placement.KeyOf(manifest[:]), 1)
		}
		beforeExits := pool.GetVersionCounts(manifest)
		close(exits)
		synctest.Wait()
		require.Equal(t, Counts{Idle: 1, Prewarmed: 1, Exiting: 3}, beforeExits)
		require.Zero(t, pool.GetVersionCounts(manifest))
	})
}
