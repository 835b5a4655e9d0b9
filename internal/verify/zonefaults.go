package verify

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify/history"
	"github.com/burst-runtime/burst/internal/wire"
)

// RemoveUnfitFaultKinds removes the faults of zones from kinds unless cluster has three zones. cluster may be nil.
func RemoveUnfitFaultKinds(kinds []string, cluster *localcluster.Cluster) ([]string, error) {
	if cluster == nil || len(localcluster.ListZones(cluster.ListNodes())) >= wire.MinZoneCount {
		return kinds, nil
	}
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool { return strings.HasPrefix(kind, history.RoleZone+":") })
	if len(kinds) == 0 {
		return nil, errors.New("the faults of zones need a cluster with three zones; pass --zones 3")
	}
	return kinds, nil
}

// listZoneSteps returns steps that take the name of a zone. The other zones must finish invocations while it is away.
func (s *runState) listZoneSteps(fault *plannedFault) []step {
	cluster, wait := s.options.Cluster, fault.waitForDuration
	onNodes := func(steps ...step) step {
		return func(ctx context.Context, zone string) error {
			return runSteps(ctx, cluster.ListZoneNodes(zone), steps...)
		}
	}
	switch fault.Action {
	case history.ActionIsolate:
		return s.listServiceCheckSteps(fault, onNodes(cluster.Isolate), wait, onNodes(cluster.Heal))
	case history.ActionWipe:
		return s.listServiceCheckSteps(fault, onNodes(cluster.Kill, cluster.Wipe), wait, onNodes(cluster.Restart))
	case history.ActionRollback:
		return append([]step{onNodes(cluster.Kill, s.saveDisk, cluster.Restart), s.waitForNodeRecovery},
			s.listServiceCheckSteps(fault, onNodes(cluster.Kill, s.restoreDisk), wait, onNodes(cluster.Restart))...)
	default:
		return s.listServiceCheckSteps(fault, onNodes(cluster.Kill), wait, onNodes(cluster.Restart))
	}
}
