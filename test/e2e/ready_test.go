package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestReadyPassesOnceHostsHaveTheVersionAndNamesWhatIsMissing(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2, Slots: 4})
	cluster.deployPython(t, "echo", echoSource)
	lazy := newPythonDeployment(t, "lazy", echoSource)
	lazy.NoPreseed = true
	cluster.deploy(t, lazy)
	require.Contains(t, runCommand(t, cluster.newCommand(t, "ready", "echo", "--concurrency", "8", "--wait", "2m")), "8 sandboxes could start on 2 hosts")

	for _, each := range []struct{ function, concurrency, expected string }{
		{"echo", "9", "free slots and memory for 8 sandboxes"},
		{"lazy", "1", "not stored on host-0, host-1, with room for 8 sandboxes; it was deployed with --no-preseed"},
		{"echo", "0", "must be an integer from 1"},
		{"absent", "1", "absent"},
	} {
		output, err := cluster.newCommand(t, "ready", each.function, "--concurrency", each.concurrency).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), each.expected)
	}
}
