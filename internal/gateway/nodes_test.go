package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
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

func TestStatusReportsWorkOfAnAbsentGatewayWhoseDrainIsOpen(t *testing.T) {
	s := (&Gateway{}).newStatusCollector()
	s.rosters = []*wire.RosterReport{{Revision: 1, AbsentNodes: []*wire.AbsentNode{
		{Name: "core", Draining: true, HasOpenDrain: true}, {Name: "cut-off", Draining: true, HasOpenDrain: true}, {Name: "stopped", Draining: true},
	}}}
	s.nodes["core"] = &api.Node{Name: "core", Down: true}
	s.addAbsentNodes()
	require.Contains(t, s.nodes["core"].RemainingWork, "burst forget core")
	require.Contains(t, s.status.AbsentNodes[0].RemainingWork, "burst forget cut-off")
	require.Empty(t, s.status.AbsentNodes[1].RemainingWork)
}
