package e2e

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestPrewarmCountsOnlySandboxesWhoseHooksHaveFinished(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	database, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	for _, name := range []string{"up", "down"} {
		deployment := newPythonDeployment(t, name, `import os, socket
from snapshot_restore_py import register_after_restore
register_after_restore(socket.create_connection, os.environ["DATABASE"].split(":"))
def handler(event, context): pass`)
		deployment.Env, deployment.AllowEgress = map[string]string{"DATABASE": database.Addr().String()}, []string{database.Addr().String()}
		cluster.deploy(t, deployment)
	}
	countReady := func(name string) uint32 {
		result, err := cluster.client.Prewarm(newContext(t), name, api.PrewarmRequest{Concurrency: 4, HoldMs: 60_000})
		require.NoError(t, err)
		return result.Sandboxes
	}

	require.EqualValues(t, 4, countReady("up"))
	database.Close()
	require.Zero(t, countReady("down"))
}
