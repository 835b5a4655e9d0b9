package main

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

// minuteStatusTransport answers with each of statuses for a minute.
type minuteStatusTransport struct {
	startTime time.Time
	statuses  []api.Status
}

func (m minuteStatusTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return statusTransport(m.statuses[time.Since(m.startTime)/time.Minute]).RoundTrip(request)
}

func TestDrainWaitsForAGatewayThatGoesDownWithARequest(t *testing.T) {
	roles := []string{api.RoleGateway}
	makeLiveStatus := func(remainingWork string) api.Status {
		return api.Status{Nodes: []api.Node{{Name: "node", Roles: roles, Draining: true, RemainingWork: remainingWork}}}
	}
	busy, silent, idle := makeLiveStatus("it serves 1 requests"), makeLiveStatus("timeout"), makeLiveStatus("")
	silent.Nodes[0].IsWorkUnknown = true
	absent := api.Status{AbsentNodes: []api.Node{{Name: "node", Roles: roles, Draining: true, Down: true}}}
	paused := api.Status{AbsentNodes: []api.Node{{Name: "node", Roles: roles, Draining: true, Down: true, RemainingWork: "its port accepts connections"}}}
	for name, statuses := range map[string][]api.Status{
		"it returns":                {busy, silent, absent, busy, idle},
		"it is forgotten":           {busy, silent, absent, {}},
		"it has never answered":     {silent, absent},
		"it is paused":              {paused, paused, idle},
		"it is paused, then killed": {paused, paused, absent},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				transport := minuteStatusTransport{time.Now(), statuses}
				c, err := client.New(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: transport}})
				require.NoError(t, err)
				lastStatusDelay := time.Duration(len(statuses)-1) * time.Minute
				ctx, cancel := context.WithTimeout(t.Context(), lastStatusDelay+time.Minute/2)
				defer cancel()
				require.NoError(t, waitDrained(ctx, c, "node"))
				require.GreaterOrEqual(t, time.Since(transport.startTime), lastStatusDelay)
			})
		})
	}
	gateway := drainingGateway{name: "node"}
	require.Empty(t, gateway.observeStatus(absent))
	require.Contains(t, gateway.describeCompletion(), "open requests are unknown")
	gateway.observeStatus(idle)
	require.Empty(t, gateway.observeStatus(paused), "the gateway's own answer outweighs its open port")
}

func TestRepeatedDrainWaitsForAnUnreachableGateway(t *testing.T) {
	roles := []string{api.RoleGateway}
	busy := api.Status{Nodes: []api.Node{{Name: "node", Roles: roles, Draining: true, RemainingWork: "it serves 1 requests"}}}
	absent := api.Status{AbsentNodes: []api.Node{{Name: "node", Roles: roles, Draining: true, Down: true}}}
	var commandErrors [2]error
	synctest.Test(t, func(t *testing.T) {
		transport := minuteStatusTransport{time.Now(), []api.Status{busy, absent, absent}}
		c, err := client.New(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		for index := range commandErrors {
			ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second+drainPollInterval/2)
			commandErrors[index] = waitDrained(ctx, c, "node")
			cancel()
		}
	})
	require.ErrorIs(t, commandErrors[0], context.DeadlineExceeded)
	knownfailure.Expect(t, "A repeated drain does not wait for an unreachable gateway", func(t require.TestingT) {
		require.ErrorIs(t, commandErrors[1], context.DeadlineExceeded)
	})
}
