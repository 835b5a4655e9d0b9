//go:build browser

package dashboard_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway/dashboard"
	"github.com/burst-runtime/burst/internal/gateway/dashboard/browsertest"
)

const (
	testToken    = "a+b/c"
	hostsPerCell = 64
)

// buildOverview describes a healthy fleet over which a snapshot spreads. store-0 restarts before the third sample.
func buildOverview(hostCount, sampleIndex uint64) api.Overview {
	storeAge := sampleIndex + 1000
	if sampleIndex >= 2 {
		storeAge = sampleIndex - 2
	}
	overview := api.Overview{
		Status: api.Status{
			State: api.StateHealthy, FullyReplicated: true, ShardCount: 12, UnfinishedCount: 40000,
			Nodes: []api.Node{
				{Name: "gateway-0", Roles: []string{api.RoleGateway}, URL: "http://127.0.0.2:1"},
				{Name: "scheduler-0", Roles: []string{api.RoleScheduler}},
				{Name: "store-0", Roles: []string{api.RoleStore}},
			},
		},
		Totals: map[string]*api.Totals{
			"gateway-0": {Accepted: 3000 * sampleIndex, Refused: 1000 * sampleIndex},
			"store-0":   {OriginBytes: 1e6 * storeAge, StartCounts: []uint64{900 * storeAge, 980 * storeAge, 1000 * storeAge, 1000 * storeAge}},
		},
		StartLatencyBoundsMs: []float64{10, 20, 50},
		Functions:            []api.FunctionLoad{{Function: "seat-hold", UnfinishedCount: 30000}, {Function: "payment", UnfinishedCount: 10000}},
		FunctionCount:        2, IsCatalogAvailable: true, IsActivityComplete: true,
		Version: &api.Version{Version: "0123456789abcdef", StoredBytes: 1e8, OriginReadBytes: new(uint64(104e6))},
		Hosts:   map[string]api.HostOverview{},
	}
	for index := range hostCount {
		name, share := fmt.Sprint("host-", index), uint32(min(1000, 100*sampleIndex+index*37%500))
		overview.Hosts[name] = api.HostOverview{StoredPermille: share, InstalledPermille: share / 2, PeerBytes: 1e5 * sampleIndex}
		overview.Status.Nodes = append(overview.Status.Nodes, api.Node{
			Name: name, Roles: []string{api.RoleHost}, Cell: fmt.Sprint("cell-", index/hostsPerCell), Slots: 25, BusyCount: uint32(index % 25), HasSession: true,
		})
	}
	return overview
}

// fakeGateway serves the page, and overviews that a test edits.
type fakeGateway struct {
	*httptest.Server
	hostCount uint64
	mux       *http.ServeMux

	mu          sync.Mutex // guards the fields below
	sampleCount uint64
	edit        func(*api.Overview)
	// fault replaces the response if it is set. Counters go on rising meanwhile.
	fault http.HandlerFunc
}

func startGateway(t *testing.T, hostCount uint64) *fakeGateway {
	t.Parallel()
	g, mux := &fakeGateway{hostCount: hostCount, edit: func(*api.Overview) {}}, http.NewServeMux()
	g.mux = mux
	dashboard.Mount(mux)
	mux.Handle("GET /v1/overview", auth.Tokens{Admin: []string{testToken}}.Require(auth.Administer, g.getOverview))
	g.Server = httptest.NewServer(mux)
	t.Cleanup(g.Close)
	return g
}

func (g *fakeGateway) getOverview(w http.ResponseWriter, r *http.Request) error {
	g.mu.Lock()
	overview, edit, fault := buildOverview(g.hostCount, g.sampleCount), g.edit, g.fault
	g.sampleCount++
	g.mu.Unlock()
	if fault != nil {
		fault(w, r)
		return nil
	}
	if function := r.URL.Query().Get("function"); function == "" {
		overview.Version = nil
	} else if err := api.ValidateFunctionName(function); err != nil {
		return problem.New(http.StatusBadRequest, "%v", err)
	}
	edit(&overview)
	overview.Functions = slices.DeleteFunc(overview.Functions, func(load api.FunctionLoad) bool { return !strings.Contains(load.Function, r.URL.Query().Get("search")) })
	overview.FunctionCount = len(overview.Functions)
	return json.NewEncoder(w).Encode(overview)
}

func (g *fakeGateway) setEdit(edit func(*api.Overview)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.edit = edit
}

func (g *fakeGateway) setFault(fault http.HandlerFunc) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fault = fault
}

// openDashboard signs in, and waits until the page has chosen a function.
func (g *fakeGateway) openDashboard(t *testing.T) *browsertest.Page {
	p := browsertest.OpenPage(t, g.URL+dashboard.Path+"#token="+testToken)
	p.WaitForText("#version", "seat-hold")
	return p
}
