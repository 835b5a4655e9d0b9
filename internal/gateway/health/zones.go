package health

import (
	"fmt"
	"maps"
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func listZoneNames(nodes []api.Node) []string {
	names := map[string]bool{}
	for _, node := range nodes {
		names[node.Zone] = true
	}
	delete(names, "")
	return slices.Sorted(maps.Keys(names))
}

// describeZones counts the slots of the hosts that take work, and the busy sandboxes of all hosts.
func (a *assessment) describeZones() (zones []api.Zone) {
	slots, busyCounts, freeSlots := map[string]int{}, map[string]int{}, 0
	for _, host := range a.listServing(api.RoleHost) {
		slots[host.Zone] += int(host.Slots)
		freeSlots += int(host.Slots)
	}
	for _, node := range a.Nodes {
		busyCounts[node.Zone] += int(node.BusyCount)
		freeSlots -= int(node.BusyCount)
	}
	for _, name := range listZoneNames(a.Nodes) {
		zones = append(zones, api.Zone{Name: name, Slots: slots[name], BusyCount: busyCounts[name], SpareSlots: freeSlots - slots[name]})
	}
	return zones
}

// checkZones follows checkRedundancy. Groups and chunks that are fully replicated on stores of three zones are placed by zone.
func (a *assessment) checkZones() {
	if a.Zones = a.describeZones(); len(a.Zones) == 0 {
		return
	}
	a.ZoneProblem = a.describeZoneLayoutProblem()
	// Fewer zones are labels. A cluster that cannot lose a node has a finding already.
	if a.ZoneProblem != "" && a.FullyReplicated && len(listZoneNames(slices.Concat(a.Nodes, a.AbsentNodes))) >= wire.MinZoneCount {
		a.addFinding(api.StateDegraded, "the cluster cannot lose a zone: %s", a.ZoneProblem)
	}
	if a.ZoneProblem == "" && !a.FullyReplicated {
		a.ZoneProblem = "it is not fully replicated"
	}
	a.ZoneTolerant = a.ZoneProblem == ""
}

func (a *assessment) describeZoneLayoutProblem() string {
	var names []string
	for _, node := range a.Nodes {
		if node.Zone == "" {
			names = append(names, node.Name)
		}
	}
	if len(names) > 0 {
		return "these nodes have no --zone: " + joinNames(names)
	}
	for _, required := range []struct {
		role      string
		zoneCount int
	}{{api.RoleStore, wire.MinZoneCount}, {api.RoleGateway, 2}, {api.RoleScheduler, 2}, {api.RoleHost, 2}} {
		// The replicas of a draining store move to the others.
		nodes := slices.DeleteFunc(a.listServing(required.role), func(node api.Node) bool { return node.Draining })
		if count := len(listZoneNames(nodes)); count < required.zoneCount {
			return fmt.Sprintf("that needs %ss in %d zones (has %d)", required.role, required.zoneCount, count)
		}
	}
	return ""
}
