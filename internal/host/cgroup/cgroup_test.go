package cgroup

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func openPool(t *testing.T) *Pool {
	pool, err := NewPool()
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, pool.Close())
		assert.NoDirExists(t, pool.subtree.directory)
	})
	return pool
}

// runInGroup runs a bash script whose shell has joined group.
func runInGroup(group *Group, script string) error {
	return exec.Command("bash", "-c", `echo 0 > "$0"; `+script, group.AttachPath()).Run()
}

func TestMemoryLimitKillsAndReuseForgetsIt(t *testing.T) {
	const allocate100MB = `printf -v text '%*s' 100000000 ''`
	pool := openPool(t)
	group, err := pool.Acquire(Limits{MemoryBytes: 16 << 20})
	require.NoError(t, err)
	err = runInGroup(group, allocate100MB)
	require.ErrorContains(t, err, "killed")
	assert.True(t, group.WasOOMKilled())
	group.Release()

	reused, err := pool.Acquire(Limits{})
	require.NoError(t, err)
	assert.Same(t, group, reused)
	err = runInGroup(reused, allocate100MB)
	assert.NoError(t, err)
	assert.False(t, reused.WasOOMKilled())
}

func TestOnlyUnlockedSubtreesAreStale(t *testing.T) {
	parent := t.TempDir()
	live, err := createSubtree(parent)
	require.NoError(t, err)
	dead, err := createSubtree(parent)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(dead.directory, "1"), 0o755))
	require.NoError(t, dead.lock.Close())
	foreign := filepath.Join(parent, "system.slice")
	require.NoError(t, os.Mkdir(foreign, 0o755))

	assert.Equal(t, parent, FindPoolParent(os.Getpid()))
	require.NoError(t, RemoveStalePools(parent))
	assert.NoDirExists(t, dead.directory)
	assert.DirExists(t, foreign)
	assert.NoError(t, live.remove())
}

func TestFindOwnCgroup(t *testing.T) {
	mounts := []*procfs.MountInfo{
		{FSType: "cgroup", Root: "/container", MountPoint: "/v1/memory", SuperOptions: map[string]string{"memory": ""}},
		{FSType: "cgroup2", Root: "/", MountPoint: "/v2"},
	}
	memberships := []procfs.Cgroup{{HierarchyID: 4, Controllers: []string{"memory"}, Path: "/container/job"}, {Path: "/a.service"}}
	assert.Equal(t, "/v1/memory/job", findOwnCgroup(mounts, memberships, "memory"))
	assert.Equal(t, "/v2/a.service", findOwnCgroup(mounts, memberships, ""))
	assert.Empty(t, findOwnCgroup(mounts, memberships, "pids"))
}

func TestFindUnifiedParent(t *testing.T) {
	root := t.TempDir()
	for name, content := range map[string]string{
		"slice/cgroup.subtree_control":                "cpu memory pids\n",
		"slice/session/cgroup.subtree_control":        "",
		"slice/session/cgroup.procs":                  "1\n" + strconv.Itoa(os.Getpid()) + "\n",
		"slice/service/cgroup.subtree_control":        "",
		"slice/service/cgroup.procs":                  strconv.Itoa(os.Getpid()) + "\n",
		"slice/service/" + hostLeaf + "/cgroup.procs": "",
		"plain/cgroup.subtree_control":                "cpu\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o644))
	}
	for own, expected := range map[string]string{"slice/session": "slice", "slice/service": "slice/service"} {
		parent, err := findUnifiedParent(filepath.Join(root, own))
		require.NoError(t, err)
		assert.Equal(t, filepath.Join(root, expected), parent)
	}
	_, err := findUnifiedParent(filepath.Join(root, "plain"))
	assert.ErrorContains(t, err, "Delegate=yes")
}
