//go:build slow

package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestRestartsDoNotCompleteADrainThatLacksSpace(t *testing.T) {
	// That is above the reserve of the volume, so Raft goes on, and below what the copy of a chunk must leave.
	const freeBytes = 1400 << 20
	c := startCluster(t, localcluster.Options{Stores: 4, Hosts: 2, NodeFlags: []string{"--shards", "2"}})
	c.deployPython(t, "large", "STATE = bytes(range(251)) * 40000\n"+echoSource)
	c.waitFullyReplicated(t)
	applyFaults(t, "store-0", c.Stop, c.AttachVolume, c.FillVolume, c.Restart)
	defer applyFaults(t, "store-0", c.Kill, c.DetachVolume)
	node, err := c.GetNode("store-0")
	require.NoError(t, err)
	fillerPath := fmt.Sprintf("/proc/%d/root%s/filler", node.PID, c.DataDirectory("store-0"))
	filler, err := os.Stat(fillerPath)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(fillerPath, filler.Size()-freeBytes))
	c.waitFullyReplicated(t)

	require.NoError(t, c.client.SetDraining(newContext(t), "store-3", true))
	lacksRoom := func(status api.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "has no room for new chunks") })
	}
	c.waitForStatus(t, lacksRoom)
	for _, store := range c.NodeNames(api.RoleStore) {
		applyFaults(t, store, c.Kill, c.Restart)
		require.NoError(t, c.client.SetDraining(newContext(t), "store-3", true))
		for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); {
			status, err := c.client.GetStatus(newContext(t))
			require.False(t, err == nil && status.FullyReplicated, "after the restart of %s", store)
		}
	}
	applyFaults(t, "store-0", c.FreeVolume)
	c.waitFullyReplicated(t)
}
