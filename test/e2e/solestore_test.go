package e2e

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// A gateway keeps such flags after a backup of several stores was restored onto one.
func TestGatewayThatListsSeveralStoresSaysWhyItUsesNoSoleStore(t *testing.T) {
	c := startCluster(t, localcluster.Options{Stores: 1, Gateways: 1, Schedulers: 1, Hosts: 1})
	gateway, err := c.GetNode("gateway-0")
	require.NoError(t, err)
	applyFaults(t, gateway.Name, c.Kill)
	arguments := slices.Clone(gateway.Command)
	arguments[slices.Index(arguments, "--stores")+1] += ",former=127.0.0.1:1"
	process := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	process.Env = append(os.Environ(), "BURST_TOKEN="+c.ClientConfig().Token)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })

	require.Eventually(t, func() bool {
		_, err := c.client.GetStatus(newContext(t))
		return err != nil && strings.Contains(err.Error(), "restart this node with only that store in --stores")
	}, waitTimeout, pollInterval)
}
