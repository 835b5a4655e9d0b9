package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// assignZones edits cluster.json as an operator edits each node's flags, and restarts the nodes one by one. Consecutive stores share
// a zone.
func assignZones(t *testing.T, c *testCluster) {
	description, err := c.Describe()
	require.NoError(t, err)
	storeCount := len(c.NodeNames(api.RoleStore))
	for index := range description.Nodes {
		node := &description.Nodes[index]
		if node.Zone = fmt.Sprint("zone-", 1+index%3); index < storeCount {
			node.Zone = fmt.Sprint("zone-", 1+3*index/storeCount)
		}
		node.Command = append(node.Command, "--zone", node.Zone)
	}
	content, err := json.Marshal(description)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory(), "cluster.json"), content, 0o600))
	for _, node := range description.Nodes {
		require.NoError(t, c.Restart(t.Context(), node.Name))
		c.waitFullyReplicated(t)
	}
}

func TestClusterThatGetsZonesSurvivesTheLossOfOneWithItsDisks(t *testing.T) {
	c := startCluster(t, localcluster.Options{Stores: 6, CombineRoles: true, Hosts: 3})
	c.deployPython(t, "draw", "import uuid\ndef handler(event, context):\n    return str(uuid.uuid4())\n")
	expected := map[string]string{}
	for index := range 40 {
		id := fmt.Sprint("before-", index)
		expected[id] = string(c.invoke(t, "draw", id, "{}").Body)
	}
	require.False(t, c.waitForStatus(t, func(status api.Status) bool { return status.FullyReplicated }).ZoneTolerant)
	assignZones(t, c)
	isTolerant := func(status api.Status) bool { return status.ZoneTolerant }
	require.Len(t, c.waitForStatus(t, isTolerant).Zones, 3)

	applyToZone := func(action string) {
		runCommand(t, c.newCommand(t, "cluster", action, "--dir", c.Directory(), "--zone", "zone-1"))
	}
	applyToZone("kill")
	applyToZone("wipe")
	require.NoError(t, c.DropCaches(t.Context())) // Every start must read the origin.
	for id, body := range expected {
		require.Equal(t, body, string(c.invoke(t, "draw", id, "{}").Body))
		require.Empty(t, c.invoke(t, "draw", "after-"+id, "{}").FunctionError)
	}
	c.waitForStatus(t, func(status api.Status) bool { return !status.ZoneTolerant && status.UnavailableShardCount == 0 })
	applyToZone("restart")
	c.waitForStatus(t, isTolerant)

	output, err := c.newCommand(t, "cluster", "kill", "--dir", c.Directory(), "--zone", "zone-4").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), `no zone "zone-4", only zone-1, zone-2, zone-3`)
}
