package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// statusTransport answers every request with one status.
type statusTransport api.Status

func (s statusTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	s.State, s.ShardCount = api.StateDegraded, 1
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	err := json.NewEncoder(recorder).Encode(s)
	response := recorder.Result()
	response.Request = request
	return response, err
}

func TestDrainReturnsExactlyWhenTheNodeCanBeStopped(t *testing.T) {
	gateway, scheduler, host, store := []string{api.RoleGateway}, []string{api.RoleScheduler}, []string{api.RoleHost}, []string{api.RoleStore}
	liveStore, downStore := api.Node{Name: "store-0", Roles: store, SupportedVersion: 1}, api.Node{Name: "store-1", Roles: store, Down: true}
	problems := []string{"store-1: connection refused"}
	makeDegradedStatus := func(nodes ...api.Node) api.Status {
		return api.Status{Nodes: append(nodes, liveStore, downStore), Problems: problems}
	}
	idleGateway, idleScheduler := api.Node{Name: "node", Roles: gateway, Draining: true}, api.Node{Name: "node", Roles: scheduler, Draining: true}
	formerStore := api.Node{Name: "node", Roles: host, Draining: true, HasSession: true, SupportedVersion: 1}
	for name, test := range map[string]struct {
		status      api.Status
		isStoppable bool
	}{
		"unknown membership":     {api.Status{Nodes: []api.Node{liveStore}, IsMembershipUnknown: true}, false},
		"absent node":            {api.Status{Nodes: []api.Node{liveStore}}, true},
		"absent node, degraded":  {makeDegradedStatus(), false},
		"idle gateway":           {makeDegradedStatus(idleGateway), true},
		"busy gateway":           {makeDegradedStatus(api.Node{Name: "node", Roles: gateway, Draining: true, RemainingWork: "it serves 1 requests"}), false},
		"outdated membership":    {makeDegradedStatus(api.Node{Name: "node", Roles: gateway}), false},
		"idle scheduler":         {makeDegradedStatus(idleScheduler, api.Node{Name: "host-0", Roles: host, HasSession: true}), true},
		"scheduler handover":     {makeDegradedStatus(idleScheduler, api.Node{Name: "host-0", Roles: host}), false},
		"idle host":              {makeDegradedStatus(api.Node{Name: "node", Roles: host, Draining: true, HasSession: true}, api.Node{Name: "host-0", Roles: host}), true},
		"busy host":              {makeDegradedStatus(api.Node{Name: "node", Roles: host, Draining: true, HasSession: true, BusyCount: 1}), false},
		"host without a session": {makeDegradedStatus(api.Node{Name: "node", Roles: host, Draining: true}), false},
		"store":                  {api.Status{Nodes: []api.Node{{Name: "node", Roles: store, Draining: true}, liveStore}}, false},
		"former store":           {api.Status{Nodes: []api.Node{formerStore, liveStore}, Problems: []string{api.SpaceProblemPrefix}}, true},
		"former store, degraded": {makeDegradedStatus(formerStore), false},
		"no store has answered":  {api.Status{Nodes: []api.Node{idleGateway, downStore}, Problems: problems}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, err := client.New(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: statusTransport(test.status)}})
				require.NoError(t, err)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if err := waitDrained(ctx, c, "node"); test.isStoppable {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, context.DeadlineExceeded)
				}
			})
		})
	}
}
