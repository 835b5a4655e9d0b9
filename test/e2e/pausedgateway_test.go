package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// The request waits for its result, so the time of the response says nothing about the decision.
func TestProbeMeasuresTheWaitForAPausedGateway(t *testing.T) {
	const pause = 500 * time.Millisecond
	c := startCluster(t, localcluster.Options{Hosts: 1})
	c.deployPython(t, "echo", echoSource)
	gateway, err := c.GetNode("gateway-0")
	require.NoError(t, err)
	config := c.ClientConfig()
	pool, err := probe.Open(t.Context(), []string{gateway.URL}, config.Token, 1)
	require.NoError(t, err)
	defer pool.Close()
	submit := func(ctx context.Context, id string) probe.Response {
		return pool.Submit(ctx, 0, probe.Request{Function: "echo", ID: id, Event: []byte("{}"), Wait: 10 * time.Second})
	}
	for index := range 20 {
		submit(t.Context(), fmt.Sprint("before-", index))
	}

	// A 503 is timed at the client, and would prove nothing.
	for ctx, index := newContext(t), 0; ; index++ {
		require.NoError(t, c.Pause(ctx, gateway.Name))
		resumed := make(chan error, 1)
		response := submit(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) {
			time.AfterFunc(pause, func() { resumed <- c.Resume(ctx, gateway.Name) })
		}}), fmt.Sprint("paused-", index))
		require.NotZero(t, response.Status, "%s", response.Body)
		require.NoError(t, <-resumed)
		if response.Status == http.StatusOK {
			require.Greater(t, response.Decision-response.GatewayDecision, pause/2)
			return
		}
	}
}
