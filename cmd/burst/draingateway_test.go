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
	stopped := api.Status{AbsentNodes: []api.Node{{Name: "node", Roles: roles, Draining: true, Down: true}}}
	absent := api.Status{AbsentNodes: []api.Node{{Name: "node", Roles: roles, Draining: true, Down: true, RemainingWork: "it may still hold requests"}}}
	for name, statuses := range map[string][]api.Status{
		"it returns":                      {busy, silent, absent, busy, idle},
		"it is forgotten":                 {busy, silent, absent, {}},
		"it finishes and stops":           {busy, stopped},
		"it was down before":              {stopped},
		"it went down before this repeat": {absent, absent, idle},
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
	require.Contains(t, describeDrainedNode("node", stopped.AbsentNodes[0], false), "open requests are unknown")
	require.Contains(t, describeDrainedNode("node", stopped.AbsentNodes[0], true), "can be stopped")
}
