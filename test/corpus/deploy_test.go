package corpus

import (
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/sandbox"
)

// deployment is the snapshot that a deploy would select.
type deployment struct {
	sandbox.SnapshotInfo
	// causes are the barriers of the faster modes.
	causes  []barrier.Barrier
	restore func() process
}

// deploy selects a mode as a deploy does, unless f.spec has one. It tries no copy, so a fallback cannot hide one that fails.
func (f *function) deploy() (selected deployment) {
	f.t.Helper()
	require.NoError(f.t, manager.SelectSnapshot(f.t.Context(), f.directory, f.spec, func(info sandbox.SnapshotInfo, causes []barrier.Barrier) ([]barrier.Barrier, error) {
		selected = deployment{SnapshotInfo: info, causes: causes}
		return nil, nil
	}))
	selected.restore = f.openSnapshot()
	return selected
}

// deployAs is deploy for a function that must get the expected mode.
func (f *function) deployAs(expected barrier.Mode) deployment {
	f.t.Helper()
	selected := f.deploy()
	require.Equal(f.t, expected, selected.Mode, "barriers: %v", selected.causes)
	return selected
}
