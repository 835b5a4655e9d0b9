package e2e

import (
	"cmp"
	"net"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestFollowerOfLogsDoesNotHoldANodeThatIsGatewayAndHost(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	c.deployPython(t, "echo", echoSource)
	template, err := c.GetNode("host-0")
	require.NoError(t, err)
	host, _, err := net.SplitHostPort(template.HTTPAddress)
	require.NoError(t, err)
	// The cluster has its own loopback address, and its ports start above these.
	address, httpAddress := net.JoinHostPort(host, "16998"), net.JoinHostPort(host, "16999")
	node := c.newCommand(t, slices.Concat(template.Command[1:],
		[]string{"--name", "combined", "--roles", api.RoleGateway, "--listen", address, "--http-listen", httpAddress, "--data-dir", t.TempDir()})...)
	node.Stderr = t.Output()
	require.NoError(t, node.Start())
	c.waitForStatus(t, func(status api.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Name == "combined" && len(node.Roles) == 2 })
	})

	follower, err := client.New(client.Config{Endpoints: []string{"http://" + httpAddress}, Token: c.ClientConfig().Token})
	require.NoError(t, err)
	ctx, lines := newContext(t), make(chan api.LogLine, 100)
	go follower.FollowLogs(ctx, "echo", func(line api.LogLine) error { lines <- line; return nil }) //nolint:errcheck // It ends with ctx.
	exited := make(chan error, 1)
	select {
	case <-lines:
		require.NoError(t, node.Process.Signal(syscall.SIGTERM))
		go func() { exited <- node.Wait() }()
	case <-ctx.Done():
	}
	select {
	case err = <-exited:
	case <-ctx.Done():
	}
	require.NoError(t, cmp.Or(ctx.Err(), err))
}
