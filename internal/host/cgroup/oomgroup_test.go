package cgroup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupKillIsDisabledInTheHostsCgroupAndReportedAboveIt(t *testing.T) {
	node := t.TempDir()
	pod := filepath.Join(node, "pod")
	container := filepath.Join(pod, "container")
	require.NoError(t, os.MkdirAll(container, 0o755))
	require.Empty(t, disableGroupKill(container), "cgroup v1 has no such file")
	for directory, value := range map[string]string{node: "1\n", pod: "0\n", container: "1\n"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, oomGroup.file), []byte(value), 0o644))
	}
	require.Equal(t, []string{node}, disableGroupKill(container))
	require.Equal(t, []string{"0"}, readFields(container, oomGroup.file))
	require.Equal(t, []string{"1"}, readFields(node, oomGroup.file))
}
