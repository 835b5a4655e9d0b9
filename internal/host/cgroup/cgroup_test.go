package cgroup

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const allocate100MB = `printf -v text '%*s' 100000000 ''`

func openPool(t *testing.T) *Pool {
	require.NoError(t, Check())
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
	return exec.Command("bash", "-c", `echo 0 > "$0"; `+script, group.GetAttachment().Path).Run()
}

func TestMemoryLimitKillsAndReuseForgetsIt(t *testing.T) {
	pool := openPool(t)
	group, err := pool.Acquire()
	require.NoError(t, err)
	require.NoError(t, group.SetMemoryLimit(16<<20))
	err = runInGroup(group, allocate100MB)
	require.ErrorContains(t, err, "killed")
	assert.Equal(t, OwnLimit, group.TakeOOMCause())
	assert.Equal(t, NoOOMKill, group.TakeOOMCause())
	require.ErrorContains(t, runInGroup(group, allocate100MB), "killed")
	group.Release()

	reused, err := pool.Acquire()
	require.NoError(t, err)
	require.NoError(t, reused.SetMemoryLimit(0))
	assert.Same(t, group, reused)
	err = runInGroup(reused, allocate100MB)
	assert.NoError(t, err)
	assert.Equal(t, NoOOMKill, reused.TakeOOMCause())
}

func TestMemoryLimitOfAParentIsNotTheGroups(t *testing.T) {
	pool := openPool(t)
	require.NoError(t, writeValue(pool.subtree.directory, pool.version.memoryLimitFile, strconv.Itoa(16<<20)))
	group, err := pool.Acquire()
	require.NoError(t, err)
	require.NoError(t, group.SetMemoryLimit(1<<30))
	require.ErrorContains(t, runInGroup(group, allocate100MB), "killed")
	assert.Equal(t, OuterLimit, group.TakeOOMCause())
}

func TestReclaimedPageCacheDoesNotMakeAParentsKillTheGroups(t *testing.T) {
	pool := openPool(t)
	group, err := pool.Acquire()
	require.NoError(t, err)
	require.NoError(t, group.SetMemoryLimit(32<<20))
	// The holes of a sparse file become clean pages, which reclaim can always drop.
	path := filepath.Join(t.TempDir(), "sparse")
	require.NoError(t, runInGroup(group, "truncate -s 64M "+path+"; cat "+path+" > /dev/null"))
	require.NoError(t, os.Remove(path))
	require.NoError(t, writeValue(pool.subtree.directory, pool.version.memoryLimitFile, strconv.Itoa(16<<20)))
	require.ErrorContains(t, runInGroup(group, allocate100MB), "killed")
	assert.Equal(t, OuterLimit, group.TakeOOMCause())

	require.NoError(t, writeValue(pool.subtree.directory, pool.version.memoryLimitFile, pool.version.unlimitedMemory))
	require.ErrorContains(t, runInGroup(group, allocate100MB), "killed")
	assert.Equal(t, OwnLimit, group.TakeOOMCause())
}

func TestHeadroomEndsAtTheLowerOfMemoryHighAndMemoryMax(t *testing.T) {
	for _, test := range []struct {
		high, limit   string
		expectedBytes int64
	}{{"max", "1000", 900}, {"500", "1000", 400}, {"500", "max", 400}, {"2000", "1000", 900}} {
		directory := t.TempDir()
		for name, content := range map[string]string{"memory.high": test.high, "memory.max": test.limit, "memory.current": "100"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
		}
		assert.Equal(t, test.expectedBytes, Headroom{version2, []string{directory}}.GetAvailableBytes(), "%+v", test)
	}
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

	assert.Contains(t, ListPoolParents(os.Getpid()), parent)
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

func TestPrepareUnifiedParent(t *testing.T) {
	root, self := t.TempDir(), strconv.Itoa(os.Getpid())+"\n"
	for directory, files := range map[string]struct{ controllers, subtreeControl, processes string }{
		"slice":                     {"cpu memory", "cpu memory", ""},
		"slice/shared":              {"cpu memory", "", "1\n" + self},
		"slice/service":             {"cpu memory", "", self},
		"slice/started":             {"cpu memory", "memory", ""},
		"slice/started/" + hostLeaf: {"memory", "", self},
		"container":                 {"cpu memory", "", "1\n" + self},
		"racing":                    {"cpu memory", "", "1\n"},
		"racing/" + hostLeaf:        {"", "", self},
		"plain":                     {"cpu", "cpu", self},
	} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, directory), 0o755))
		for name, content := range map[string]string{
			"cgroup.controllers": files.controllers, "cgroup.subtree_control": files.subtreeControl, "cgroup.procs": files.processes,
		} {
			require.NoError(t, os.WriteFile(filepath.Join(root, directory, name), []byte(content), 0o644))
		}
	}
	for own, expected := range map[string]string{
		"slice/shared": "slice/shared", "slice/service": "slice/service", "slice/started/" + hostLeaf: "slice/started",
		"container": "container", "racing/" + hostLeaf: "racing",
	} {
		parent, err := prepareUnifiedParent(filepath.Join(root, own))
		require.NoError(t, err, own)
		assert.Equal(t, filepath.Join(root, expected), parent)
		assert.Contains(t, strings.Join(readFields(parent, "cgroup.subtree_control"), " "), "memory", own)
	}
	_, err := prepareUnifiedParent(filepath.Join(root, "plain"))
	assert.ErrorContains(t, err, "Delegate=yes")
}
