package e2e

import (
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// The starts outnumber the host's spare sandboxes, so the last ones need its launcher too.
func TestHostWhoseChildrenWereStoppedRunsEachInvocationOnce(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1})
	deployment := newPythonDeployment(t, "echo", "def handler(event, context): return event")
	deployment.NoReuse = true
	c.deploy(t, deployment)
	c.invoke(t, "echo", "", "0")

	host, err := c.GetNode("host-0")
	require.NoError(t, err)
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	stoppedCount := 0
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == host.PID && syscall.Kill(process.PID, syscall.SIGSTOP) == nil {
			stoppedCount++
		}
	}
	require.Greater(t, stoppedCount, 1)
	for index := range 20 {
		result := c.invoke(t, "echo", "", strconv.Itoa(index))
		require.Equal(t, strconv.Itoa(index), string(result.Body))
		require.EqualValues(t, 1, result.Attempt)
	}
}

// stopAllThreads sends SIGSTOP to a node's process, and waits until that has taken effect.
func (c *testCluster) stopAllThreads(t *testing.T, name string) {
	node, err := c.GetNode(name)
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGSTOP))
	require.Eventually(t, func() bool {
		threadIDs, err := procfile.ListNumbers(procfile.Path(node.PID, "task"))
		return err == nil && !slices.ContainsFunc(threadIDs, func(id int) bool { return procfile.ReadState(id) != "T" })
	}, waitTimeout, pollInterval)
}
