package health

import (
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/api"
)

var (
	reachableDesc        = prometheus.NewDesc("burst_cluster_reachable", "0 if this gateway reaches no other gateway, scheduler or store.", nil, nil)
	leaderlessGroupsDesc = prometheus.NewDesc("burst_cluster_leaderless_groups", "Shards, and the catalog, without a leader that this gateway reaches.", nil, nil)
	replicatedDesc       = prometheus.NewDesc("burst_cluster_replicated", "0 while a group or a chunk lacks a replica in a cluster of several stores.", nil, nil)
	zoneTolerantDesc     = prometheus.NewDesc("burst_cluster_zone_tolerant", "1 if any one zone can be lost. Absent if no node has a zone.", nil, nil)
	zoneSpareSlotsDesc   = prometheus.NewDesc("burst_cluster_zone_spare_slots", "Slots that the other zones would have left without this one.", []string{"zone"}, nil)
	slotsDesc            = prometheus.NewDesc("burst_cluster_slots", "Slots of the hosts that take work.", nil, nil)
	neededSlotsDesc      = prometheus.NewDesc("burst_cluster_needed_slots", "Slots for the unfinished invocations, and for the prewarms that are held or due in 30 minutes.", nil, nil)
	unavailableNodesDesc = prometheus.NewDesc("burst_cluster_unavailable_nodes", "Nodes that are down, cut off or faulty, and were not drained.", []string{"role"}, nil)
)

// Gauges is a prometheus.Collector for the latest status. A node that is cut off still answers scrapes, so only other
// nodes can report it. The zero value has no series, and is safe for concurrent use.
type Gauges struct {
	metrics atomic.Pointer[[]prometheus.Metric]
}

func newGauge(desc *prometheus.Desc, value int, labels ...string) prometheus.Metric {
	return prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
}

// SetUnreachable removes every series that describes the cluster.
func (g *Gauges) SetUnreachable() { g.metrics.Store(&[]prometheus.Metric{newGauge(reachableDesc, 0)}) }

// SetStatus takes the result of AssessStatus, and its observation.
func (g *Gauges) SetStatus(status api.Status, observation Observation) {
	nodeCounts, unavailableCounts := map[string]int{}, map[string]int{}
	for _, node := range slices.Concat(status.Nodes, status.AbsentNodes) {
		for _, role := range node.Roles {
			nodeCounts[role]++
			if !node.Draining && (node.Down || role == api.RoleHost && (node.Fault != "" || !node.HasSession)) {
				unavailableCounts[role]++
			}
		}
	}
	leaderlessCount, replicated := status.UnavailableShardCount, 0
	if !observation.HasCatalogLeader {
		leaderlessCount++
	}
	if nodeCounts[api.RoleStore] == 1 || observation.AreGroupsReplicated && observation.AreChunksReplicated {
		replicated = 1
	}
	metrics := []prometheus.Metric{newGauge(reachableDesc, 1), newGauge(leaderlessGroupsDesc, leaderlessCount), newGauge(replicatedDesc, replicated)}
	for _, role := range []string{api.RoleGateway, api.RoleScheduler, api.RoleStore, api.RoleHost} {
		metrics = append(metrics, newGauge(unavailableNodesDesc, unavailableCounts[role], role))
	}
	if slots := status.Slots; slots != nil {
		metrics = append(metrics, newGauge(slotsDesc, int(slots.Total)), newGauge(neededSlotsDesc, int(slots.Needed)))
	}
	for _, zone := range status.Zones {
		metrics = append(metrics, newGauge(zoneSpareSlotsDesc, zone.SpareSlots, zone.Name))
	}
	if status.ZoneTolerant {
		metrics = append(metrics, newGauge(zoneTolerantDesc, 1))
	} else if len(status.Zones) > 0 {
		metrics = append(metrics, newGauge(zoneTolerantDesc, 0))
	}
	g.metrics.Store(&metrics)
}

// Describe implements prometheus.Collector.
func (g *Gauges) Describe(descs chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{reachableDesc, leaderlessGroupsDesc, replicatedDesc, zoneTolerantDesc, zoneSpareSlotsDesc, slotsDesc, neededSlotsDesc, unavailableNodesDesc} {
		descs <- desc
	}
}

// Collect implements prometheus.Collector.
func (g *Gauges) Collect(output chan<- prometheus.Metric) {
	if metrics := g.metrics.Load(); metrics != nil {
		for _, metric := range *metrics {
			output <- metric
		}
	}
}
