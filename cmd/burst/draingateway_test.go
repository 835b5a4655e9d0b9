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

// leaseEndTransport reports a busy gateway, which is absent from leaseEnd on.
type leaseEndTransport struct{ leaseEnd time.Time }

func (l leaseEndTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	node := api.Node{Name: "node", Roles: []string{api.RoleGateway}, Draining: true, Down: time.Now().After(l.leaseEnd)}
	if node.Down {
		return statusTransport{AbsentNodes: []api.Node{node}}.RoundTrip(request)
	}
	node.RemainingWork = "it serves 1 requests"
	return statusTransport{Nodes: []api.Node{node}}.RoundTrip(request)
}

func TestDrainWaitsForAGatewayThatGoesDownWithARequest(t *testing.T) {
	var drainErr error
	synctest.Test(t, func(t *testing.T) {
		transport := leaseEndTransport{time.Now().Add(10 * time.Second)}
		c, err := client.New(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		drainErr = waitDrained(ctx, c, "node")
	})
	knownfailure.Expect(t, "a drain returns for a gateway that is absent with a request open", func(t require.TestingT) {
		require.ErrorIs(t, drainErr, context.DeadlineExceeded)
	})
}
