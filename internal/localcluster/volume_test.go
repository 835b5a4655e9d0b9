package localcluster

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// createTestVolume returns a volume whose file "synced" holds "old".
func createTestVolume(t *testing.T) *volume {
	directory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(filepath.Join(directory, "synced"), []byte("old"), 0o600)))
	v, err := createVolume(t.Context(), directory)
	if errors.Is(err, ErrNoVolumes) {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, v.remove()) })
	return v
}

func TestVolumeDropsOnlyUnsyncedWrites(t *testing.T) {
	v := createTestVolume(t)
	// Any process on the machine may sync all file systems, so one trial can keep both writes.
	for trialCount := 1; ; trialCount++ {
		arguments := v.wrapCommand(v.directory, []string{"sh", "-c", "printf + >>synced && sync synced && printf new >unsynced"})
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(v.getRootPath(), "unsynced")), exec.Command(arguments[0], arguments[1:]...).Run()))
		require.NoError(t, v.dropUnsyncedWrites(t.Context()))
		synced, err := os.ReadFile(filepath.Join(v.getRootPath(), "synced"))
		require.NoError(t, err)
		require.Len(t, synced, len("old")+trialCount)
		if unsynced, _ := os.ReadFile(filepath.Join(v.getRootPath(), "unsynced")); len(unsynced) == 0 {
			break
		}
		require.Less(t, trialCount, 10, "every unsynced write survived")
	}
	mounts, err := os.ReadFile("/proc/self/mounts")
	require.NoError(t, err)
	require.NotContains(t, string(mounts), v.directory)
}

func TestFullVolumeRefusesWritesAndTakesNoSpace(t *testing.T) {
	v := createTestVolume(t)
	writeFile := func() error { return os.WriteFile(filepath.Join(v.getRootPath(), "new"), make([]byte, 1<<16), 0o600) }
	require.NoError(t, v.fill())
	require.ErrorIs(t, writeFile(), unix.ENOSPC)
	require.NoError(t, v.callOnRoot(unix.Syncfs))
	image, err := os.Stat(v.getImagePath())
	require.NoError(t, err)
	require.Less(t, image.Sys().(*syscall.Stat_t).Blocks*512, int64(volumeFreeBytes/100))

	require.NoError(t, v.removeFiller())
	require.NoError(t, writeFile())
}

func TestDataIsMovedBackAfterAnInterruptedPowerLoss(t *testing.T) {
	v := createTestVolume(t)
	require.NoError(t, errors.Join(os.WriteFile(filepath.Join(v.getRootPath(), "synced"), []byte("new"), 0o600), v.callOnRoot(unix.Syncfs)))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, v.dropUnsyncedWrites(ctx))

	require.NoError(t, v.moveDataBack(t.Context()))
	actual, err := os.ReadFile(filepath.Join(v.directory, "synced"))
	require.NoError(t, err)
	require.Equal(t, "new", string(actual))
	entries, err := os.ReadDir(filepath.Dir(v.directory))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
