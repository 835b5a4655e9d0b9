package launcher

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/cgroup"
)

// The hierarchy needs no controller, so this also runs where the memory controller is on cgroup v1.
func TestProcessIsCreatedInAUnifiedCgroup(t *testing.T) {
	mounts, err := procfs.GetMounts()
	require.NoError(t, err)
	self, err := procfs.Self()
	require.NoError(t, err)
	memberships, err := self.Cgroups()
	require.NoError(t, err)
	mountIndex := slices.IndexFunc(mounts, func(mount *procfs.MountInfo) bool { return mount.FSType == "cgroup2" })
	if mountIndex < 0 {
		t.Skip("no cgroup v2 hierarchy is mounted")
	}
	own := memberships[slices.IndexFunc(memberships, func(membership procfs.Cgroup) bool { return membership.HierarchyID == 0 })]
	directory, err := os.MkdirTemp(filepath.Join(mounts[mountIndex].MountPoint, own.Path), "burst-test-")
	require.NoError(t, err)
	defer os.Remove(directory)

	shared, err := NewShared()
	require.NoError(t, err)
	defer shared.Close()
	launcher, listener, err := Start(shared)
	require.NoError(t, err)
	defer listener.Close()
	defer launcher.Close()
	process, err := launcher.Spawn(shared.NextProcessID(), cgroup.Attachment{Path: filepath.Join(directory, "cgroup.procs"), IsUnified: true})
	require.NoError(t, err)
	defer process.Discard()
	require.NoError(t, process.Open())
	require.NoError(t, process.WaitPrepared())

	members, err := os.ReadFile(filepath.Join(directory, "cgroup.procs"))
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintln(process.PID), string(members))
	require.NoFileExists(t, fmt.Sprintf("/proc/%d/fd/%d", process.PID, fdCgroup))
}
