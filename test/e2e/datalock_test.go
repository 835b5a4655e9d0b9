package e2e

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/store/replication"
)

const lockedDirectoryMessage = "another `burst node` or `burst restore` is using "

func (c *testCluster) requireLockRefusal(t *testing.T, arguments ...string) {
	command := exec.CommandContext(newContext(t), binaryPath, arguments...) // A node that starts runs until the timeout.
	command.Env = c.newCommand(t).Env
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), lockedDirectoryMessage)
	require.NotContains(t, string(output), "msg=started")
}

func TestDataDirectoryHasOneUserAtATime(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	c.deployPython(t, "echo", echoSource)
	backupPath, store := filepath.Join(t.TempDir(), "cluster.backup"), c.ListNodes()[0]
	runCommand(t, c.newCommand(t, "backup", backupPath))
	storeFlags := store.Command[2:]
	c.requireLockRefusal(t, slices.Concat([]string{"restore", backupPath}, storeFlags)...)
	c.requireLockRefusal(t, slices.Concat(c.ListNodes()[1].Command[1:], []string{"--name", "host-1", "--listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0"})...)

	require.NoError(t, c.Down())
	require.NoError(t, c.Wipe(t.Context(), store.Name))
	content, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	restore := c.newCommand(t, slices.Concat([]string{"restore", "/dev/stdin"}, storeFlags)...)
	restore.Stdout, restore.Stderr = io.Discard, t.Output()
	input, err := restore.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, restore.Start())
	_, err = input.Write(content[:len(content)-1])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return replication.HasDatabase(c.DataDirectory(store.Name)) }, waitTimeout, pollInterval)
	c.requireLockRefusal(t, store.Command[1:]...)
	_, err = input.Write(content[len(content)-1:])
	require.NoError(t, err)
	require.NoError(t, input.Close())
	require.NoError(t, restore.Wait())

	_, err = localcluster.Up(newContext(t), localcluster.Options{Directory: c.Directory(), Binary: binaryPath})
	require.NoError(t, err)
	c.invoke(t, "echo", "", "{}")
}

func TestClusterUpKeepsDataThatHasNoDescription(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	dataPath := filepath.Join(directory, "store-1", "data", "raft")
	require.NoError(t, os.MkdirAll(dataPath, 0o700))
	_, err := localcluster.Up(newContext(t), localcluster.Options{Directory: directory, Binary: binaryPath, NodeFlags: []string{"--unknown-flag"}})
	require.ErrorContains(t, err, "exists but cluster.json does not")
	require.DirExists(t, dataPath)
}
