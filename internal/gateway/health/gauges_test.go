package health

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

func TestGaugesFollowTheStatus(t *testing.T) {
	var gauges Gauges
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(&gauges)
	readNonzero := func() map[string]float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		values := map[string]float64{}
		for _, family := range families {
			for _, metric := range family.Metric {
				name := family.GetName()[len("burst_cluster_"):]
				for _, label := range metric.Label {
					name += " " + label.GetValue()
				}
				if value := metric.Gauge.GetValue(); value != 0 {
					values[name] = value
				}
			}
		}
		return values
	}
	require.Empty(t, readNonzero())

	a := buildCluster(3)
	a.AbsentNodes = []api.Node{{Name: "host-8", Roles: []string{api.RoleHost}, Down: true, Draining: true}}
	gauges.SetStatus(a.Status, a.Observation)
	require.Equal(t, map[string]float64{"reachable": 1, "replicated": 1}, readNonzero())

	a.AbsentNodes[0].Draining, a.Nodes[0].Down, a.Nodes[9].Fault = false, true, "no cgroup"
	a.UnavailableShardCount, a.HasCatalogLeader, a.AreGroupsReplicated = 2, false, false
	gauges.SetStatus(a.Status, a.Observation)
	require.Equal(t, map[string]float64{"reachable": 1, "leaderless_groups": 3, "unavailable_nodes store": 1, "unavailable_nodes host": 2}, readNonzero())

	gauges.SetUnreachable()
	require.Empty(t, readNonzero())

	single := buildCluster(1)
	single.AreGroupsReplicated = false
	gauges.SetStatus(single.Status, single.Observation)
	require.Equal(t, map[string]float64{"reachable": 1, "replicated": 1}, readNonzero())
}
