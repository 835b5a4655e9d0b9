package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestGatewayAndSchedulerDrainWhileAStoreIsDown(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Gateways: 2, Schedulers: 2})
	require.NoError(t, c.Kill(t.Context(), "store-2"))
	c.waitForStatus(t, hasProblem("store-2"))
	for _, name := range []string{"gateway-1", "scheduler-1"} {
		runCommand(t, c.newCommand(t, "drain", name, "--timeout", waitTimeout.String()))
	}
}

// The node has lost the store role before the second command starts.
func TestRepeatedDrainOfAFormerStoreWaitsForReplication(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 4, CombineRoles: true})
	runCommand(t, c.newCommand(t, "drain", "core-3", "--timeout", waitTimeout.String()))
	require.NoError(t, c.Kill(t.Context(), "core-2"))
	c.waitForStatus(t, hasProblem("core-2"))
	output, err := c.newCommand(t, "drain", "core-3", "--timeout", "5s").CombinedOutput()
	require.Error(t, err, string(output))
	require.Contains(t, string(output), "has not finished after --timeout")
}
