package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestRepeatedCancellationSparesLaterInvocationsAndKeepsItsAnswer(t *testing.T) {
	c, runs := startCluster(t, localcluster.Options{Hosts: 1, NodeFlags: []string{"--shards", "2"}}), startRunCounter(t)
	c.deploy(t, runs.newDeployment(t, "orders"))
	beginChange := func() http.Header {
		_, body := c.sendRequest(t, http.MethodPost, "/v1/changes", nil, "")
		return http.Header{api.HeaderChangeID: {fmt.Sprint(decodeJSON[api.Change](t, body).ID)}}
	}
	cancelQueue := func(header http.Header, includesRunning bool) int64 {
		response, body := c.sendRequest(t, http.MethodPost, "/v1/functions/orders/cancel", header.Clone(), fmt.Sprintf(`{"running": %t}`, includesRunning))
		require.Equal(t, http.StatusOK, response.StatusCode, body)
		return decodeJSON[api.CancelResult](t, body).CancelledCount
	}
	first := beginChange()
	require.Zero(t, cancelQueue(first, true))
	c.enqueue(t, "orders", "blocked", 0)
	runs.waitForCount(t, "blocked")
	require.Zero(t, cancelQueue(beginChange(), false))
	require.Zero(t, cancelQueue(first, true))
	response, body := c.sendRequest(t, http.MethodGet, "/v1/functions/orders/invocations/blocked", nil, "")
	require.Equal(t, http.StatusAccepted, response.StatusCode, body)

	require.NoError(t, c.client.DeleteFunction(newContext(t), "orders"))
	last := beginChange()
	require.EqualValues(t, 1, cancelQueue(last, true))
	require.EqualValues(t, 1, cancelQueue(last, true))
	require.Equal(t, api.ErrorCancelled, c.waitForInvocation(t, "orders", "blocked").FunctionError)
	runs.waitForCount(t, "ended/blocked")
}
