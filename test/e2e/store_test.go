package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// uniqueResultSource returns another value in every run, so an equal result proves that it was saved.
const uniqueResultSource = `
import os

def handler(event, context):
    return os.urandom(16).hex()
`

func getFlagValue(command []string, name string) string {
	return command[slices.Index(command, name)+1]
}

func TestRestoredBackupServesResultsAndFunctions(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	version := c.deployPython(t, "unique", uniqueResultSource)
	expected := c.invoke(t, "unique", "before-backup", "{}")
	path := filepath.Join(t.TempDir(), "cluster.backup")
	runCommand(t, c.newCommand(t, "backup", path))

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	truncatedPath := path + ".truncated"
	require.NoError(t, os.WriteFile(truncatedPath, content[:len(content)-1], 0o600))
	description, err := c.Describe()
	require.NoError(t, err)
	require.NoError(t, c.Down())
	for _, node := range description.Nodes {
		require.NoError(t, c.Wipe(t.Context(), node.Name))
		if !node.HasRole(api.RoleStore) {
			continue
		}
		newRestoreCommand := func(path string) *exec.Cmd {
			return c.newCommand(t, "restore", path, "--name", node.Name, "--data-dir", c.DataDirectory(node.Name), "--stores", getFlagValue(node.Command, "--stores"))
		}
		output, _ := newRestoreCommand(truncatedPath).CombinedOutput()
		require.Contains(t, string(output), "ends before its last frame")
		runCommand(t, newRestoreCommand(path))
		output, _ = newRestoreCommand(path).CombinedOutput()
		require.Contains(t, string(output), "already holds a store")
	}
	_, err = localcluster.Up(newContext(t), localcluster.Options{Directory: c.Directory(), Binary: binaryPath})
	require.NoError(t, err)

	require.Equal(t, expected.Body, c.invoke(t, "unique", "before-backup", "{}").Body)
	require.Equal(t, version.Version, c.invoke(t, "unique", "after-restore", "{}").Version)
}

// startExtraStore starts a store outside the cluster's description, with the flags of store-0.
func (c *testCluster) startExtraStore(t *testing.T, name string) {
	template, err := c.GetNode("store-0")
	require.NoError(t, err)
	host, _, err := net.SplitHostPort(template.HTTPAddress)
	require.NoError(t, err)
	// The cluster has its own loopback address, and its ports start above these.
	address, httpAddress := net.JoinHostPort(host, "16998"), net.JoinHostPort(host, "16999")
	arguments := slices.Concat(template.Command[1:], []string{"--name", name, "--listen", address, "--http-listen", httpAddress, "--data-dir", t.TempDir()})
	command := c.newCommand(t, arguments...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
}

func TestStoreJoinsAndAnotherDrainsUnderTraffic(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	c.deployPython(t, "unique", uniqueResultSource)
	trafficContext, stopTraffic := context.WithCancel(t.Context())
	var traffic sync.WaitGroup
	defer traffic.Wait()
	defer stopTraffic()
	results := map[string][]byte{}
	traffic.Go(func() {
		for len(results) == 0 || trafficContext.Err() == nil {
			id := fmt.Sprint("id-", len(results))
			invocation, err := c.client.Invoke(newContext(t), client.Request{Function: "unique", ID: id, Event: []byte("{}")})
			if !assert.NoError(t, err) {
				return
			}
			results[id] = invocation.Body
		}
	})

	output, _ := c.newCommand(t, "drain", "store-0").CombinedOutput()
	require.Contains(t, string(output), "start another store first")
	c.startExtraStore(t, "store-3")
	c.waitForStatus(t, func(status api.Status) bool {
		return status.FullyReplicated && slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Name == "store-3" })
	})
	runCommand(t, c.newCommand(t, "drain", "store-0"))
	require.NoError(t, c.Kill(t.Context(), "store-0"))
	c.waitFullyReplicated(t)
	require.NoError(t, c.Kill(t.Context(), "store-1"))
	stopTraffic()
	traffic.Wait()

	for id, expected := range results {
		require.Equal(t, expected, c.invoke(t, "unique", id, "{}").Body)
	}
}

func TestStoreRestartsWhileAnotherIsLost(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	c.deployPython(t, "unique", uniqueResultSource)
	expected := c.invoke(t, "unique", "saved", "{}").Body
	c.waitFullyReplicated(t)
	require.NoError(t, c.Kill(t.Context(), "store-2"))
	c.invoke(t, "unique", "", "{}")

	require.NoError(t, c.Stop(t.Context(), "store-1"))
	require.NoError(t, c.Restart(t.Context(), "store-1"))
	c.invoke(t, "unique", "", "{}") // Its commits need store-1, which has only one peer.

	// The two fail together, so neither can be demoted.
	require.NoError(t, c.Restart(t.Context(), "store-2"))
	c.waitFullyReplicated(t)
	require.NoError(t, c.Kill(t.Context(), "store-1"))
	require.NoError(t, c.Kill(t.Context(), "store-2"))
	require.NoError(t, c.Restart(t.Context(), "store-1"))
	const remedy = "store-1 has restarted and waits for store-2 in 14 groups. Start store-2; if its disk is lost, start it with an empty data directory"
	c.waitForStatus(t, func(status api.Status) bool { return strings.Contains(strings.Join(status.Problems, "\n"), remedy) })
	output, err := c.newCommand(t, "drain", "store-2", "--timeout", "10s").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), remedy)

	require.NoError(t, c.Wipe(t.Context(), "store-2"))
	require.NoError(t, c.Restart(t.Context(), "store-2"))
	c.waitFullyReplicated(t)
	require.Equal(t, expected, c.invoke(t, "unique", "saved", "{}").Body)
}

func TestLostStoreOfFiveDrainsAlthoughAnotherHasCrashed(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2, Stores: 5})
	c.deployPython(t, "unique", uniqueResultSource)
	results := map[string][]byte{}
	for index := range 40 {
		id := fmt.Sprint("id-", index)
		results[id] = c.invoke(t, "unique", id, "{}").Body
	}
	c.waitFullyReplicated(t)
	require.NoError(t, c.Kill(t.Context(), "store-0"))
	require.NoError(t, c.Kill(t.Context(), "store-1"))
	require.NoError(t, c.Restart(t.Context(), "store-1"))
	c.waitForStatus(t, func(status api.Status) bool {
		return strings.Contains(strings.Join(status.Problems, "\n"), "run `burst drain store-0`")
	})
	runCommand(t, c.newCommand(t, "drain", "store-0", "--timeout", waitTimeout.String()))
	for id, expected := range results {
		require.Equal(t, expected, c.invoke(t, "unique", id, "{}").Body)
	}
}
