package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestFollowerSeesOutputDuringARunAndOutlastsItsGateway(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	cluster.deployPython(t, "slow", "import time\ndef handler(event, context):\n    print('started\\nwaiting')\n    time.sleep(25)")
	require.ErrorContains(t, cluster.client.FollowLogs(newContext(t), "unknown", nil), "does not exist")
	ctx, lines := newContext(t), make(chan api.LogLine, 100)
	go cluster.client.FollowLogs(ctx, "slow", func(line api.LogLine) error { lines <- line; return nil }) //nolint:errcheck // It ends with ctx.
	receive := func() (line api.LogLine) {
		select {
		case line = <-lines:
		case <-ctx.Done():
			require.NoError(t, context.Cause(ctx))
		}
		return line
	}
	expectOutput := func(id string) {
		_, err := cluster.client.Enqueue(ctx, client.Request{Function: "slow", ID: id, Event: []byte("{}")})
		require.NoError(t, err)
		for _, expected := range []string{"started", "waiting"} {
			line := receive()
			for ; line.IsNotice; line = receive() {
			}
			require.Equal(t, []string{id, "host-0", expected}, []string{line.ID, line.Host, line.Text})
		}
		require.NoError(t, cluster.client.Cancel(ctx, "slow", id), "the run was still going on")
	}
	require.Equal(t, "following slow", receive().Text)
	expectOutput("first")

	require.NoError(t, cluster.Kill(t.Context(), "gateway-0"))
	require.NoError(t, cluster.Kill(t.Context(), "gateway-1"))
	require.NoError(t, cluster.Restart(ctx, "gateway-1"))
	for line := receive(); line.Host != ""; line = receive() {
	}
	expectOutput("second")
}
