package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestDeadStoreIsDownWhileAnotherStoreHasItsAddress(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Gateways: 1, Schedulers: 1})
	dead, err := c.GetNode("store-2")
	require.NoError(t, err)
	require.NoError(t, c.Kill(t.Context(), dead.Name))
	successor := c.newCommand(t, slices.Concat(dead.Command[1:], []string{"--name", "store-3", "--data-dir", t.TempDir()})...)
	successor.Stderr = t.Output()
	require.NoError(t, successor.Start())
	defer func() { _, _ = successor.Process.Kill(), successor.Wait() }()

	status := c.waitForStatus(t, func(status api.Status) bool {
		return strings.Contains(strings.Join(status.Problems, "\n"), "is store-3, expected store-2")
	})
	require.True(t, slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Name == dead.Name && node.Down }))
}
