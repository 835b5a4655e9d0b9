package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

// buildZonedCluster has one node of each role in each of three zones.
func buildZonedCluster() *assessment {
	a := buildCluster(3)
	for index := range a.Nodes {
		a.Nodes[index].Zone = fmt.Sprint("zone-", index%3)
	}
	return a
}

func TestZoneTolerance(t *testing.T) {
	setZone := func(zone string) func(*api.Node) { return func(node *api.Node) { node.Zone = zone } }
	for name, test := range map[string]struct {
		edit                           func(*assessment)
		expectedState, expectedProblem string
		isTolerant                     bool
	}{
		"three zones":            {func(*assessment) {}, api.StateHealthy, "", true},
		"hosts in two zones":     {editNodes(9, 10, setZone("zone-1")), api.StateHealthy, "", true},
		"no zones":               {editNodes(0, 12, setZone("")), api.StateHealthy, "", false},
		"one zone":               {editNodes(0, 12, setZone("only")), api.StateHealthy, "that needs stores in 3 zones (has 1)", false},
		"stores in two zones":    {editNodes(0, 1, setZone("zone-1")), api.StateDegraded, "that needs stores in 3 zones (has 2)", false},
		"gateways in one zone":   {editNodes(3, 6, setZone("zone-1")), api.StateDegraded, "that needs gateways in 2 zones (has 1)", false},
		"schedulers in one zone": {editNodes(6, 9, setZone("zone-1")), api.StateDegraded, "that needs schedulers in 2 zones (has 1)", false},
		"hosts in one zone":      {editNodes(9, 12, setZone("zone-1")), api.StateDegraded, "that needs hosts in 2 zones (has 1)", false},
		"node without a zone":    {editNodes(9, 10, setZone("")), api.StateDegraded, "these nodes have no --zone: host-0", false},
		"chunks are moving":      {func(a *assessment) { a.AreChunksReplicated = false }, api.StateDegraded, "it is not fully replicated", false},
	} {
		a := buildZonedCluster()
		test.edit(a)
		actual := AssessStatus(a.Status, a.Observation)
		require.Equal(t, []any{test.expectedState, test.expectedProblem, test.isTolerant}, []any{actual.State, actual.ZoneProblem, actual.ZoneTolerant}, name)
	}
}

func TestSpareSlotsAreThoseOfTheOtherZonesLessAllBusyOnes(t *testing.T) {
	a := buildZonedCluster()
	a.Nodes[9].Slots, a.Nodes[9].BusyCount, a.Nodes[10].BusyCount = 10, 4, 1
	expected := []api.Zone{{Name: "zone-0", Slots: 10, BusyCount: 4, SpareSlots: -1}, {Name: "zone-1", Slots: 2, BusyCount: 1, SpareSlots: 7}, {Name: "zone-2", Slots: 2, SpareSlots: 7}}
	require.Equal(t, expected, AssessStatus(a.Status, a.Observation).Zones)
}
