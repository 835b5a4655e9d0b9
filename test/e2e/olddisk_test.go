package e2e

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// The first store has its disk and its flags from before the cluster grew, and the other stores are down. It cannot
// tell, but the gateways can.
func TestGatewaysDoNotUseAFirstStoreWithOldDiskAndFlags(t *testing.T) {
	c, ctx := startCluster(t, localcluster.Options{Hosts: 1, GrowFromOneStore: true}), newContext(t)
	c.deployPython(t, "padding", paddingSource)
	expected := c.invoke(t, "padding", "saved", `{"bytes": 16}`)
	stores, gateways := c.NodeNames(api.RoleStore), c.NodeNames(api.RoleGateway)
	for _, name := range append(stores, gateways[0]) {
		require.NoError(t, c.Kill(ctx, name))
	}
	require.NoError(t, c.Wipe(ctx, stores[0]))
	require.NoError(t, localcluster.CopyDirectory(ctx, c.UngrownDiskPath(), c.DataDirectory(stores[0])))
	first, err := c.GetNode(stores[0])
	require.NoError(t, err)
	arguments := slices.Clone(first.Command)
	listed := &arguments[slices.Index(arguments, "--stores")+1]
	*listed, _, _ = strings.Cut(*listed, ",")
	process := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	process.Env = append(os.Environ(), "BURST_TOKEN="+c.ClientConfig().Token)
	log, err := process.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), "leading group"); {
		require.True(t, lines.Scan(), "expected the store to lead")
	}
	require.NoError(t, c.Restart(ctx, gateways[0]))

	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(pollInterval) {
		readCtx, cancel := context.WithTimeout(ctx, time.Second)
		_, err := c.client.Get(readCtx, "padding", "saved", 0)
		cancel()
		if problem, ok := errors.AsType[*api.Problem](err); ok {
			require.Equal(t, http.StatusServiceUnavailable, problem.Status, problem.Detail)
		}
	}

	require.NoError(t, process.Process.Kill())
	_ = process.Wait()
	require.NoError(t, c.Wipe(ctx, stores[0]))
	for _, name := range stores {
		require.NoError(t, c.Restart(ctx, name))
	}
	require.Equal(t, expected.Body, c.invoke(t, "padding", "saved", `{"bytes": 16}`).Body)
}
