package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestEventIsKeptAfterRetriesThatOutlastTheRetention(t *testing.T) {
	const retention = 10 * time.Second
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, NodeFlags: []string{"--result-retention", retention.String()}})
	cluster.deployPython(t, "mail", `def handler(event, context): raise ConnectionError()`)
	runCommand(t, cluster.newCommand(t, "update", "mail", "--async-retries", "1", "--async-retry-delay", retention.String()))
	header := http.Header{"X-Amz-Invocation-Type": {"Event"}, "X-Amz-Durable-Execution-Name": {"ticket-1"}}
	require.Eventually(t, func() bool {
		response, _ := cluster.sendRequest(t, http.MethodPost, "/2015-03-31/functions/mail/invocations", header, `"ticket"`)
		return response.StatusCode == http.StatusAccepted
	}, waitTimeout, pollInterval)
	require.Eventually(t, func() bool {
		invocation, err := cluster.client.Get(t.Context(), "mail", "ticket-1", time.Second)
		return err == nil && invocation.Completed
	}, waitTimeout, pollInterval)

	event, err := cluster.client.GetEvent(newContext(t), "mail", "ticket-1")
	require.NoError(t, err)
	require.Equal(t, `"ticket"`, string(event))
	_, err = cluster.client.Replay(newContext(t), "mail", "ticket-1")
	require.NoError(t, err)
}
