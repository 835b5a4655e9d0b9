package slots_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/slots"
)

func TestReplaceSandboxTakesNoUsedSandbox(t *testing.T) {
	runWithPool(t, 3, func(t *testing.T, f *fixture) {
		stale, freedBefore, freedAfter := f.claimRestored(1, versionA), f.claimRestored(2, versionA), f.claimRestored(3, versionA)
		freedBefore.Free(true)
		require.True(t, stale.ReplaceSandbox())
		freedAfter.Free(true)
		assert.False(t, isUsed(stale))
		assert.Equal(t, 3, f.countAlive())
		assert.Error(t, f.sandboxes[0].exited.Err())
		assert.Equal(t, slots.Counts{Running: 1, Idle: 2}, f.GetCounts())

		f.Reset()
		assert.False(t, stale.ReplaceSandbox())
		stale.Free(false)
		assert.Zero(t, f.countAlive())
	})
}
