package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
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
	liveStore, downStore := api.Node{Name: "store-0", Roles: store, IsInStoreDirectory: true}, api.Node{Name: "store-1", Roles: store, Down: true}
	conditions := []api.Condition{{Code: api.ConditionNodeUnreachable, Node: "store-1", Text: "store-1: connection refused"}}
	makeDegradedStatus := func(nodes ...api.Node) api.Status {
		return api.Status{Nodes: append(nodes, liveStore, downStore), Conditions: conditions}
	}
	makeAbsentStatus := func(node api.Node) api.Status {
		status := makeDegradedStatus()
		node.Name, node.Down, node.Draining = "node", true, true
		status.AbsentNodes = []api.Node{node}
		return status
	}
	idleGateway, idleScheduler := api.Node{Name: "node", Roles: gateway, Draining: true}, api.Node{Name: "node", Roles: scheduler, Draining: true}
	formerStore := api.Node{Name: "node", Roles: host, Draining: true, HasSession: true, IsInStoreDirectory: true}
	for name, test := range map[string]struct {
		status      api.Status
		isStoppable bool
	}{
		"unknown membership":     {api.Status{Nodes: []api.Node{liveStore}, IsMembershipUnknown: true}, false},
		"absent node":            {api.Status{Nodes: []api.Node{liveStore}}, true},
		"absent node, degraded":  {makeDegradedStatus(), false},
		"stopped gateway":        {makeAbsentStatus(api.Node{Roles: gateway}), true},
		"stopped host":           {makeAbsentStatus(api.Node{Roles: host}), true},
		"stopped store":          {makeAbsentStatus(api.Node{Roles: store}), false},
		"stopped former store":   {makeAbsentStatus(api.Node{Roles: host, IsInStoreDirectory: true}), false},
		"idle gateway":           {makeDegradedStatus(idleGateway), true},
		"busy gateway":           {makeDegradedStatus(api.Node{Name: "node", Roles: gateway, Draining: true, RemainingWork: "it serves 1 requests"}), false},
		"outdated membership":    {makeDegradedStatus(api.Node{Name: "node", Roles: gateway}), false},
		"idle scheduler":         {makeDegradedStatus(idleScheduler, api.Node{Name: "host-0", Roles: host, HasSession: true}), true},
		"scheduler handover":     {makeDegradedStatus(idleScheduler, api.Node{Name: "host-0", Roles: host}), false},
		"idle host":              {makeDegradedStatus(api.Node{Name: "node", Roles: host, Draining: true, HasSession: true}, api.Node{Name: "host-0", Roles: host}), true},
		"busy host":              {makeDegradedStatus(api.Node{Name: "node", Roles: host, Draining: true, HasSession: true, BusyCount: 1}), false},
		"host without a session": {makeDegradedStatus(api.Node{Name: "node", Roles: host, Draining: true}), false},
		"store":                  {api.Status{Nodes: []api.Node{{Name: "node", Roles: store, Draining: true}, liveStore}}, false},
		"former store":           {api.Status{Nodes: []api.Node{formerStore, liveStore}, Conditions: []api.Condition{{Code: api.ConditionSpaceExhausted}}}, true},
		"former store, degraded": {makeDegradedStatus(formerStore), false},
		"no store has answered":  {api.Status{Nodes: []api.Node{idleGateway, downStore}, Conditions: conditions}, false},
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

// outageTransport answers with statusCode from start to end, or fails if that is zero. Its node is drained from end on, if
// a request for that has succeeded.
type outageTransport struct {
	start, end time.Time
	statusCode int
	isDraining bool
	// lastRequestAt is the time of the last request other than a poll.
	lastRequestAt time.Time
}

func (o *outageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodGet {
		o.lastRequestAt = time.Now()
	}
	node := api.Node{Name: "node", Draining: o.isDraining && time.Now().After(o.end)}
	response, err := statusTransport{Nodes: []api.Node{node}}.RoundTrip(request)
	response.Header.Set(api.HeaderChangeID, "1")
	if request.URL.Path == "/v1/changes" {
		body, _ := json.Marshal(api.Change{ID: 1})
		response.Body = io.NopCloser(bytes.NewReader(body))
	}
	switch {
	case time.Now().Before(o.start) || time.Now().After(o.end):
		o.isDraining = o.isDraining || strings.HasSuffix(request.URL.Path, "/draining")
	case o.statusCode == 0:
		return nil, syscall.ECONNREFUSED
	default:
		response.StatusCode, response.Body = o.statusCode, http.NoBody
	}
	return response, err
}

func TestDrainRepeatsItsPollsButNotItsRequest(t *testing.T) {
	for name, test := range map[string]struct {
		statusCode    int
		start, end    time.Duration
		expectedError string
	}{
		"503 for the request":    {http.StatusServiceUnavailable, 0, time.Minute, "Service Unavailable"},
		"503 during the wait":    {http.StatusServiceUnavailable, time.Second, time.Minute, ""},
		"gateway restarts":       {0, time.Second, time.Minute, ""},
		"wrong endpoint":         {0, 0, time.Minute, "connection refused"},
		"refused request":        {http.StatusConflict, 0, time.Minute, "Conflict"},
		"revoked token":          {http.StatusUnauthorized, time.Second, time.Minute, "Unauthorized"},
		"503 beyond the timeout": {http.StatusServiceUnavailable, time.Second, time.Hour, "deadline exceeded"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				transport := &outageTransport{start: time.Now().Add(test.start), end: time.Now().Add(test.end), statusCode: test.statusCode}
				c, err := client.New(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: transport}})
				require.NoError(t, err)
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				if err := drainNode(ctx, c, "node", false); test.expectedError == "" {
					require.NoError(t, err)
					require.True(t, transport.isDraining && time.Now().After(transport.end), "drainNode returned before the node was drained")
				} else {
					require.ErrorContains(t, err, test.expectedError)
				}
				require.Less(t, transport.lastRequestAt.Sub(transport.start), drainPollInterval, "the request was repeated")
			})
		})
	}
}

// drainQueryTransport records the query of the drain request, and refuses that request.
type drainQueryTransport struct {
	status api.Status
	query  string
}

func (d *drainQueryTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/changes" {
		return new(outageTransport).RoundTrip(request)
	}
	response, err := statusTransport(d.status).RoundTrip(request)
	if strings.HasSuffix(request.URL.Path, "/draining") {
		d.query, response.StatusCode, response.Body = request.URL.RawQuery, http.StatusConflict, http.NoBody
	}
	return response, err
}

func TestDrainKeepsTheDiskUnlessItsFirstStatusShowsTheStoreDown(t *testing.T) {
	downNodes := []api.Node{{Name: "node", Roles: []string{api.RoleStore}, Down: true}}
	for name, test := range map[string]struct {
		status        api.Status
		expectedQuery string
	}{
		"live store":     {api.Status{Nodes: []api.Node{{Name: "node", Roles: []string{api.RoleStore}}, {Name: "other", Down: true}}}, ""},
		"unlisted store": {api.Status{}, ""},
		"down store":     {api.Status{Nodes: downNodes}, "disk_lost=true"},
		"dead store":     {api.Status{AbsentNodes: downNodes}, "disk_lost=true"},
	} {
		t.Run(name, func(t *testing.T) {
			transport := &drainQueryTransport{status: test.status}
			c, err := client.New(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: transport}})
			require.NoError(t, err)
			require.ErrorContains(t, drainNode(t.Context(), c, "node", false), "Conflict")
			require.Equal(t, test.expectedQuery, transport.query)
		})
	}
}
