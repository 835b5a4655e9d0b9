package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// findExitReporter waits for a reporter of the host other than the one with previousPID.
func (c *testCluster) findExitReporter(t *testing.T, name string, previousPID int) (pid int, arguments []string) {
	host, err := c.GetNode(name)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		children, _ := exec.Command("sh", "-c", fmt.Sprintf("cat /proc/%d/task/*/children", host.PID)).Output() // A thread may exit meanwhile.
		return slices.ContainsFunc(strings.Fields(string(children)), func(child string) bool {
			commandLine, _ := os.ReadFile("/proc/" + child + "/cmdline")
			pid, _ = strconv.Atoi(child)
			arguments = strings.Split(strings.TrimRight(string(commandLine), "\x00"), "\x00")
			return pid != previousPID && slices.Contains(arguments, "report-exit")
		})
	}, waitTimeout, pollInterval)
	return pid, arguments
}

// waitForEndedEpoch returns the cause for which the catalog has ended a host's epoch.
func (c *testCluster) waitForEndedEpoch(t *testing.T, name string) (cause string) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, store := range c.NodeNames(api.RoleStore) {
			content, _ := os.ReadFile(c.LogPath(store))
			for line := range strings.Lines(string(content)) {
				if strings.Contains(line, `"ended epoch" member=`+name+" ") {
					_, cause, _ = strings.Cut(strings.TrimSpace(line), "cause=")
				}
			}
		}
		require.NotEmpty(collect, cause)
	}, waitTimeout, pollInterval)
	return cause
}

func TestOnlyAnExitReportOrTheLeaseEndsAHostsEpoch(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 3})

	firstPID, _ := c.findExitReporter(t, "host-0", 0)
	require.NoError(t, syscall.Kill(firstPID, syscall.SIGKILL))
	c.findExitReporter(t, "host-0", firstPID)
	applyFaults(t, "host-0", c.Kill)
	require.Equal(t, "process_gone", c.waitForEndedEpoch(t, "host-0"))

	// Without its reporter, the stores see only what a firewall can cause too.
	for name, expected := range map[string]string{"host-1": "lease_expired", "host-2": "process_gone"} {
		pid, arguments := c.findExitReporter(t, name, 0)
		c.stopAllThreads(t, name) // A running host would continue its reporter.
		require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
		applyFaults(t, name, c.Kill)
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		if name == "host-2" { // as ExecStopPost in the systemd unit
			runCommand(t, c.newCommand(t, append(arguments[1:], "--log-level", "debug")...))
		}
		require.Equal(t, expected, c.waitForEndedEpoch(t, name))
	}
}
