package localcluster

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeThatHasExitedNeverRunsAgain(t *testing.T) {
	for range 200 {
		command := exec.Command("true")
		require.NoError(t, command.Start())
		stat, err := readProcessStat(command.Process.Pid)
		require.NoError(t, err)
		node := Node{PID: command.Process.Pid, StartTime: stat.Starttime}
		require.NoError(t, waitForExit([]Node{node}))
		reaped := make(chan error, 1)
		go func() { reaped <- command.Wait() }()
		for len(reaped) == 0 {
			require.False(t, node.IsRunning())
		}
		require.NoError(t, <-reaped)
	}
}
