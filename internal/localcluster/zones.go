package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// ListZones returns the names of the zones of nodes.
func ListZones(nodes []Node) (zones []string) {
	for _, node := range nodes {
		if node.Zone != "" && !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	return zones
}

// ListZoneNodes returns the names of the nodes in a zone.
func (c *Cluster) ListZoneNodes(zone string) (names []string) {
	for _, node := range c.initial.Nodes {
		if zone != "" && node.Zone == zone {
			names = append(names, node.Name)
		}
	}
	return names
}

// ApplyToZone calls action, such as Kill, for all nodes of a zone at once, and waits for every call.
func (c *Cluster) ApplyToZone(ctx context.Context, zone string, action func(*Cluster, context.Context, string) error) error {
	names, zones := c.ListZoneNodes(zone), ListZones(c.initial.Nodes)
	if len(zones) == 0 {
		return errors.New("the cluster has no zones (start one with `burst cluster up --zones 3`)")
	} else if len(names) == 0 {
		return fmt.Errorf("the cluster has no zone %q, only %s", zone, strings.Join(zones, ", "))
	}
	failures := make([]error, len(names))
	var calls sync.WaitGroup
	for index, name := range names {
		calls.Go(func() { failures[index] = action(c, ctx, name) })
	}
	calls.Wait()
	return errors.Join(failures...)
}
