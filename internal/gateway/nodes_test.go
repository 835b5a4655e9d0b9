package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// drainRecordingCatalog records the last drain request.
type drainRecordingCatalog struct {
	wire.CatalogClient
	request *wire.SetDrainingRequest
}

func (c *drainRecordingCatalog) SetDraining(_ context.Context, request *wire.SetDrainingRequest, _ ...grpc.CallOption) (*wire.Empty, error) {
	c.request = request
	return &wire.Empty{}, nil
}

func TestGatewayDeclaresADiskLostOnlyOnRequest(t *testing.T) {
	sendDrain := func(query string) (*wire.SetDrainingRequest, error) {
		catalog := new(drainRecordingCatalog)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/?"+query, strings.NewReader(`{"draining":true}`))
		_, err := (&Gateway{catalog: catalog}).setDraining(nil, request)
		return catalog.request, err
	}
	for query, isDiskLost := range map[string]bool{"": false, "disk_lost=": false, "disk_lost=false": false, "disk_lost=true": true} {
		request, err := sendDrain(query)
		require.NoError(t, err, query)
		require.True(t, request.Draining, query)
		require.Equal(t, isDiskLost, request.IsDiskLost, query)
	}
	request, err := sendDrain("disk_lost=maybe")
	require.ErrorContains(t, err, "disk_lost must be true or false")
	require.Nil(t, request)
}

func TestStatusReportsWorkOfAnAbsentGatewayWhosePortIsOpen(t *testing.T) {
	endpoint := transporttest.NewEndpoint(t, "gateway")
	transporttest.Start(t, endpoint.Serve)
	makeNode := func(name string, role wire.Role, address string, wasDraining, isDraining bool) *wire.AbsentNode {
		return &wire.AbsentNode{Name: name, Draining: isDraining, LastMembers: []*wire.Member{{Role: role, Address: address, Draining: wasDraining}}}
	}
	roster := &wire.RosterReport{Revision: 1, AbsentNodes: []*wire.AbsentNode{
		makeNode("paused", wire.Role_ROLE_GATEWAY, endpoint.Address(), true, true),
		makeNode("stopped", wire.Role_ROLE_GATEWAY, "127.0.0.1:0", true, true),
		makeNode("down before the drain", wire.Role_ROLE_GATEWAY, endpoint.Address(), false, true),
		makeNode("undone", wire.Role_ROLE_GATEWAY, endpoint.Address(), true, false),
		makeNode("host", wire.Role_ROLE_HOST, endpoint.Address(), true, true),
	}}
	var namesWithWork []string
	require.Eventually(t, func() bool { // The probe can time out on a busy machine.
		s := (&Gateway{Config: Config{Endpoint: endpoint}}).newStatusCollector()
		s.rosters = []*wire.RosterReport{roster}
		s.addAbsentNodes()
		s.probeAbsentGateways(t.Context())
		for _, node := range s.status.AbsentNodes {
			if node.RemainingWork != "" {
				namesWithWork = append(namesWithWork, node.Name)
			}
		}
		return len(namesWithWork) > 0
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, []string{"paused"}, namesWithWork)

	s := (&Gateway{Config: Config{Endpoint: endpoint}}).newStatusCollector()
	s.rosters, s.nodes["successor"] = []*wire.RosterReport{roster}, &api.Node{Name: "successor", Address: endpoint.Address()}
	s.addAbsentNodes()
	s.probeAbsentGateways(t.Context())
	require.NotEmpty(t, s.status.AbsentNodes)
	for _, node := range s.status.AbsentNodes {
		require.Empty(t, node.RemainingWork, "another node has the address of %s", node.Name)
	}
}
