package e2e

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// A limit that follows samples of the available memory kills runs and builds while memory is free or reclaimable.
func TestSandboxesOfAHostHaveNoCommonMemoryLimit(t *testing.T) {
	host, err := startCluster(t, localcluster.Options{Hosts: 1}).GetNode("host-0")
	require.NoError(t, err)
	process, err := procfs.NewProc(host.PID)
	require.NoError(t, err)
	openPaths, err := process.FileDescriptorTargets()
	require.NoError(t, err)
	memoryFields, err := procfile.ReadFields("/proc/meminfo")
	require.NoError(t, err)
	totalKiB, err := strconv.ParseInt(strings.Fields(memoryFields.GetText("MemTotal"))[0], 10, 64)
	require.NoError(t, err)

	isPool := func(directory string) bool { return strings.HasPrefix(filepath.Base(directory), "burst-pool-") }
	isLimited := func(directory string) bool {
		return isPool(directory) && slices.ContainsFunc([]string{"memory.max", "memory.limit_in_bytes"}, func(name string) bool {
			content, _ := procfile.Read(filepath.Join(directory, name))
			limitBytes, err := strconv.ParseInt(strings.TrimSpace(content), 10, 64)
			return err == nil && limitBytes < totalKiB<<10
		})
	}
	require.True(t, slices.ContainsFunc(openPaths, isPool))
	require.False(t, slices.ContainsFunc(openPaths, isLimited))
}
